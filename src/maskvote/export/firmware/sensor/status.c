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
    case MASKVOTE_INVALID_BOARD:
        return "a required function of the board is NULL, or its software_version or flash geometry is invalid";
    case MASKVOTE_FOREIGN_STATE:
        return "the flash has the state of another sensor, cluster, geometry or MASKVOTE_CLIP_PAGE_COUNT";
    case MASKVOTE_FLASH_FAILED:
        return "a flash operation has failed";
    case MASKVOTE_CRYPTO_FAILED:
        return "PSA Crypto has failed";
    }
    return "unknown status";
}
