#include "serial.h"

#include "processor.h"

#define UART_DATA REGISTER(0x40004000)
#define UART_STATE REGISTER(0x40004004)
#define UART_CONTROL REGISTER(0x40004008)
#define UART_INTERRUPT_CLEAR REGISTER(0x4000400C)
#define UART_DIVIDER REGISTER(0x40004010)
#define INTERRUPT_ENABLE REGISTER(0xE000E100)
#define INTERRUPT_CLEAR_PENDING REGISTER(0xE000E280)
#define RECEIVE_INTERRUPT_MASK 1u
#define MIN_DIVIDER 16

enum { UART_TRANSMIT = 1, UART_RECEIVE = 2, UART_RECEIVE_INTERRUPT = 8 };
enum { SLIP_END = 0xC0, SLIP_ESCAPE = 0xDB, SLIP_ESCAPED_END = 0xDC, SLIP_ESCAPED_ESCAPE = 0xDD };

void start_serial(void)
{
    UART_DIVIDER = MIN_DIVIDER;
    UART_CONTROL = UART_TRANSMIT | UART_RECEIVE | UART_RECEIVE_INTERRUPT;
    INTERRUPT_ENABLE = RECEIVE_INTERRUPT_MASK;
    (void)UART_DATA; /* QEMU polls its input only after a read of this register. */
}

static void write_byte(uint8_t byte)
{
    while (UART_STATE & UART_TRANSMIT)
        continue;
    UART_DATA = byte;
}

static uint8_t read_byte(void)
{
    UART_INTERRUPT_CLEAR = UART_RECEIVE;
    INTERRUPT_CLEAR_PENDING = RECEIVE_INTERRUPT_MASK;
    while (!(UART_STATE & UART_RECEIVE))
        __asm__ volatile("wfi");
    return (uint8_t)UART_DATA;
}

void append_bytes(const void *data, size_t size_bytes)
{
    for (const uint8_t *byte = data; size_bytes--; byte++) {
        if (*byte == SLIP_END || *byte == SLIP_ESCAPE) {
            write_byte(SLIP_ESCAPE);
            write_byte(*byte == SLIP_END ? SLIP_ESCAPED_END : SLIP_ESCAPED_ESCAPE);
        } else {
            write_byte(*byte);
        }
    }
}

void begin_request(bridge_command command, uint32_t first_argument, uint32_t second_argument)
{
    const uint32_t arguments[] = {first_argument, second_argument};
    set_instruction_counting(false);
    write_byte(command);
    append_bytes(arguments, sizeof arguments);
}

size_t finish_request(void *reply, size_t capacity_bytes)
{
    size_t size_bytes = 0;
    write_byte(SLIP_END);
    for (uint8_t byte; (byte = read_byte()) != SLIP_END; size_bytes++) {
        if (byte == SLIP_ESCAPE)
            byte = read_byte() == SLIP_ESCAPED_END ? SLIP_END : SLIP_ESCAPE;
        if (size_bytes < capacity_bytes)
            ((uint8_t *)reply)[size_bytes] = byte;
    }
    set_instruction_counting(true);
    return size_bytes <= capacity_bytes ? size_bytes : 0;
}
