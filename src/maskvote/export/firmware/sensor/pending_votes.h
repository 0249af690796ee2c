/* Stores a vote before it is sent, sends only those bytes in its round, and follows each acknowledged vote to its
 * outcome. The reference is maskvote.sensor.pending_votes. */
#ifndef MASKVOTE_PENDING_VOTES_H
#define MASKVOTE_PENDING_VOTES_H

#include "link.h"

void maskvote_load_vote_record(maskvote_sensor *sensor);

/* Each fills sensor->upload, and returns whether that is a stored vote on the held version. */
bool maskvote_load_vote(maskvote_sensor *sensor);
bool maskvote_create_vote(maskvote_sensor *sensor);

/* Return MASKVOTE_LINK_DONE once a gateway has acknowledged or refused sensor->upload. A second copy goes only to the
 * other gateway. */
maskvote_link_result maskvote_send_vote(maskvote_sensor *sensor, uint32_t inviting_slot, bool is_second_copy);
void maskvote_record_vote_status(maskvote_sensor *sensor, uint32_t round_number, maskvote_vote_status status);

/* An uncounted vote is declared until the log has it, since the gateway may lose its disk first. */
void maskvote_record_outcomes(maskvote_sensor *sensor, const maskvote_fetch_reply *reply);
/* That of the acknowledged round. Call it again if a version has arrived after the reply that had `outcome`. */
void maskvote_record_outcome(maskvote_sensor *sensor, maskvote_outcome outcome);
/* Declare the next one, since the declared round's entry may be damaged. */
void maskvote_rotate_unlogged_rounds(maskvote_sensor *sensor);

#endif
