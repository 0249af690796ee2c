/* Usage: fuzzer TARGET RANDOM_SEED INPUT_COUNT IMAGE_FILE FLASH_FILE EXAMPLE_FILE...
 * Runs mutations of valid examples. Each must leave the flash as it was, or as its example would. */
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>

#include "fuzzer.h"
#include "startup.h"

#define MAX_INPUT_BYTES MASKVOTE_MAX_REPLY_BYTES

uint64_t counter_ms;
buffer image;
static buffer flash, initial_flash, valid_flash, example, input;
static bool is_flash_written;
static uint64_t random_key, random_position;

uint32_t draw_below(size_t limit)
{
    return limit ? (uint32_t)(maskvote_generate_word(random_key, random_position++) % limit) : 0;
}

static void send_datagram(void *context, const maskvote_gateway *gateway, const uint8_t *data, size_t size_bytes)
{
}

static bool read_flash(void *context, uint32_t offset, void *data, size_t size_bytes)
{
    assert(offset + size_bytes <= flash.size_bytes);
    memcpy(data, flash.data + offset, size_bytes);
    return true;
}

static bool program_flash(void *context, uint32_t offset, const void *data, size_t size_bytes)
{
    assert(offset + size_bytes <= flash.size_bytes);
    memcpy(flash.data + offset, data, size_bytes);
    return is_flash_written = true;
}

static bool erase_flash(void *context, uint32_t offset)
{
    memset(flash.data + offset, 0xFF, BLOCK_SIZE_BYTES);
    return is_flash_written = true;
}

static uint64_t read_counter_ms(void *context)
{
    return counter_ms;
}

static void fill_random(void *context, uint8_t *data, size_t size_bytes)
{
    while (size_bytes--)
        *data++ = draw_below(256);
}

static size_t read_audio(void *context, int16_t *samples, size_t max_sample_count)
{
    return 0;
}

static void read_file(const char *path, buffer *output)
{
    FILE *file = fopen(path, "rb");
    assert(file);
    output->size_bytes = fread(output->data, 1, sizeof output->data, file);
    fclose(file);
}

/* Most fields are at the start, or just after a certificate. */
static size_t draw_position(void)
{
    const size_t limits[] = {12, 150, input.size_bytes + 1};
    return draw_below(limits[draw_below(3)]) % (input.size_bytes + 1);
}

static void mutate_input(void)
{
    static const uint8_t edge_values[] = {0x00, 0x01, 0x0D, 0x7F, 0x80, 0xDD, 0xEE, 0xFF};
    const size_t position = draw_position(), tail_bytes = input.size_bytes - position;
    const size_t size_bytes = 1 + draw_below(draw_below(8) ? 6 : 1200);
    const uint8_t value = draw_below(2) ? edge_values[draw_below(sizeof edge_values)] : draw_below(256);
    uint8_t *start = input.data + position;
    switch (draw_below(7)) {
    case 0:
        input.size_bytes = position;
        break;
    case 1:
        memmove(start + size_bytes, start, tail_bytes);
        if (draw_below(2)) /* Otherwise the bytes are repeated. */
            memset(start, value, size_bytes);
        input.size_bytes = MASKVOTE_MIN(input.size_bytes + size_bytes, MAX_INPUT_BYTES);
        break;
    case 2:
        memmove(start, start + size_bytes, tail_bytes);
        input.size_bytes -= MASKVOTE_MIN(size_bytes, tail_bytes);
        break;
    case 3:
    case 4:
        *start = value;
        break;
    default:
        *start ^= 1 << draw_below(8);
    }
}

/* An allocation of the exact size lets AddressSanitizer see each read beyond the input. */
static bool run_input(const fuzz_target *target, maskvote_sensor *sensor, const buffer *source)
{
    uint8_t *copy = memcpy(malloc(source->size_bytes), source->data, source->size_bytes);
    const bool may_change_state = target->run(sensor, MASKVOTE_SPAN(copy, source->size_bytes));
    free(copy);
    assert(!sensor->storage.failure);
    return may_change_state;
}

static void restore_state(maskvote_sensor *sensor, const maskvote_sensor *initial_sensor)
{
    *sensor = *initial_sensor;
    flash = initial_flash;
    is_flash_written = false;
}

int main(int argument_count, char **arguments)
{
    static maskvote_sensor sensor, initial_sensor;
    static maskvote_board board = {
        .context = &sensor,
        .send_datagram = send_datagram,
        .receive_datagram = receive_fuzzed_datagram,
        .flash_block_size_bytes = BLOCK_SIZE_BYTES,
        .flash_program_size_bytes = 16,
        .read_flash = read_flash,
        .program_flash = program_flash,
        .erase_flash = erase_flash,
        .read_counter_ms = read_counter_ms,
        .fill_random = fill_random,
        .read_audio = read_audio,
    };
    assert(argument_count > 6);
    const fuzz_target *target = fuzz_targets;
    while (strcmp(target->name, arguments[1]))
        target++;
    random_key = strtoull(arguments[2], NULL, 10);
    read_file(arguments[4], &image);
    read_file(arguments[5], &flash);
    board.flash_block_count = flash.size_bytes / BLOCK_SIZE_BYTES;
    const maskvote_status status = maskvote_load_sensor(&sensor, &board, MASKVOTE_WRITTEN(image));
    assert(status == MASKVOTE_OK);
    maskvote_init_session(sensor.sessions, &board, &sensor.config, sensor.config.gateways, 0);
    initial_sensor = sensor;
    initial_flash = flash;
    is_flash_written = false;

    for (int argument = 6; argument < argument_count; argument++) {
        read_file(arguments[argument], &example);
        run_input(target, &sensor, &example);
        puts(is_flash_written ? "stored" : "not_stored");
        fprintf(stderr, "version %u, release %u\n", (unsigned)sensor.models.version.number,
                (unsigned)sensor.models.release_number);
        valid_flash = flash;
        restore_state(&sensor, &initial_sensor);
        for (long count = atol(arguments[3]) / (argument_count - 6); count > 0; count--) {
            memcpy(input.data, example.data, input.size_bytes = example.size_bytes);
            for (uint32_t mutation_count = 1 + draw_below(3); mutation_count; mutation_count--)
                mutate_input();
            const bool may_change_state = run_input(target, &sensor, &input);
            if (is_flash_written) {
                assert(may_change_state || !memcmp(flash.data, valid_flash.data, flash.size_bytes));
                restore_state(&sensor, &initial_sensor);
            }
        }
    }
    return 0;
}
