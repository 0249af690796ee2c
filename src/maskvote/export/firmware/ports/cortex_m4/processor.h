/* Start-up code and measurements for QEMU's mps2-an386. */
#ifndef PROCESSOR_H
#define PROCESSOR_H

#include <stdbool.h>
#include <stdint.h>

#define REGISTER(address) (*(volatile uint32_t *)(address))

void handle_reset(void);

/* The count needs QEMU's -icount shift=0, and is taken modulo 2^32. */
void set_instruction_counting(bool is_enabled);
uint32_t get_instruction_count(void);

/* Return the most bytes of stack that have been in use. */
uint32_t measure_stack_bytes(void);

#endif
