/* A whole sensor in C99, without a heap, a wall clock or I/O of its own (docs/reference/porting.md).
 *
 *     static maskvote_sensor sensor;
 *     maskvote_start_sensor(&sensor, &board, image, image_size_bytes);
 *     for (;;) {
 *         if (a recording is due)
 *             maskvote_record_clip(&sensor, 8000, MASKVOTE_UNLABELLED, &result);
 *         if (maskvote_get_sleep_ms(&sensor) == 0)
 *             maskvote_run_wake(&sensor);
 *         sleep until the next recording, or for maskvote_get_sleep_ms(&sensor)
 *     }
 *
 * maskvote.h has maskvote_status, and maskvote_events.h the values of the events.
 */
#ifndef MASKVOTE_SENSOR_H
#define MASKVOTE_SENSOR_H

#ifdef __cplusplus
extern "C" {
#endif

#include "maskvote.h"
#include "maskvote_events.h"

#include "../state.h" /* only for the size of maskvote_sensor, whose fields are private */

/* Return the least board->flash_block_count, or UINT32_MAX for an unsupported `block_size_bytes`. */
uint32_t maskvote_get_min_block_count(uint32_t block_size_bytes);

/* Load the stored state, or format a flash region that has none. `board` and `image` must stay valid.
 * `image` is the output of `maskvote sensor image`; any bytes may follow it within `image_size_bytes`. */
maskvote_status maskvote_start_sensor(maskvote_sensor *sensor, const maskvote_board *board, const uint8_t *image,
                                      size_t image_size_bytes);

/* Read one clip from board->read_audio, score it, and store it for reports and votes. `result` may be NULL.
 * A label that the cluster sends later replaces `label`. */
maskvote_status maskvote_record_clip(maskvote_sensor *sensor, uint32_t sample_rate_hz, maskvote_label label,
                                     maskvote_result *result);

/* Do what is due: check for the wake-up signal, receive a broadcast, or else send the reports, fetch updates, and
 * vote if invited. An unreachable gateway is no error. */
maskvote_status maskvote_run_wake(maskvote_sensor *sensor);

/* Return the time until maskvote_run_wake is due. Each wake and each clip may change it. */
uint32_t maskvote_get_sleep_ms(const maskvote_sensor *sensor);

/* With board->can_power_off: store the time, and return for how long to power off. 0 means that the board must keep its
 * RAM and its counter, and only sleep: for a broadcast, a vote slot, or to refill the airtime budget. */
uint32_t maskvote_prepare_power_off(maskvote_sensor *sensor);

/* Return the number of the release that scores clips, or 0 before the first. */
uint32_t maskvote_get_release_number(const maskvote_sensor *sensor);

/* Return an English description, for logs. */
const char *maskvote_describe_status(maskvote_status status);

#ifdef __cplusplus
}
#endif
#endif
