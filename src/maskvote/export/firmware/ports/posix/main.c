/* The sensor as a POSIX process (docs/reference/firmware.md). */
#include "posix_board.h"

#include <dirent.h>
#include <errno.h>
#include <inttypes.h>
#include <limits.h>
#include <poll.h>
#include <stdlib.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

#define USAGE "usage: maskvote_posix [--once] IMAGE FLASH_FILE [RECORDINGS_DIRECTORY]\n"
#define SCAN_INTERVAL_MS 1000
#define MAX_IMAGE_BYTES 65536
#ifndef CLOCK_BOOTTIME
#define CLOCK_BOOTTIME CLOCK_MONOTONIC
#endif

static maskvote_sensor sensor;
static posix_board state = {.sockets = {{.descriptor = -1}, {.descriptor = -1}}, .broadcast_descriptor = -1};

static void exit_with_error(const char *subject, const char *reason)
{
    fprintf(stderr, "error: %s: %s\n", subject, reason);
    exit(2);
}

static uint64_t read_counter_ms(void *context)
{
    struct timespec now;
    (void)context;
    clock_gettime(CLOCK_BOOTTIME, &now);
    return (uint64_t)now.tv_sec * 1000 + (uint64_t)now.tv_nsec / 1000000;
}

/* Return the start of the kernel's boot ID, or 0. */
static uint32_t read_counter_id(void)
{
    unsigned counter_id = 0;
    FILE *file = fopen("/proc/sys/kernel/random/boot_id", "r");
    if (!file)
        return 0;
    const bool is_read = fscanf(file, "%8x", &counter_id) == 1;
    fclose(file);
    return is_read ? counter_id : 0;
}

static void fill_random(void *context, uint8_t *data, size_t size_bytes)
{
    (void)context;
    if (getentropy(data, size_bytes))
        exit_with_error("getentropy", strerror(errno));
}

static size_t read_audio(void *context, int16_t *samples, size_t max_sample_count)
{
    return fread(samples, sizeof *samples, max_sample_count, ((posix_board *)context)->audio_file);
}

static void record_event(void *context, const char *name, uint32_t first_value, uint32_t second_value)
{
    (void)context;
    fprintf(stderr, "%s %" PRIu32 " %" PRIu32 "\n", name, first_value, second_value);
}

static maskvote_board board = {
    .context = &state,
    .send_datagram = send_datagram,
    .receive_datagram = receive_datagram,
    .receive_broadcast = receive_broadcast,
    .flash_block_size_bytes = FLASH_BLOCK_SIZE_BYTES,
    .flash_program_size_bytes = 16,
    .read_flash = read_flash,
    .program_flash = program_flash,
    .erase_flash = erase_flash,
    .read_counter_ms = read_counter_ms,
    .fill_random = fill_random,
    .read_audio = read_audio,
    .record_event = record_event,
};

static bool has_suffix(const char *name, const char *suffix)
{
    return strlen(name) >= strlen(suffix) && !strcmp(name + strlen(name) - strlen(suffix), suffix);
}

static int is_new_clip(const struct dirent *entry)
{
    return has_suffix(entry->d_name, ".raw");
}

/* The file is renamed first, so that no crash can make it two clips. */
static void record_file(const char *name)
{
    char done_name[NAME_MAX + sizeof ".done"];
    snprintf(done_name, sizeof done_name, "%s.done", name);
    if (rename(name, done_name) || !(state.audio_file = fopen(done_name, "rb"))) {
        perror(name);
        return;
    }
    maskvote_label label = has_suffix(name, ".leak.raw") ? MASKVOTE_LEAK : MASKVOTE_UNLABELLED;
    if (has_suffix(name, ".no_leak.raw"))
        label = MASKVOTE_NO_LEAK;
    maskvote_result result;
    const maskvote_status status = maskvote_record_clip(&sensor, MASKVOTE_MAX_SAMPLE_RATE_HZ, label, &result);
    fclose(state.audio_file);
    if (status >= MASKVOTE_FLASH_FAILED)
        exit_with_error(name, maskvote_describe_status(status));
    if (status == MASKVOTE_OK)
        fprintf(stderr, "clip_scored %s %.9g %d\n", name, (double)result.score, result.causes);
    else
        fprintf(stderr, "skipping %s: %s\n", name, maskvote_describe_status(status));
}

static void record_new_files(void)
{
    struct dirent **entries;
    const int entry_count = scandir(".", &entries, is_new_clip, alphasort);
    if (entry_count < 0)
        exit_with_error("RECORDINGS_DIRECTORY", strerror(errno));
    for (int index = 0; index < entry_count; index++) {
        record_file(entries[index]->d_name);
        free(entries[index]);
    }
    free(entries);
}

static void start_sensor(const char *image_path, const char *flash_path)
{
    static uint8_t image[MAX_IMAGE_BYTES];
    FILE *file = fopen(image_path, "rb");
    if (!file)
        exit_with_error(image_path, strerror(errno));
    const size_t image_size_bytes = fread(image, 1, sizeof image, file);
    fclose(file);
    if (!(board.flash_block_count = open_flash(&state, flash_path)))
        exit_with_error(flash_path, errno == EINVAL ? "its size is not that of a flash file" : strerror(errno));
    const maskvote_status status = maskvote_start_sensor(&sensor, &board, image, image_size_bytes);
    const bool is_image_bad = status == MASKVOTE_INVALID_IMAGE || status == MASKVOTE_WRONG_MODEL;
    if (status != MASKVOTE_OK)
        exit_with_error(is_image_bad ? image_path : flash_path, maskvote_describe_status(status));
}

int main(int argument_count, char **arguments)
{
    board.can_power_off = argument_count > 1 && !strcmp(arguments[1], "--once");
    char **paths = arguments + 1 + board.can_power_off;
    const int path_count = argument_count - 1 - board.can_power_off;
    const bool has_recordings = path_count == 3;
    if (path_count != 2 && !has_recordings) {
        fputs(USAGE, stderr);
        return 2;
    }
    board.counter_id = read_counter_id();
    start_sensor(paths[0], paths[1]);
    if (has_recordings && chdir(paths[2]))
        exit_with_error(paths[2], strerror(errno));
    for (;;) {
        if (has_recordings)
            record_new_files();
        if (!maskvote_get_sleep_ms(&sensor)) {
            const maskvote_status status = maskvote_run_wake(&sensor);
            if (status != MASKVOTE_OK)
                exit_with_error(paths[1], maskvote_describe_status(status));
            close_broadcast_socket(&state);
        }
        const uint32_t power_off_ms = maskvote_prepare_power_off(&sensor), sleep_ms = maskvote_get_sleep_ms(&sensor);
        if (power_off_ms) {
            printf("%.3f\n", power_off_ms / 1000.0);
            return 0;
        }
        poll(NULL, 0, sleep_ms < SCAN_INTERVAL_MS ? (int)sleep_ms : SCAN_INTERVAL_MS);
    }
}
