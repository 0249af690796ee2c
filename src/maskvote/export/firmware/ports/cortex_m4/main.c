/* The sensor on QEMU's Cortex-M4. Its flash is a region of memory, and bridge.py is its other peripherals. */
#include "maskvote_sensor.h"
#include "processor.h"
#include "serial.h"

#define FLASH_BLOCK_SIZE_BYTES 4096

extern uint8_t image_start[], storage_start[];

static void send_datagram(void *context, const maskvote_gateway *gateway, const uint8_t *data, size_t size_bytes)
{
    (void)context;
    begin_request(COMMAND_SEND, gateway->index, gateway->port);
    append_bytes(gateway->host, strlen(gateway->host) + 1);
    append_bytes(data, size_bytes);
    finish_request(NULL, 0);
}

static size_t receive_datagram(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                               uint32_t timeout_ms)
{
    (void)context;
    begin_request(COMMAND_RECEIVE, gateway->index, timeout_ms);
    return finish_request(data, capacity_bytes);
}

static size_t receive_broadcast(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                                uint32_t timeout_ms)
{
    (void)context;
    begin_request(COMMAND_RECEIVE_BROADCAST, gateway->broadcast_port, timeout_ms);
    append_bytes(gateway->broadcast_host, strlen(gateway->broadcast_host));
    return finish_request(data, capacity_bytes);
}

static bool detect_carrier(void *context, const maskvote_gateway *gateway)
{
    uint8_t reply;
    (void)context;
    begin_request(COMMAND_DETECT_CARRIER, gateway->broadcast_port, gateway->index);
    append_bytes(gateway->broadcast_host, strlen(gateway->broadcast_host));
    return finish_request(&reply, sizeof reply);
}

static void suspend_receiver(void *context, uint32_t duration_ms)
{
    (void)context;
    begin_request(COMMAND_SUSPEND_RECEIVER, duration_ms, 0);
    finish_request(NULL, 0);
}

static bool read_flash(void *context, uint32_t offset, void *data, size_t size_bytes)
{
    (void)context;
    memcpy(data, storage_start + offset, size_bytes);
    return true;
}

static bool program_flash(void *context, uint32_t offset, const void *data, size_t size_bytes)
{
    (void)context;
    for (const uint8_t *byte = data; size_bytes--;)
        storage_start[offset++] &= *byte++; /* Flash can only clear bits. */
    return true;
}

static bool erase_flash(void *context, uint32_t offset)
{
    (void)context;
    memset(storage_start + offset, 0xFF, FLASH_BLOCK_SIZE_BYTES);
    return true;
}

static uint64_t read_counter_ms(void *context)
{
    uint64_t counter_ms = 0;
    (void)context;
    begin_request(COMMAND_READ_COUNTER, 0, 0);
    finish_request(&counter_ms, sizeof counter_ms);
    return counter_ms;
}

static void fill_random(void *context, uint8_t *data, size_t size_bytes)
{
    (void)context;
    begin_request(COMMAND_READ_RANDOM, size_bytes, 0);
    finish_request(data, size_bytes);
}

static size_t read_audio(void *context, int16_t *samples, size_t max_sample_count)
{
    (void)context;
    begin_request(COMMAND_READ_AUDIO, max_sample_count * sizeof *samples, 0);
    return finish_request(samples, max_sample_count * sizeof *samples) / sizeof *samples;
}

static void record_event(void *context, const char *name, uint32_t first_value, uint32_t second_value)
{
    (void)context;
    begin_request(COMMAND_RECORD_EVENT, first_value, second_value);
    append_bytes(name, strlen(name));
    finish_request(NULL, 0);
}

static maskvote_sensor sensor;
static maskvote_board board = {
    .send_datagram = send_datagram,
    .receive_datagram = receive_datagram,
    .receive_broadcast = receive_broadcast,
    .detect_carrier = detect_carrier,
    .suspend_receiver = suspend_receiver,
    .flash_block_size_bytes = FLASH_BLOCK_SIZE_BYTES,
    .flash_program_size_bytes = 4,
    .read_flash = read_flash,
    .program_flash = program_flash,
    .erase_flash = erase_flash,
    .read_counter_ms = read_counter_ms,
    .fill_random = fill_random,
    .read_audio = read_audio,
    .record_event = record_event,
};

static maskvote_status record_clip(maskvote_label label)
{
    maskvote_result result;
    uint32_t score_bits;
    const uint32_t start_count = get_instruction_count();
    const maskvote_status status = maskvote_record_clip(&sensor, MASKVOTE_MAX_SAMPLE_RATE_HZ, label, &result);
    const uint32_t instruction_count = get_instruction_count() - start_count;
    if (status != MASKVOTE_OK) {
        record_event(NULL, "clip_refused", status, 0);
        return status >= MASKVOTE_FLASH_FAILED ? status : MASKVOTE_OK;
    }
    memcpy(&score_bits, &result.score, sizeof score_bits);
    record_event(NULL, "clip_scored", score_bits, result.causes);
    record_event(NULL, "clip_cost", instruction_count, measure_stack_bytes());
    return MASKVOTE_OK;
}

static maskvote_status run_wake(void)
{
    const uint32_t start_count = get_instruction_count();
    const maskvote_status status = maskvote_run_wake(&sensor);
    const uint32_t instruction_count = get_instruction_count() - start_count;
    record_event(NULL, "wake_cost", instruction_count, measure_stack_bytes());
    return status;
}

int main(void)
{
    start_serial();
    board.flash_block_count = maskvote_get_min_block_count(FLASH_BLOCK_SIZE_BYTES);
    maskvote_status status = maskvote_start_sensor(&sensor, &board, image_start, (size_t)(storage_start - image_start));
    if (status == MASKVOTE_OK)
        record_event(NULL, "started", maskvote_get_release_number(&sensor),
                     board.flash_block_count * FLASH_BLOCK_SIZE_BYTES);
    while (status == MASKVOTE_OK) {
        uint8_t reply; /* a clip's label, or a higher value to reset */
        begin_request(COMMAND_SLEEP, maskvote_get_sleep_ms(&sensor), 0);
        if (!finish_request(&reply, sizeof reply))
            status = maskvote_get_sleep_ms(&sensor) ? MASKVOTE_OK : run_wake();
        else if (reply <= MASKVOTE_LEAK)
            status = record_clip((maskvote_label)reply);
        else
            return 0;
    }
    record_event(NULL, "failed", status, 0);
    return 1;
}
