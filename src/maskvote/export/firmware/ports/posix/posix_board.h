/* A board with UDP sockets as its radio, a file as its flash, and files as its microphone. */
#ifndef POSIX_BOARD_H
#define POSIX_BOARD_H

#include <stdio.h>

#include "maskvote_sensor.h"

#define FLASH_BLOCK_SIZE_BYTES 4096

typedef struct {
    int descriptor, family;
    unsigned address_index;
    bool is_answered;
} gateway_socket;

/* An absent descriptor is -1. */
typedef struct {
    gateway_socket sockets[MASKVOTE_MAX_GATEWAY_COUNT];
    int broadcast_descriptor, flash_descriptor;
    FILE *audio_file;
} posix_board;

/* udp_radio.c */
void send_datagram(void *context, const maskvote_gateway *gateway, const uint8_t *data, size_t size_bytes);
size_t receive_datagram(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                        uint32_t timeout_ms);
size_t receive_broadcast(void *context, const maskvote_gateway *gateway, uint8_t *data, size_t capacity_bytes,
                         uint32_t timeout_ms);
void close_broadcast_socket(posix_board *board);

/* file_flash.c. Return the file's block count, or 0 with errno set. Only one process can have it open. */
uint32_t open_flash(posix_board *board, const char *path);
bool read_flash(void *context, uint32_t offset, void *data, size_t size_bytes);
bool program_flash(void *context, uint32_t offset, const void *data, size_t size_bytes);
bool erase_flash(void *context, uint32_t offset);

#endif
