/* SLIP frames (RFC 1055) on UART 0. bridge.py answers each request with one frame. */
#ifndef SERIAL_H
#define SERIAL_H

#include <stddef.h>
#include <stdint.h>

/* The first byte of a request. bridge.py describes each. */
typedef enum {
    COMMAND_SEND,
    COMMAND_RECEIVE,
    COMMAND_READ_COUNTER,
    COMMAND_READ_RANDOM,
    COMMAND_READ_AUDIO,
    COMMAND_RECORD_EVENT,
    COMMAND_SLEEP,
    COMMAND_RECEIVE_BROADCAST,
    COMMAND_DETECT_CARRIER,
    COMMAND_SUSPEND_RECEIVER
} bridge_command;

void start_serial(void);

/* A request is the command, two little-endian 32-bit arguments, and any further bytes. */
void begin_request(bridge_command command, uint32_t first_argument, uint32_t second_argument);
void append_bytes(const void *data, size_t size_bytes);
/* Wait for the reply, and return its size, or 0 if it exceeds `capacity_bytes`. */
size_t finish_request(void *reply, size_t capacity_bytes);

#endif
