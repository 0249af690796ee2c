#include "processor.h"

#include <string.h>

#define TIMER_CONTROL REGISTER(0x40000000)
#define TIMER_VALUE REGISTER(0x40000004)
#define TIMER_RELOAD REGISTER(0x40000008)
#define INSTRUCTIONS_PER_TICK 40 /* An instruction takes 1 ns, and the timer runs at 25 MHz. */
#define RESET_CONTROL REGISTER(0xE000ED0C)
#define RESET_REQUEST 0x05FA0004u
#define COPROCESSOR_ACCESS REGISTER(0xE000ED88)
#define FPU_FULL_ACCESS (0xFu << 20)
#define STACK_PATTERN 0xA5A5A5A5u

extern uint32_t data_initializers[], data_start[], data_end[], bss_end[], stack_top[];
int main(void);

void set_instruction_counting(bool is_enabled)
{
    TIMER_CONTROL = is_enabled;
}

uint32_t get_instruction_count(void)
{
    return (UINT32_MAX - TIMER_VALUE) * INSTRUCTIONS_PER_TICK;
}

uint32_t measure_stack_bytes(void)
{
    const volatile uint32_t *word = bss_end;
    while (*word == STACK_PATTERN)
        word++;
    return (uintptr_t)stack_top - (uintptr_t)word;
}

static void request_reset(void)
{
    for (;;)
        RESET_CONTROL = RESET_REQUEST;
}

void handle_reset(void)
{
    uint32_t *stack_pointer;
    COPROCESSOR_ACCESS |= FPU_FULL_ACCESS;
    __asm__ volatile("dsb; isb; cpsid i; mov %0, sp" : "=r"(stack_pointer)); /* An interrupt only ends a WFI. */
    memcpy(data_start, data_initializers, (uintptr_t)data_end - (uintptr_t)data_start);
    memset(data_end, 0, (uintptr_t)bss_end - (uintptr_t)data_end);
    for (volatile uint32_t *word = bss_end; word < stack_pointer; word++)
        *word = STACK_PATTERN;
    TIMER_RELOAD = UINT32_MAX;
    set_instruction_counting(true);
    main();
    request_reset();
}

__attribute__((section(".vectors"), used)) static const struct {
    uint32_t *stack_top;
    void (*handlers[3])(void); /* reset, non-maskable interrupt, hard fault */
} vectors = {stack_top, {handle_reset, request_reset, request_reset}};
