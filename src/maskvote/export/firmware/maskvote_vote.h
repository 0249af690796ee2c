/* A sensor's vote for one round. Firmware that only detects can omit maskvote_vote*.c.
 *
 *     static maskvote_vote vote;
 *     maskvote_begin_vote(&vote, version_levels, version_step);
 *     maskvote_add_vote_clip(&vote, features, is_leak);          for each labelled clip
 *     if (maskvote_finish_vote(&vote, shared_clips, shared_size_bytes, sensor_index) == MASKVOTE_OK)
 *         maskvote_encode_vote(vote.values, round_number, sensor_index, payload);
 */
#ifndef MASKVOTE_VOTE_H
#define MASKVOTE_VOTE_H

#include "maskvote_vote_gradient.h"

#ifdef __cplusplus
extern "C" {
#endif

typedef struct {
    /* One per voted weight: the gradient, which maskvote_finish_vote turns into the expected vote. */
    float values[MASKVOTE_VOTE_BIT_COUNT];
    maskvote_gradient gradient; /* private */
} maskvote_vote;

/* `levels` and `step` are those of the round's version. `levels` must stay valid until the vote is finished. */
void maskvote_begin_vote(maskvote_vote *vote, const uint8_t levels[MASKVOTE_WEIGHT_COUNT], uint32_t step);

/* Add the gradient of one of the sensor's own clips. Return the logit of the variation that it trains on. */
float maskvote_add_vote_clip(maskvote_vote *vote, const float features[MASKVOTE_FEATURE_COUNT], bool is_leak);

/* `shared_clips` is that field of the enrollment file; it supplies a label that the sensor's clips lack. */
maskvote_status maskvote_finish_vote(maskvote_vote *vote, const uint8_t *shared_clips, size_t shared_size_bytes,
                                     uint32_t sensor_index);

void maskvote_encode_vote(const float expected_vote[MASKVOTE_VOTE_BIT_COUNT], uint32_t round_number,
                          uint32_t sensor_index, uint8_t payload[MASKVOTE_VOTE_SIZE_BYTES]);

#ifdef __cplusplus
}
#endif
#endif
