/* Named records with checksums, on littlefs. After a power cut, a record has its old or its new content. */
#ifndef MASKVOTE_STORAGE_H
#define MASKVOTE_STORAGE_H

#include "bytes.h"
#include "lfs.h"
#include "maskvote.h"
#include "maskvote_board.h"

/* A record of up to this size less 4 bytes shares a block with others. A larger one takes whole blocks, and each
 * save erases as many. */
#define MASKVOTE_CACHE_SIZE_BYTES 256
#define MASKVOTE_OWNER_RECORD "owner" /* the first one that is saved */
/* littlefs cannot relocate its root directory, so the records are in others where possible. Those share equally the
 * groups of names that start with a to c, d to i, j to q, and r to z. */
#define MASKVOTE_RECORD_GROUP_COUNT 4
#define MASKVOTE_MAX_NAME_LENGTH 15 /* Names of one character are reserved for seals. */

typedef enum { MASKVOTE_WRITE_FAILED, MASKVOTE_WRITE_UNCHANGED, MASKVOTE_WRITE_DONE } maskvote_write_result;

typedef struct {
    const maskvote_board *board;
    /* MASKVOTE_OK until the device or littlefs has failed. Every later call then fails, and the caller must send nothing. */
    maskvote_status failure;
    bool is_new;             /* The region had no file system at this start. */
    bool has_failed_write;   /* The board has failed to program or erase a block since this start. */
    uint8_t directory_count; /* 0 if the records are in the root directory */
    uint32_t seal_marker, seal_number;
    lfs_t file_system;
    lfs_file_t file;
    struct lfs_config config;
    struct lfs_file_config file_config;
    uint8_t read_cache[MASKVOTE_CACHE_SIZE_BYTES], program_cache[MASKVOTE_CACHE_SIZE_BYTES];
    uint8_t file_cache[MASKVOTE_CACHE_SIZE_BYTES], lookahead[16];
} maskvote_storage;

/* The gateways' unfinished downloads. They use free blocks, and are deleted when any record needs those. */
extern const char *const maskvote_download_names[MASKVOTE_MAX_GATEWAY_COUNT];

/* littlefs moves its metadata at intervals. With records in the root directory, that takes two more blocks, and needs
 * `levels_wear`. `new_directory_count` is 0, 1, 2 or 4, and applies only to a flash without an owner. */
maskvote_status maskvote_mount_storage(maskvote_storage *storage, const maskvote_board *board, bool levels_wear,
                                       uint8_t new_directory_count);

static inline int64_t maskvote_read_counter_ms(const maskvote_storage *storage)
{
    return (int64_t)storage->board->read_counter_ms(storage->board->context);
}

uint32_t maskvote_count_record_blocks(uint32_t block_size_bytes, size_t size_bytes);

/* Return the record's size, or 0 if it is absent, damaged or above `capacity_bytes`. Unused bytes become 0. */
size_t maskvote_load_record(maskvote_storage *storage, const char *name, void *data, size_t capacity_bytes);

/* Return whether the record exists, intact or damaged. */
bool maskvote_has_record(maskvote_storage *storage, const char *name);

/* Return the checksum that is stored with the record, or that of no bytes if there is none. */
uint32_t maskvote_read_record_checksum(maskvote_storage *storage, const char *name);
uint32_t maskvote_get_directory_index(const maskvote_storage *storage, const char *name);

/* Unchanged content is not written again, and size 0 deletes the record. */
maskvote_write_result maskvote_write_record(maskvote_storage *storage, const char *name, const void *data,
                                            size_t size_bytes);

void maskvote_discard_downloads(maskvote_storage *storage);

/* seals.c. Write and seal the record, and return true once both are durable. */
bool maskvote_save_record(maskvote_storage *storage, const char *name, const void *data, size_t size_bytes);

/* Call after the mount. Delete each record that has an earlier content than its last maskvote_save_record gave it.
 * `marker` identifies this sensor's seals. A gateway must not know it, since its downloads are on the flash too. */
void maskvote_discard_stale_records(maskvote_storage *storage, uint32_t marker);

#endif
