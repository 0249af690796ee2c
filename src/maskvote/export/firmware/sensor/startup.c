#include "startup.h"

/* Records are structures as this build lays them out. A change of one needs a new format, and a migration. */
#define STATE_FORMAT 3
#define MIN_BLOCK_SIZE_BYTES 512u
/* Bounds the names and the small records. littlefs fills at most half of each metadata pair, and at least a quarter. */
#define METADATA_SIZE_BYTES 3072u
#define WEAR_LEVELLING_BLOCK_COUNT 2
#define VERSION_SIZE_BYTES                            \
    (offsetof(maskvote_model_record, packed_levels) + \
     MASKVOTE_PACKED_SIZE(MASKVOTE_VOTE_BIT_COUNT, MASKVOTE_LEVEL_BIT_COUNT))

/* Upper bounds of each record group's metadata: 8 bytes and the name per record, and its content with the checksum if
 * that can be inline, or else 8 bytes. test_storage.py compares them with the sizes of the records. */
#define INLINE_BOUND_BYTES(size_bytes) ((size_bytes) < MASKVOTE_CACHE_SIZE_BYTES ? MASKVOTE_CACHE_SIZE_BYTES : 0u)
#define GROUP_0_SIZE_BYTES (660u + 25 * MASKVOTE_CLIP_PAGE_COUNT + MASKVOTE_CLIP_CAPACITY)
#define GROUP_1_SIZE_BYTES 677u
#define GROUP_2_SIZE_BYTES 876u
#define GROUP_3_SIZE_BYTES                                                                 \
    (889u + MASKVOTE_CLIP_CAPACITY + 2 * INLINE_BOUND_BYTES(VERSION_SIZE_BYTES) +          \
     INLINE_BOUND_BYTES(MASKVOTE_VOTE_SIZE_BYTES) + INLINE_BOUND_BYTES(sizeof(maskvote_model_record)) + \
     INLINE_BOUND_BYTES(sizeof(maskvote_sounds_record)))
#define SEAL_SIZE_BYTES 41u /* in each directory */

typedef struct {
    uint32_t format, clip_capacity, sensor_index;
    uint8_t cluster_id[MASKVOTE_CLUSTER_ID_SIZE_BYTES];
    uint8_t model_id[4]; /* its start; 0 for the cluster's first model, as in a shorter record */
} owner_record;

static uint32_t count_metadata_blocks(uint32_t block_size_bytes)
{
    return 2 * MASKVOTE_MAX(2, 4 * METADATA_SIZE_BYTES / block_size_bytes);
}

uint32_t maskvote_get_min_block_count(uint32_t block_size_bytes)
{
    const struct {
        uint32_t record_count;
        size_t size_bytes;
    } groups[] = {
        {MASKVOTE_CLIP_PAGE_COUNT, sizeof(maskvote_clip_page)},
        {MASKVOTE_IS_SELF_TRAINED ? 1 : 2, VERSION_SIZE_BYTES}, /* and the teacher */
        {1, sizeof(maskvote_model_record)},
        {1, sizeof(maskvote_sounds_record)},
        {1, MASKVOTE_MAX_UPLOAD_BYTES},
        {1, sizeof(maskvote_journal)},
    };
    if (block_size_bytes < MIN_BLOCK_SIZE_BYTES || block_size_bytes % MASKVOTE_CACHE_SIZE_BYTES)
        return UINT32_MAX;
    uint32_t block_count = count_metadata_blocks(block_size_bytes);
    uint32_t spare_count = maskvote_count_record_blocks(block_size_bytes, sizeof(maskvote_download));
    for (size_t index = 0; index < sizeof groups / sizeof *groups; index++) {
        const uint32_t record_blocks = maskvote_count_record_blocks(block_size_bytes, groups[index].size_bytes);
        block_count += groups[index].record_count * record_blocks;
        spare_count = MASKVOTE_MAX(spare_count, record_blocks); /* A record's old content stays until it is replaced. */
    }
    return block_count + spare_count;
}

static bool is_version_valid(const char *version)
{
    size_t length = 0;
    while (length < MASKVOTE_MAX_VERSION_LENGTH && version[length] >= ' ' && version[length] <= '~')
        length++;
    return !version[length];
}

static maskvote_status validate_board(const maskvote_board *board)
{
    const uint32_t min_block_count = maskvote_get_min_block_count(board->flash_block_size_bytes);
    if (!board->send_datagram || !board->receive_datagram ||
        (board->detect_carrier && (!board->receive_broadcast || !board->suspend_receiver)))
        return MASKVOTE_MISSING_RADIO_FUNCTION;
    if (!board->read_flash || !board->program_flash || !board->erase_flash)
        return MASKVOTE_MISSING_FLASH_FUNCTION;
    if (!board->read_counter_ms || !board->fill_random || !board->read_audio)
        return MASKVOTE_MISSING_INPUT_FUNCTION;
    if (board->software_version && !is_version_valid(board->software_version))
        return MASKVOTE_INVALID_SOFTWARE_VERSION;
    if (min_block_count == UINT32_MAX)
        return MASKVOTE_INVALID_BLOCK_SIZE;
    if (!board->flash_program_size_bytes || MASKVOTE_CACHE_SIZE_BYTES % board->flash_program_size_bytes)
        return MASKVOTE_INVALID_PROGRAM_SIZE;
    if (board->flash_block_count < min_block_count)
        return MASKVOTE_TOO_FEW_BLOCKS;
    return board->flash_block_count > INT32_MAX / board->flash_block_size_bytes ? MASKVOTE_TOO_MANY_BLOCKS
                                                                                : MASKVOTE_OK;
}

/* Return the fewest directories that fit half a block each, or 0 if four are too few. littlefs never splits
 * those, so that they take exactly two blocks each. */
static uint8_t count_required_directories(uint32_t block_size_bytes)
{
    const uint32_t limit_bytes = block_size_bytes / 2 - SEAL_SIZE_BYTES;
    const uint32_t first_bytes = GROUP_0_SIZE_BYTES + GROUP_1_SIZE_BYTES;
    const uint32_t second_bytes = GROUP_2_SIZE_BYTES + GROUP_3_SIZE_BYTES;
    if (first_bytes + second_bytes <= limit_bytes)
        return 1;
    if (MASKVOTE_MAX(first_bytes, second_bytes) <= limit_bytes)
        return 2;
    const uint32_t group_bytes = MASKVOTE_MAX(MASKVOTE_MAX(GROUP_0_SIZE_BYTES, GROUP_1_SIZE_BYTES),
                                              MASKVOTE_MAX(GROUP_2_SIZE_BYTES, GROUP_3_SIZE_BYTES));
    return group_bytes <= limit_bytes ? MASKVOTE_RECORD_GROUP_COUNT : 0;
}

static maskvote_status mount_board_storage(maskvote_storage *storage, const maskvote_board *board, maskvote_span secret)
{
    uint32_t seal_marker;
    if (!maskvote_expand_key(secret, MASKVOTE_TEXT("maskvote seal 1"), (uint8_t *)&seal_marker, sizeof seal_marker))
        return MASKVOTE_CRYPTO_FAILED;
    const uint32_t block_size_bytes = board->flash_block_size_bytes;
    const uint32_t extra_count = board->flash_block_count - maskvote_get_min_block_count(block_size_bytes);
    const uint8_t directory_count = count_required_directories(block_size_bytes);
    const bool has_capacity = 2u * (directory_count + 1) <= count_metadata_blocks(block_size_bytes) + extra_count;
    if (!maskvote_mount_storage(storage, board, extra_count >= WEAR_LEVELLING_BLOCK_COUNT,
                                has_capacity ? directory_count : 0))
        maskvote_discard_stale_records(storage, seal_marker);
    return storage->failure;
}

/* Another sensor's vote or journal must never be sent under this sensor's key, and another model's masks and
 * features would give wrong scores. */
static maskvote_status claim_storage(maskvote_storage *storage, const maskvote_config *config)
{
    owner_record stored, expected = {STATE_FORMAT, MASKVOTE_CLIP_CAPACITY, config->sensor_index, {0}, {0}};
    memcpy(expected.cluster_id, config->cluster_id.data, sizeof expected.cluster_id);
    memcpy(expected.model_id, config->model_id.data,
           MASKVOTE_MIN(sizeof expected.model_id, config->model_id.size_bytes));
    if (!maskvote_load_record(storage, MASKVOTE_OWNER_RECORD, &stored, sizeof stored)) {
        maskvote_save_record(storage, MASKVOTE_OWNER_RECORD, &expected, sizeof expected);
        return MASKVOTE_OK;
    }
    if (stored.format != expected.format || stored.clip_capacity != expected.clip_capacity)
        return MASKVOTE_FOREIGN_BUILD;
    return memcmp(&stored, &expected, sizeof stored) ? MASKVOTE_FOREIGN_STATE : MASKVOTE_OK;
}

maskvote_status maskvote_load_sensor(maskvote_sensor *sensor, const maskvote_board *board, maskvote_span image)
{
    maskvote_storage *storage = &sensor->storage;
    memset(sensor, 0, sizeof *sensor);
    sensor->board = board;
    maskvote_status status = validate_board(board);
    if (status == MASKVOTE_OK)
        status = maskvote_start_crypto() ? maskvote_parse_image(&sensor->config, image) : MASKVOTE_CRYPTO_FAILED;
    if (status == MASKVOTE_OK)
        status = mount_board_storage(storage, board, sensor->config.secret);
    if (status == MASKVOTE_OK)
        status = claim_storage(storage, &sensor->config);
    if (status != MASKVOTE_OK)
        return storage->failure = status; /* A sensor that has not started does nothing. */
    maskvote_load_models(&sensor->models, &sensor->config, storage, &sensor->workspace.radio.update.base.record);
    maskvote_load_clips(&sensor->clips, storage, &sensor->workspace.scoring.stage.page);
    maskvote_load_journal(&sensor->journal, storage);
    maskvote_load_reporter(&sensor->reporter, &sensor->config, &sensor->journal);
    return storage->failure;
}
