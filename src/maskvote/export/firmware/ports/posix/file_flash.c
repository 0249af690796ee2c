#include "posix_board.h"

#include <errno.h>
#include <fcntl.h>
#include <unistd.h>

uint32_t open_flash(posix_board *board, const char *path)
{
    const off_t min_size_bytes = (off_t)maskvote_get_min_block_count(FLASH_BLOCK_SIZE_BYTES) * FLASH_BLOCK_SIZE_BYTES;
    board->flash_descriptor = open(path, O_RDWR | O_CREAT | O_DSYNC, 0600);
    if (board->flash_descriptor < 0)
        return 0;
    if (lockf(board->flash_descriptor, F_TLOCK, 0)) {
        errno = EBUSY;
        return 0;
    }
    if (lseek(board->flash_descriptor, 0, SEEK_END) == 0 && ftruncate(board->flash_descriptor, min_size_bytes))
        return 0;
    const off_t size_bytes = lseek(board->flash_descriptor, 0, SEEK_END);
    if (size_bytes < min_size_bytes || size_bytes % FLASH_BLOCK_SIZE_BYTES) { /* It must not be formatted. */
        errno = EINVAL;
        return 0;
    }
    return (uint32_t)(size_bytes / FLASH_BLOCK_SIZE_BYTES);
}

bool read_flash(void *context, uint32_t offset, void *data, size_t size_bytes)
{
    const posix_board *board = context;
    return pread(board->flash_descriptor, data, size_bytes, offset) == (ssize_t)size_bytes;
}

bool program_flash(void *context, uint32_t offset, const void *data, size_t size_bytes)
{
    const posix_board *board = context;
    return pwrite(board->flash_descriptor, data, size_bytes, offset) == (ssize_t)size_bytes;
}

bool erase_flash(void *context, uint32_t offset)
{
    uint8_t block[FLASH_BLOCK_SIZE_BYTES];
    memset(block, 0xFF, sizeof block);
    return program_flash(context, offset, block, sizeof block);
}
