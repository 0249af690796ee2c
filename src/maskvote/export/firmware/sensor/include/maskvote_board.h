/* What a board supplies to the sensor (docs/reference/porting.md). Each function blocks, and gets `context` first. */
#ifndef MASKVOTE_BOARD_H
#define MASKVOTE_BOARD_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

/* The largest UDP payload. A provisioning image with a lower max_datagram_bytes reduces it. */
#ifndef MASKVOTE_MAX_DATAGRAM_BYTES
#define MASKVOTE_MAX_DATAGRAM_BYTES 1024
#endif

#define MASKVOTE_MAX_GATEWAY_COUNT 2
#define MASKVOTE_MAX_VERSION_LENGTH 16

typedef struct {
    uint32_t index;             /* in the cluster */
    uint32_t generation;        /* the lowest that the sensor accepts */
    const char *host;           /* a host name or an IP address, from the provisioning image */
    const char *broadcast_host; /* a numeric address; empty if the cluster has none */
    uint16_t port, broadcast_port;
    uint8_t slot; /* 0 for the primary, 1 for the standby */
} maskvote_gateway;

typedef struct {
    void *context;

    /* Send one UDP payload. A failure counts as packet loss. */
    void (*send_datagram)(void *context, const maskvote_gateway *gateway, const uint8_t *data, size_t size_bytes);
    /* Wait at most `timeout_ms` for a UDP payload from `gateway`, and return its size, or 0 if there is none.
     * Drop a payload above `capacity_bytes`. An early 0 is allowed: the sensor reads the counter, and calls again. */
    size_t (*receive_datagram)(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                               uint32_t timeout_ms);
    /* The same for the gateways' broadcasts. The receiver can be off outside these two functions.
     * May be NULL: the sensor then downloads each release. */
    size_t (*receive_broadcast)(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                                uint32_t timeout_ms);

    /* The flash region of the sensor's file system. Offsets are relative to its start. */
    uint32_t flash_block_size_bytes; /* the erase unit: a multiple of 256, at least 512 */
    uint32_t flash_block_count;
    uint32_t flash_program_size_bytes; /* a power of two up to 256; it divides each programmed offset and size */
    /* Each returns once its change is durable, and returns false if it has failed. A write stays within one block, but
     * may cross the chip's pages. A block whose write fails is replaced by a free one. If a read fails, as after an ECC
     * error, it is repeated for each program unit, and only the unreadable ones count as damaged. */
    bool (*read_flash)(void *context, uint32_t offset, void *data, size_t size_bytes);
    bool (*program_flash)(void *context, uint32_t offset, const void *data, size_t size_bytes);
    bool (*erase_flash)(void *context, uint32_t offset); /* one block */

    /* Return milliseconds that never decrease, and that include sleep. A reset may restart them at 0. */
    uint64_t (*read_counter_ms)(void *context);
    /* Whether the board loses its RAM between wakes, and calls maskvote_start_sensor before each. */
    bool can_power_off;

    /* The bytes must be unpredictable, and differ after each reset: session keys depend on them. */
    void (*fill_random)(void *context, uint8_t *data, size_t size_bytes);

    /* Write the next mono samples of the clip being recorded, and return their count. 0 ends the clip. */
    size_t (*read_audio)(void *context, int16_t *samples, size_t max_sample_count);

    /* For logs; may be NULL. docs/reference/firmware.md lists the events. */
    void (*record_event)(void *context, const char *name, uint32_t first_value, uint32_t second_value);

    /* For `maskvote sensors list`; each may be NULL. A level above 100 means that it is unknown. */
    uint8_t (*read_battery_percent)(void *context);
    const char *software_version; /* at most MASKVOTE_MAX_VERSION_LENGTH printable ASCII characters */

    /* Optional. Two starts with one nonzero value share a counter that has run all the time between them. */
    uint32_t counter_id;

    /* Optional, for the wake-up signal. Without it, or with can_power_off, the sensor learns of news only by polling.
     * It needs receive_broadcast and suspend_receiver. Return whether a transmission is in progress on the broadcast
     * channel of `gateway`. The budget allows the time of 5 bytes for it, and the receiver is off afterward. */
    bool (*detect_carrier)(void *context, const maskvote_gateway *gateway);
    /* Turn the receiver off, drop the frames that it holds, and sleep for `duration_ms`, which may be 0. */
    void (*suspend_receiver)(void *context, uint32_t duration_ms);
} maskvote_board;

#endif
