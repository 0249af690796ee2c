/* The provisioning image; maskvote.export.provisioning_image writes it. */
#ifndef MASKVOTE_CONFIG_H
#define MASKVOTE_CONFIG_H

#include "maskvote_board.h"
#include "packing.h"

#define MASKVOTE_SECRET_SIZE_BYTES 32
#define MASKVOTE_CLUSTER_ID_SIZE_BYTES 16
#define MASKVOTE_MODEL_ID_SIZE_BYTES 32

/* A version without its levels. */
typedef struct {
    uint64_t deadline_s;
    uint32_t number, epoch, step, max_sleep_s;
    float threshold;
    bool is_training, invites_everyone;
    uint8_t hash_prefix[2];
} maskvote_version;

/* Pointers and spans refer to the image. The radio's fields are the keys of configuration.md. */
typedef struct {
    uint32_t sensor_index, gateway_count, round_count;
    maskvote_gateway gateways[MASKVOTE_MAX_GATEWAY_COUNT];
    maskvote_span secret, cluster_id;
    maskvote_span model_id; /* empty for the cluster's first model */
    const uint8_t *root_public_key;
    maskvote_span key_set; /* as in a reply's section */
    maskvote_version genesis;
    maskvote_span genesis_levels; /* packed */
    const uint8_t *genesis_novelty;
    float round_period_s, bits_per_second, seconds_per_hour;
    float reply_timeout_s; /* 0 for the default */
    uint32_t max_datagram_bytes, max_duplicates, attempts_per_gateway, broadcast_jitter_ms;
    uint32_t reply_delay_bytes; /* the listening before each reply */
    maskvote_span substitute_clips[2]; /* by is_leak; empty if the trusted clips lack that label */
    maskvote_span shared_sounds;
} maskvote_config;

maskvote_status maskvote_parse_image(maskvote_config *config, maskvote_span image);

/* Read the fields between a version's certificate and its levels. The image has them too. */
void maskvote_read_version(maskvote_reader *reader, bool is_training, maskvote_version *version);

static inline void maskvote_record_event(const maskvote_board *board, const char *name, uint32_t first_value,
                                         uint32_t second_value)
{
    if (board->record_event)
        board->record_event(board->context, name, first_value, second_value);
}

#endif
