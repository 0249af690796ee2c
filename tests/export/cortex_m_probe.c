/* Bare-metal program for QEMU's Cortex-M4 board (mps2-an386): scores one second of generated noise, or
 * with VOTE_CLIP_COUNT votes on the clips of vote_inputs.h. It prints the result, the stack's high-water mark in
 * bytes and the elapsed timer ticks. */
#include <string.h>

#include "maskvote_vote.h"

#define REGISTER(address) (*(volatile uint32_t *)(address))
#define STACK_TOP 0x20100000u
#define STACK_BOTTOM (STACK_TOP - 0x4000u)
#define STACK_PATTERN 0xA5A5A5A5u
#define TIMER_CONTROL 0x40000000u /* the board's 32-bit timer, which counts down */
#define TIMER_VALUE 0x40000004u
#define TIMER_RELOAD 0x40000008u

static void call_semihosting(uint32_t operation, uint32_t argument)
{
    __asm__ volatile("mov r0, %0; mov r1, %1; bkpt 0xAB" : : "r"(operation), "r"(argument) : "r0", "r1", "memory");
}

static void print_hexadecimal(uint32_t value)
{
    char text[10] = "00000000\n";
    for (int index = 7; index >= 0; index--, value >>= 4)
        text[index] = "0123456789abcdef"[value & 15];
    call_semihosting(0x04, (uint32_t)text);
}

#ifdef VOTE_CLIP_COUNT
#include "vote_inputs.h"

__attribute__((noinline)) static void print_result(void)
{
    static maskvote_vote vote;
    static uint8_t levels[MASKVOTE_WEIGHT_COUNT]; /* a version arrives by radio, so it is in RAM */
    uint8_t payload[MASKVOTE_VOTE_SIZE_BYTES];
    memcpy(levels, version_levels, sizeof levels);
    maskvote_begin_vote(&vote, levels, 0);
    for (int index = 0; index < VOTE_CLIP_COUNT; index++)
        maskvote_add_vote_clip(&vote, clip_features + index * MASKVOTE_FEATURE_COUNT, false);
    if (maskvote_finish_vote(&vote, shared_clips, sizeof shared_clips, 0) != MASKVOTE_OK)
        return;
    maskvote_encode_vote(vote.values, 1, 0, payload);
    for (int index = 0; index < MASKVOTE_VOTE_SIZE_BYTES; index++)
        print_hexadecimal(payload[index]);
}
#else
__attribute__((noinline)) static void print_result(void)
{
    static maskvote_clip clip;
    float features[MASKVOTE_FEATURE_COUNT];
    maskvote_begin_clip(&clip, MASKVOTE_MAX_SAMPLE_RATE_HZ);
    for (uint32_t index = 0; index < MASKVOTE_MAX_SAMPLE_RATE_HZ; index++) {
        const int16_t sample = (int16_t)((int)(maskvote_generate_word(1, index) >> 54) - 512);
        maskvote_add_pcm16(&clip, &sample, 1);
    }
    if (maskvote_finish_clip(&clip, features) == MASKVOTE_OK) {
        const float score = maskvote_assess_clip(&clip, features, &maskvote_exported_release).score;
        uint32_t bits;
        memcpy(&bits, &score, sizeof bits);
        print_hexadecimal(bits);
    }
}
#endif

void handle_reset(void)
{
    uint32_t address;
    REGISTER(0xE000ED88) |= 0xFu << 20; /* enable the FPU */
    for (address = STACK_BOTTOM; address < STACK_TOP - 128; address += 4)
        REGISTER(address) = STACK_PATTERN;
    REGISTER(TIMER_RELOAD) = UINT32_MAX;
    REGISTER(TIMER_VALUE) = UINT32_MAX;
    REGISTER(TIMER_CONTROL) = 1;
    print_result();
    const uint32_t tick_count = UINT32_MAX - REGISTER(TIMER_VALUE);
    for (address = STACK_BOTTOM; REGISTER(address) == STACK_PATTERN;)
        address += 4;
    print_hexadecimal(STACK_TOP - address);
    print_hexadecimal(tick_count);
    call_semihosting(0x18, 0x20026); /* exit */
}

__attribute__((section(".vectors"), used)) const struct {
    uint32_t stack_top;
    void (*reset_handler)(void);
} vectors = {STACK_TOP, handle_reset};
