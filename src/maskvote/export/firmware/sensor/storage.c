#include "storage.h"

#define CHECKSUM_SIZE_BYTES 4 /* littlefs checks only its metadata */
#define READ_SIZE_BYTES 16
#define UNREADABLE_BYTE 0xA5 /* It differs from erased flash, so that littlefs does not program the unit again. */
#define ERASE_CYCLES_PER_RELOCATION 500
#define MAX_PATH_SIZE_BYTES (sizeof "0/" + MASKVOTE_MAX_NAME_LENGTH)

const char *const maskvote_download_names[] = {"download_0", "download_1"};

/* The first failure is kept, since it causes the later ones. */
static int record_status(maskvote_storage *storage, maskvote_status status)
{
    if (!storage->failure)
        storage->failure = status;
    return storage->failure ? LFS_ERR_IO : LFS_ERR_OK;
}

/* If a failed write has preceded it, littlefs has found no block to replace the worn one. */
static int record_result(maskvote_storage *storage, bool has_succeeded)
{
    const maskvote_status failure = storage->has_failed_write ? MASKVOTE_FLASH_FAILED : MASKVOTE_FILE_SYSTEM_FAILED;
    return record_status(storage, has_succeeded ? MASKVOTE_OK : failure);
}

/* Return LFS_ERR_OK if the start of any block is readable, so that a failure is that of one block. Otherwise the
 * whole device has failed, and littlefs must not take its blocks for damaged, which could end in a new format. */
static int check_device(maskvote_storage *storage)
{
    const maskvote_board *board = storage->board;
    uint8_t data[READ_SIZE_BYTES];
    bool is_readable = false;
    for (uint32_t block = 0; block < board->flash_block_count && !is_readable; block++)
        is_readable = board->read_flash(board->context, block * board->flash_block_size_bytes, data, sizeof data);
    return record_status(storage, is_readable ? MASKVOTE_OK : MASKVOTE_FLASH_FAILED);
}

/* On flash with ECC, a power cut leaves a unit unreadable until it is erased. It reads as UNREADABLE_BYTE, which the
 * checksums reject. An error would fail the whole read, and so discard the intact commits before that unit. */
static int read_block(const struct lfs_config *config, lfs_block_t block, lfs_off_t offset, void *data, lfs_size_t size)
{
    maskvote_storage *storage = config->context;
    const maskvote_board *board = storage->board;
    const uint32_t unit_bytes = MASKVOTE_MIN(board->flash_program_size_bytes, READ_SIZE_BYTES);
    offset += block * config->block_size;
    if (storage->failure || board->read_flash(board->context, offset, data, size))
        return record_status(storage, MASKVOTE_OK);
    for (uint32_t start = 0; start < size; start += unit_bytes) {
        uint8_t *unit = (uint8_t *)data + start;
        if (board->read_flash(board->context, offset + start, unit, unit_bytes))
            continue;
        if (check_device(storage))
            return LFS_ERR_IO;
        if (!board->read_flash(board->context, offset + start, unit, unit_bytes)) /* The device may have recovered. */
            memset(unit, UNREADABLE_BYTE, unit_bytes);
    }
    return LFS_ERR_OK;
}

/* After LFS_ERR_CORRUPT, littlefs continues in another block (lfs.h). */
static int get_write_result(maskvote_storage *storage, bool has_succeeded)
{
    if (has_succeeded)
        return LFS_ERR_OK;
    storage->has_failed_write = true;
    return storage->failure || check_device(storage) ? LFS_ERR_IO : LFS_ERR_CORRUPT;
}

static int program_block(const struct lfs_config *config, lfs_block_t block, lfs_off_t offset, const void *data,
                         lfs_size_t size)
{
    maskvote_storage *storage = config->context;
    const maskvote_board *board = storage->board;
    offset += block * config->block_size;
    return get_write_result(storage, !storage->failure && board->program_flash(board->context, offset, data, size));
}

static int erase_block(const struct lfs_config *config, lfs_block_t block)
{
    maskvote_storage *storage = config->context;
    const maskvote_board *board = storage->board;
    const uint32_t offset = block * config->block_size;
    return get_write_result(storage, !storage->failure && board->erase_flash(board->context, offset));
}

static int sync_blocks(const struct lfs_config *config)
{
    return record_result(config->context, true);
}

uint32_t maskvote_get_directory_index(const maskvote_storage *storage, const char *name)
{
    const int group_index = (name[0] >= 'd') + (name[0] >= 'j') + (name[0] >= 'r');
    return (uint32_t)(group_index * storage->directory_count / MASKVOTE_RECORD_GROUP_COUNT);
}

/* Write the path of the record `name`, and return it. */
static const char *build_path(const maskvote_storage *storage, const char *name, char path[MAX_PATH_SIZE_BYTES])
{
    if (!storage->directory_count)
        return name;
    path[0] = (char)('0' + maskvote_get_directory_index(storage, name));
    path[1] = '/';
    strcpy(path + 2, name);
    return path;
}

/* A flash with an owner keeps its layout. The owner's path differs for each `directory_count`. */
static void prepare_directories(maskvote_storage *storage, uint8_t new_directory_count)
{
    storage->directory_count = MASKVOTE_RECORD_GROUP_COUNT;
    while (!maskvote_has_record(storage, MASKVOTE_OWNER_RECORD)) {
        if (!storage->directory_count) {
            storage->directory_count = new_directory_count;
            break;
        }
        storage->directory_count /= 2;
    }
    if (storage->directory_count)
        storage->config.block_cycles = ERASE_CYCLES_PER_RELOCATION;
    for (char path[] = "0"; path[0] < '0' + storage->directory_count && !storage->failure; path[0]++) {
        const int error = lfs_mkdir(&storage->file_system, path);
        record_result(storage, !error || error == LFS_ERR_EXIST);
    }
}

maskvote_status maskvote_mount_storage(maskvote_storage *storage, const maskvote_board *board, bool levels_wear,
                                       uint8_t new_directory_count)
{
    memset(storage, 0, sizeof *storage);
    storage->board = board;
    storage->config = (struct lfs_config){
        .context = storage,
        .read = read_block,
        .prog = program_block,
        .erase = erase_block,
        .sync = sync_blocks,
        .read_size = READ_SIZE_BYTES,
        .prog_size = board->flash_program_size_bytes,
        .block_size = board->flash_block_size_bytes,
        .block_count = board->flash_block_count,
        .block_cycles = levels_wear ? ERASE_CYCLES_PER_RELOCATION : -1,
        .cache_size = MASKVOTE_CACHE_SIZE_BYTES,
        .lookahead_size = sizeof storage->lookahead,
        .read_buffer = storage->read_cache,
        .prog_buffer = storage->program_cache,
        .lookahead_buffer = storage->lookahead,
    };
    int error = lfs_mount(&storage->file_system, &storage->config);
    storage->is_new = error == LFS_ERR_CORRUPT && !storage->failure;
    if (storage->is_new && !(error = lfs_format(&storage->file_system, &storage->config)))
        error = lfs_mount(&storage->file_system, &storage->config);
    if (error == LFS_ERR_INVAL && !storage->is_new)
        record_status(storage, MASKVOTE_FOREIGN_GEOMETRY);
    record_result(storage, !error);
    prepare_directories(storage, new_directory_count);
    return storage->failure;
}

uint32_t maskvote_count_record_blocks(uint32_t block_size_bytes, size_t size_bytes)
{
    /* Each block after the first starts with a skip list, of two 4-byte pointers on average. */
    const uint32_t pointer_bytes = 8, payload_bytes = block_size_bytes - pointer_bytes;
    return ((uint32_t)size_bytes + CHECKSUM_SIZE_BYTES - pointer_bytes + payload_bytes - 1) / payload_bytes;
}

static bool open_file(maskvote_storage *storage, const char *name, int flags)
{
    if (storage->failure)
        return false;
    storage->file_config.buffer = storage->file_cache;
    char path[MAX_PATH_SIZE_BYTES];
    const int error = lfs_file_opencfg(&storage->file_system, &storage->file, build_path(storage, name, path), flags,
                                       &storage->file_config);
    record_result(storage, !error || error == LFS_ERR_NOENT);
    return !error;
}

static bool close_file(maskvote_storage *storage)
{
    return !record_result(storage, !lfs_file_close(&storage->file_system, &storage->file));
}

static bool read_file(maskvote_storage *storage, void *data, size_t size_bytes)
{
    return lfs_file_read(&storage->file_system, &storage->file, data, (lfs_size_t)size_bytes) ==
           (lfs_ssize_t)size_bytes;
}

/* An empty file, which a power cut leaves of a new record, gives a size above any capacity. */
static size_t get_record_size(maskvote_storage *storage)
{
    return (size_t)lfs_file_size(&storage->file_system, &storage->file) - CHECKSUM_SIZE_BYTES;
}

size_t maskvote_load_record(maskvote_storage *storage, const char *name, void *data, size_t capacity_bytes)
{
    size_t size_bytes = 0;
    if (open_file(storage, name, LFS_O_RDONLY)) {
        uint32_t checksum;
        size_bytes = get_record_size(storage);
        const bool is_intact = size_bytes <= capacity_bytes && read_file(storage, &checksum, sizeof checksum) &&
                               read_file(storage, data, size_bytes) &&
                               checksum == lfs_crc(UINT32_MAX, data, size_bytes);
        if (!close_file(storage) || !is_intact)
            size_bytes = 0;
    }
    memset((uint8_t *)data + size_bytes, 0, capacity_bytes - size_bytes);
    return size_bytes;
}

bool maskvote_has_record(maskvote_storage *storage, const char *name)
{
    return open_file(storage, name, LFS_O_RDONLY) && close_file(storage);
}

uint32_t maskvote_read_record_checksum(maskvote_storage *storage, const char *name)
{
    uint32_t checksum = UINT32_MAX;
    if (open_file(storage, name, LFS_O_RDONLY)) {
        read_file(storage, &checksum, sizeof checksum);
        close_file(storage);
    }
    return checksum;
}

static bool is_record_unchanged(maskvote_storage *storage, const char *name, maskvote_span content, uint32_t checksum)
{
    if (!open_file(storage, name, LFS_O_RDONLY))
        return false;
    uint8_t stored[64];
    bool is_equal = get_record_size(storage) == content.size_bytes && read_file(storage, stored, sizeof checksum) &&
                    !memcmp(stored, &checksum, sizeof checksum);
    for (size_t offset = 0; offset < content.size_bytes && is_equal; offset += sizeof stored) {
        const size_t size_bytes = MASKVOTE_MIN(sizeof stored, content.size_bytes - offset);
        is_equal = read_file(storage, stored, size_bytes) && !memcmp(stored, content.data + offset, size_bytes);
    }
    return close_file(storage) && is_equal;
}

/* Return a littlefs error. littlefs commits the truncation and the writes together, when the file is closed. */
static int write_file(maskvote_storage *storage, const char *name, maskvote_span content, uint32_t checksum)
{
    lfs_t *file_system = &storage->file_system;
    if (!open_file(storage, name, LFS_O_WRONLY | LFS_O_CREAT | LFS_O_TRUNC))
        return LFS_ERR_IO;
    lfs_ssize_t result = lfs_file_write(file_system, &storage->file, &checksum, sizeof checksum);
    if (result >= 0)
        result = lfs_file_write(file_system, &storage->file, content.data, (lfs_size_t)content.size_bytes);
    const int error = lfs_file_close(file_system, &storage->file);
    return result < 0 ? result : error;
}

/* A download needs no seal, since its signatures and numbers are verified when it is complete. */
void maskvote_discard_downloads(maskvote_storage *storage)
{
    for (uint32_t slot = 0; slot < MASKVOTE_MAX_GATEWAY_COUNT; slot++)
        maskvote_write_record(storage, maskvote_download_names[slot], NULL, 0);
}

maskvote_write_result maskvote_write_record(maskvote_storage *storage, const char *name, const void *data,
                                            size_t size_bytes)
{
    int error;
    if (storage->failure)
        return MASKVOTE_WRITE_FAILED;
    if (!size_bytes) {
        char path[MAX_PATH_SIZE_BYTES];
        error = lfs_remove(&storage->file_system, build_path(storage, name, path));
        if (error == LFS_ERR_NOENT && !storage->failure)
            return MASKVOTE_WRITE_UNCHANGED;
    } else {
        const uint32_t checksum = lfs_crc(UINT32_MAX, data, size_bytes);
        if (is_record_unchanged(storage, name, MASKVOTE_SPAN(data, size_bytes), checksum))
            return MASKVOTE_WRITE_UNCHANGED;
        error = write_file(storage, name, MASKVOTE_SPAN(data, size_bytes), checksum);
        if (error == LFS_ERR_NOSPC) {
            maskvote_discard_downloads(storage);
            error = write_file(storage, name, MASKVOTE_SPAN(data, size_bytes), checksum);
        }
    }
    return record_result(storage, !error) ? MASKVOTE_WRITE_FAILED : MASKVOTE_WRITE_DONE;
}
