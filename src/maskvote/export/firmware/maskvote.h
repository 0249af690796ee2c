/* Leak detection from a waveform, in C99. No heap, no global state, no I/O; needs <math.h> and <string.h>.
 *
 *     static maskvote_clip clip;
 *     float features[MASKVOTE_FEATURE_COUNT];
 *     maskvote_begin_clip(&clip, 8000);
 *     maskvote_add_pcm16(&clip, block, block_length);          as often as samples arrive
 *     if (maskvote_finish_clip(&clip, features) == MASKVOTE_OK)
 *         result = maskvote_assess_clip(&clip, features, &maskvote_exported_release);
 */
#ifndef MASKVOTE_H
#define MASKVOTE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#include "maskvote_model.h"

#ifdef __cplusplus
extern "C" {
#endif

/* Sets the size of maskvote_clip. Define the same value for every file that includes this header. */
#ifndef MASKVOTE_MAX_SAMPLE_RATE_HZ
#define MASKVOTE_MAX_SAMPLE_RATE_HZ 48000
#endif
#define MASKVOTE_MAX_FRAME_LENGTH MASKVOTE_FRAME_LENGTH(MASKVOTE_MAX_SAMPLE_RATE_HZ)
#define MASKVOTE_HOPS_PER_FRAME (2 * MASKVOTE_SHORT_FRAME_DIVISOR)
#define MASKVOTE_MAX_HOP_LENGTH (MASKVOTE_MAX_FRAME_LENGTH / MASKVOTE_HOPS_PER_FRAME)
#define MASKVOTE_CELL_BAND_COUNT(hop) (((hop) + MASKVOTE_CELL_SPACING_BINS - 1) / MASKVOTE_CELL_SPACING_BINS + 1)
#define MASKVOTE_MAX_CELL_BAND_COUNT MASKVOTE_CELL_BAND_COUNT(MASKVOTE_MAX_HOP_LENGTH)
#define MASKVOTE_MAX_CELL_FRAME_COUNT (MASKVOTE_BLOCK_FRAME_COUNT * MASKVOTE_HOPS_PER_FRAME + 1)

typedef enum {
    MASKVOTE_OK = 0,
    MASKVOTE_UNSUPPORTED_SAMPLE_RATE, /* outside MASKVOTE_MIN_ to MASKVOTE_MAX_SAMPLE_RATE_HZ */
    MASKVOTE_TOO_SHORT,
    MASKVOTE_SILENT,
    MASKVOTE_INVALID_SAMPLE, /* NaN, or a magnitude above MASKVOTE_MAX_AMPLITUDE */
    MASKVOTE_TOO_FEW_CLIPS,  /* for a vote: the sensor must abstain */
    MASKVOTE_INVALID_CLIPS,  /* for a vote: malformed shared clips, or a feature that is not finite */
    /* Only maskvote_sensor.h returns the rest. */
    MASKVOTE_INVALID_IMAGE, /* The provisioning image is absent, damaged or of another format. */
    MASKVOTE_WRONG_MODEL,   /* The library was exported from another cluster's model than the image's. */
    MASKVOTE_MISSING_RADIO_FUNCTION, /* This and the next seven refuse a maskvote_board. */
    MASKVOTE_MISSING_FLASH_FUNCTION,
    MASKVOTE_MISSING_INPUT_FUNCTION,
    MASKVOTE_INVALID_SOFTWARE_VERSION,
    MASKVOTE_INVALID_BLOCK_SIZE,
    MASKVOTE_INVALID_PROGRAM_SIZE,
    MASKVOTE_TOO_FEW_BLOCKS,
    MASKVOTE_TOO_MANY_BLOCKS,
    MASKVOTE_FOREIGN_GEOMETRY, /* After this and the next two, erase the flash or undo the change. */
    MASKVOTE_FOREIGN_BUILD,
    MASKVOTE_FOREIGN_STATE,
    MASKVOTE_CRYPTO_FAILED,
    /* After these two, the sensor sends and stores nothing until it is started again. */
    MASKVOTE_FLASH_FAILED,      /* A flash function of the board has returned false. */
    MASKVOTE_FILE_SYSTEM_FAILED /* None has, but the flash does not return what was programmed. */
} maskvote_status;

/* Why a clip is uncertain. */
typedef enum {
    MASKVOTE_INCOMPLETE = 1,
    MASKVOTE_SATURATED = 2,
    MASKVOTE_BANDWIDTH = 4,
    MASKVOTE_LEVEL = 8,
    MASKVOTE_UNFAMILIAR = 16,
    MASKVOTE_CHANGED = 32,
    MASKVOTE_MASKED = 64
} maskvote_cause;

/* The exported model, or a later release of the same cluster. */
typedef struct {
    const uint8_t *levels; /* [MASKVOTE_WEIGHT_COUNT] */
    float threshold;
    const uint8_t *novelty; /* at most MASKVOTE_NOVELTY_SIZE_BYTES; the first byte is the format */
} maskvote_release;

extern const maskvote_release maskvote_exported_release;

typedef struct {
    float score; /* a logit */
    bool is_leak;
    uint8_t causes; /* a sum of maskvote_cause; the clip is uncertain unless it is 0 */
} maskvote_result;

/* The fields of all further types are private. */
typedef struct {
    float real, imaginary;
} maskvote_complex;

/* The running statistics of one view. */
typedef struct {
    uint32_t long_frame_count, short_frame_count;
    struct {
        float mean_density, weight;
    } fine[MASKVOTE_FINE_BAND_COUNT];
    struct {
        float mean_density, mean_reciprocal;                            /* over long frames */
        float mean_level, squared_deviations, last_level, mean_change; /* over short frames */
    } coarse[MASKVOTE_COARSE_BAND_COUNT];
    float spectrum[MASKVOTE_MAX_FRAME_LENGTH];
} maskvote_statistics;

/* The state of one clip of any length. */
typedef struct {
    maskvote_status status;
    uint32_t sample_rate_hz, frame_length, buffered_count, sample_count, usable_count;
    struct {
        float value;
        uint32_t count;
    } peaks[2], run; /* the highest and the negated lowest sample; the last run of equal samples */
    float cosines[MASKVOTE_MAX_FRAME_LENGTH / 4 + 1];
    maskvote_complex fine_roots[MASKVOTE_BLOCK_FRAME_COUNT];
    union {
        float samples[(MASKVOTE_FEATURE_VERSION > 1 ? MASKVOTE_BLOCK_FRAME_COUNT : 1) * MASKVOTE_MAX_FRAME_LENGTH];
        float activations[MASKVOTE_ACTIVATION_COUNT];
    } buffer;
    union {
        maskvote_statistics statistics;
#if MASKVOTE_FEATURE_VERSION > 1
        float cells[MASKVOTE_MAX_CELL_BAND_COUNT][MASKVOTE_MAX_CELL_FRAME_COUNT];
#endif
    } view;
    float min_density; /* of a bin */
#if MASKVOTE_FEATURE_VERSION > 1
    union {
        float frame[3 * MASKVOTE_MAX_HOP_LENGTH]; /* a short frame, then the previous one's second half */
        float values[MASKVOTE_MAX_CELL_FRAME_COUNT];
    } scratch;
    float block_weight, mean_features[MASKVOTE_FEATURE_COUNT];
#endif
} maskvote_clip;

/* What one sensor usually hears. Start with zeros, and keep it across restarts. */
typedef struct {
    uint32_t clip_count;
    float means[MASKVOTE_PROFILE_BAND_COUNT], deviations[MASKVOTE_PROFILE_BAND_COUNT];
} maskvote_history;

/* Start a clip. An error is also remembered, and returned again by maskvote_finish_clip. */
maskvote_status maskvote_begin_clip(maskvote_clip *clip, uint32_t sample_rate_hz);

/* Append mono samples; full scale is 1 for floats. Block boundaries do not affect the result. */
void maskvote_add_samples(maskvote_clip *clip, const float *samples, size_t sample_count);
void maskvote_add_pcm16(maskvote_clip *clip, const int16_t *samples, size_t sample_count);

/* Write `features`, view by view, if the result is MASKVOTE_OK. No samples may follow. */
maskvote_status maskvote_finish_clip(maskvote_clip *clip, float features[MASKVOTE_FEATURE_COUNT]);

/* Score the `features` of the finished `clip`, whose memory serves as the workspace. */
maskvote_result maskvote_assess_clip(maskvote_clip *clip, const float features[MASKVOTE_FEATURE_COUNT],
                                     const maskvote_release *release);

/* Record a sensor's next clip, and add MASKVOTE_CHANGED to `result` if a new sound may be masking a leak. */
void maskvote_update_history(maskvote_history *history, const float features[MASKVOTE_FEATURE_COUNT],
                             maskvote_result *result);

/* Return only the score. It takes MASKVOTE_ACTIVATION_COUNT floats of stack. */
float maskvote_compute_score(const float features[MASKVOTE_FEATURE_COUNT],
                             const uint8_t levels[MASKVOTE_WEIGHT_COUNT]);

/* Return output number `counter`, from 0, of SplitMix64 seeded with `key`. */
uint64_t maskvote_generate_word(uint64_t key, uint64_t counter);

#ifdef __cplusplus
}
#endif
#endif
