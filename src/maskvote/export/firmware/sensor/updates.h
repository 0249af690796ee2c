/* Verifies the signed sections of a reply, and stores them. The references are maskvote.sensor.held_models and
 * review_inputs. */
#ifndef MASKVOTE_UPDATES_H
#define MASKVOTE_UPDATES_H

#include "messages.h"
#include "models.h"

#define MASKVOTE_MAX_REVIEW_INPUTS_BYTES 10

/* A record is unpacked into, or packed from, the levels of the other buffer. */
typedef union {
    uint8_t levels[MASKVOTE_WEIGHT_COUNT];
    maskvote_any_model_record record;
} maskvote_model_buffer;

typedef struct {
    maskvote_model_buffer base, decoded;
} maskvote_update_workspace;

/* Write the key set that must have signed the other `sections`: a valid one among them, or else the held one. */
maskvote_update_result maskvote_get_reply_key_set(const maskvote_models *models, const maskvote_span *sections,
                                                  maskvote_key_set *key_set);

/* Verify and store the key set, version and release among `sections`. A refused section changes nothing stored. */
maskvote_update_result maskvote_apply_model_sections(maskvote_models *models, const maskvote_span *sections,
                                                     maskvote_update_workspace *workspace);
/* The same for the teacher, the shared sounds and the round's kind. Call it after the former has accepted them. */
maskvote_update_result maskvote_apply_review_sections(maskvote_models *models, const maskvote_span *sections,
                                                      maskvote_update_workspace *workspace);

/* Return the content of MASKVOTE_REQUEST_REVIEW_INPUTS in `buffer`, or an absent span if it is not needed. */
maskvote_span maskvote_encode_review_inputs(const maskvote_models *models, bool lacks_clips,
                                            uint8_t buffer[MASKVOTE_MAX_REVIEW_INPUTS_BYTES]);

#endif
