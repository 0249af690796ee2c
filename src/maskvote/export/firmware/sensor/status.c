#include "maskvote_sensor.h"

const char *maskvote_describe_status(maskvote_status status)
{
    switch (status) {
    case MASKVOTE_OK:
        return "no error";
    case MASKVOTE_UNSUPPORTED_SAMPLE_RATE:
        return "sample_rate_hz is outside MASKVOTE_MIN_SAMPLE_RATE_HZ to MASKVOTE_MAX_SAMPLE_RATE_HZ";
    case MASKVOTE_TOO_SHORT:
        return "the clip is shorter than MASKVOTE_MIN_DURATION_MS";
    case MASKVOTE_SILENT:
        return "all samples of the clip are equal";
    case MASKVOTE_INVALID_SAMPLE:
        return "a sample is NaN or above MASKVOTE_MAX_AMPLITUDE";
    case MASKVOTE_TOO_FEW_CLIPS:
        return "a vote needs MASKVOTE_MIN_VOTE_CLIP_COUNT clips";
    case MASKVOTE_INVALID_CLIPS:
        return "shared_clips is malformed, or a feature is not finite";
    case MASKVOTE_INVALID_IMAGE:
        return "this is no intact output of `maskvote sensor image`";
    case MASKVOTE_WRONG_MODEL:
        return "the library was exported from another cluster's model than the image's";
    case MASKVOTE_MISSING_RADIO_FUNCTION:
        return "send_datagram or receive_datagram is NULL, or detect_carrier lacks "
               "receive_broadcast or suspend_receiver";
    case MASKVOTE_MISSING_FLASH_FUNCTION:
        return "read_flash, program_flash or erase_flash is NULL";
    case MASKVOTE_MISSING_INPUT_FUNCTION:
        return "read_counter_ms, fill_random or read_audio is NULL";
    case MASKVOTE_INVALID_SOFTWARE_VERSION:
        return "software_version must be at most 16 printable ASCII characters";
    case MASKVOTE_INVALID_BLOCK_SIZE:
        return "flash_block_size_bytes must be a multiple of 256, and at least 512";
    case MASKVOTE_INVALID_PROGRAM_SIZE:
        return "flash_program_size_bytes must be a power of two, and at most 256";
    case MASKVOTE_TOO_FEW_BLOCKS:
        return "flash_block_count is below maskvote_get_min_block_count(flash_block_size_bytes)";
    case MASKVOTE_TOO_MANY_BLOCKS:
        return "flash_block_count * flash_block_size_bytes must be below 2 GiB";
    case MASKVOTE_FOREIGN_GEOMETRY:
        return "the flash was formatted with another flash_block_size_bytes or flash_block_count";
    case MASKVOTE_FOREIGN_BUILD:
        return "the flash was written with another MASKVOTE_CLIP_PAGE_COUNT or state format";
    case MASKVOTE_FOREIGN_STATE:
        return "the flash has the state of another sensor, cluster or model than the image's";
    case MASKVOTE_FLASH_FAILED:
        return "read_flash, program_flash or erase_flash has returned false";
    case MASKVOTE_FILE_SYSTEM_FAILED:
        return "read_flash does not return what was programmed; check writes across pages, erase_flash and wear";
    case MASKVOTE_CRYPTO_FAILED:
        return "PSA Crypto has failed";
    }
    return "unknown status";
}
