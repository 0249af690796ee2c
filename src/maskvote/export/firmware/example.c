/* Scores files of raw mono 16-bit samples in the machine's byte order, and prints `score,label,uncertain`.
 *
 *     cc -std=c99 -O2 *.c -lm -o example && ./example 8000 clip.raw
 */
#include <stdio.h>
#include <stdlib.h>

#include "maskvote.h"

static maskvote_clip clip;

int main(int argument_count, char **arguments)
{
    if (argument_count < 3) {
        fputs("usage: example SAMPLE_RATE_HZ FILE...\n", stderr);
        return 2;
    }
    for (int index = 2; index < argument_count; index++) {
        FILE *file = fopen(arguments[index], "rb");
        if (!file) {
            perror(arguments[index]);
            return 2;
        }
        int16_t block[250];
        size_t sample_count;
        maskvote_begin_clip(&clip, (uint32_t)strtoul(arguments[1], NULL, 10));
        while ((sample_count = fread(block, sizeof block[0], sizeof block / sizeof block[0], file)) > 0)
            maskvote_add_pcm16(&clip, block, sample_count);
        fclose(file);

        float features[MASKVOTE_FEATURE_COUNT];
        const maskvote_status status = maskvote_finish_clip(&clip, features);
        if (status != MASKVOTE_OK) {
            fprintf(stderr, "%s: maskvote_status is %d; see maskvote.h\n", arguments[index], (int)status);
            return 2;
        }
        const maskvote_result result = maskvote_assess_clip(&clip, features, &maskvote_exported_release);
        printf("%.9g,%s,%s\n", (double)result.score, result.is_leak ? "leak" : "no_leak",
               result.causes ? "true" : "false");
    }
    return 0;
}
