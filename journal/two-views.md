# Two views of a clip

Problem: a level was the log of a band's mean power, and intermittency contains its harmonic mean. One loud sample
dominates the first, and one silent frame the second. A 40 ms gap, a gain ramp, leading zeros or a click took the
balanced accuracy from 93 to between 52 and 69, without a warning. No test had such a clip, because every signal family
made ideal recordings.

## Which filters

A prototype on whole clips, with one seed of four families and the 3-bit mask. The middle columns are the recall with an
added sound:

| Features | Accuracy | Transient sounds | Steady sounds | Worst artifact |
|---|---|---|---|---|
| Mean power | 93.2 | 77 | 82 | 52 |
| Only the transient limiter | 93.2 | 84 | 83 | |
| Only the tone limiter | 93.3 | 82 | 91 | |
| Only frames weighted by inverse power | 93.2 | 87 | 82 | |
| Only a geometric mean | 93.1 | 83 | 81 | |
| Both limiters, the weights, and dropouts cut out | 93.1 | 89 | 91 | 92 |

The last row alone fails: a whistling leak is a tone, and its recall fell from 98 to 12. Scoring both versions with one
mask and taking the maximum restored 95. Two masks were worse under poisoning (72 and 81 against 82 and 85 recall).

## From the prototype to a specification

C must compute the same in bounded RAM, and ONNX without data-dependent Python.

| Choice | Rejected | Why |
|---|---|---|
| Blocks of 1.024 s, features averaged | Quantiles of the whole clip; a last block that overlaps the previous one | One buffer, filtered in place: 48 kB at 8 kHz. An overlap needs a second buffer of 33 kB |
| A block weighs its length times its background's amplitude | Equal weights | A block that is mostly muted has silence as its median, so it cannot find its own dropout |
| Runs of equal samples are dropped first | Treating zeros as dropouts | Padding then changes no feature at all, whatever its length |
| The full view limits clicks above 5 times the 85th percentile | Leaving clicks to the steady view | Under a maximum, one view is enough for a false alarm. The cost is that sparse knocks shrink in both views |
| Ramps are levelled above -10 dB | Cutting only | A fade of 0.5 s would otherwise leave a long ramp |
| Limiters have a continuous curve | Replacing a peak above a threshold | A step lets float32 and float64 decide differently. Only the cut of a dropout remains a step |
| Triangular cells every 4 bins; a median every 8 bins | Sliding filters | A quarter and an eighth of the sorting |
| Long frames are spread over the block | A fixed hop | A cut left up to 56 ms in no frame. The loss to 0.2 s of zeros over a 1 s `builtin` clip fell from 1.5 to 1.1 |

What an artifact still costs is the audio that it destroyed. On 4,000 `builtin` clips, a ramp from -60 dB over 0.1 s
costs 0.5 points, and deleting its first 0.09 s from the clean clip costs 0.3.

The constants sit on a plateau. One change at a time, with the 3-bit network trained on 7,000 pooled clips of each of
five families (seed 1, no augmentation):

| Change | Clean accuracy | Mean loss to an added sound |
|---|---|---|
| Specification 1 | 92.9 | 10.1 |
| Specification 2 | 93.5 | 7.2 |
| Taper of a quarter of the block | 93.4 | 7.0 |
| Tone median of 40 bins | 93.6 | 7.1 |
| Transient ratio 4 | 93.0 | 6.9 |
| Transient ratio 8 on the 15th percentile | 93.5 | 7.0 |
| Quiet window of 3 bands | 93.4 | 7.2 |

## Combining the views

Four final releases, trained through the maximum (`field` 901 and 902, `builtin` and `independent_c` 901), each
combination with its own threshold (`experiments/recordings/view_combinations.py`). The last two columns are `field`'s:

| Score | Accuracy | Added sound: recall | False alarms | Ordinary sounds: false alarms | Whistling leaks |
|---|---|---|---|---|---|
| Full view | 90.3 | 74.2 | 21.0 | 15.5 | 83.7 |
| Steady view | 91.9 | 89.9 | 17.0 | 17.9 | 82.4 |
| **Maximum** | 92.4 | 89.6 | 22.6 | 17.7 | 93.4 |
| Log of the summed odds | 92.5 | 88.5 | 20.7 | 15.8 | 92.1 |
| Steady plus half of the full view's excess | 92.5 | 89.9 | 19.2 | 16.4 | 90.8 |
| Mean | 92.4 | 85.6 | 17.3 | 12.6 | 87.0 |
| Minimum | 90.8 | 77.4 | 13.6 | 11.5 | 73.7 |

The choice was made earlier, on `field` seed 2: half of the excess cut the false alarms from 32 to 24, but whistling
recall from 97 to 90. Changes to training and distillation then reached 18 under the maximum. Half of the excess remains
a real trade of whistling leaks for fewer false alarms; it was not tested under poisoning.

## What is missed

The target of 89 with an added sound holds on the first four families (89.5) and not on all six (86.9). Band noise leaves
56 on `field` and 52 on `hydrophone`, and a tone 64 on `field`, whose leaks are resonances and whistles. Five filter
settings (above), seven combinations and the distillation's added sounds did not close the gap; the best combination gains 3
points and loses 11 of whistling recall. Surging leaks lose 2 points
of recall against specification 1 on average, and more than 6 on one of two seeds.

### The roofline

We had assumed that one clip cannot separate such a noise from a resonant leak. That was wrong. A dense CNN on all pooled
clips, by the added sounds in its training set (`experiments/recordings/added_sound_roofline.py`, seed 1):

| Trained with | Any added sound, six families | Band noise: `field`, `hydrophone` | Resonant recall on `field` |
|---|---|---|---|
| None, like the fleet | 83.6 | 55, 52 | 94.9 |
| Knocks, beeps, sirens, bursts and hum | 89.3 | 57, 52 | 93.7 |
| Those, tones and band noise | 91.8 | 88, 90 | 90.3 |

The release beats the CNN that has the same clips by 3 points; 89 takes training on five of the seven test sounds. The
features can separate band noise, but only labelled examples say on which side it lies. The fleet learns from them too:
with band noise in half of the clips of a quarter of the sensors, the release rose from 61 to 85 on `field` and from 53 to
81 on `hydrophone`. That cost 0.2 and 0.7 points of clean accuracy, and at most 3.5 of one kind's recall.

Without examples, we tried to mark these false alarms as [uncertain](uncertain-clips.md), with limits from the trusted
leaks that mark 0.8% of ordinary clips. Percent of `field`'s clips with band noise that are right or uncertain:

| The release's limits | Distance from leaks | Neighbors | Mahalanobis, 24 cosines | Curvature | Slope over 6 bands |
|---|---|---|---|---|---|
| 63 | 65 | 72 | 75 | 77 | 82 |

The last one fell to 68 with a margin that the cloud can set, and then marked up to 4% of ordinary clips when few districts
are trusted. It was not kept. None moved the tone from 75. A sensor's history cannot help, since a leak is a new sound too.

## Speed

Two views need 14 FFT passes over the samples where one needed 4, and take 0.85 ms instead of 0.29 ms per second of
audio at 8 kHz. `predict` is no slower all the same, because it had analyzed one clip per call, and now batches blocks
across clips and scores in its workers. Three alternating runs on 100,000 clips and 32 idle cores:

| | Command | API | CPU of the command | 10,000 clips on 2 cores | One clip |
|---|---|---|---|---|---|
| Before | 6.2 to 7.2 s | 7.0 to 7.3 s | 124 s | 5.1 to 5.2 s | 0.54 to 0.66 s |
| After | 6.1 to 6.4 s | 7.2 to 7.4 s | 141 to 144 s | 4.9 to 5.4 s | 0.70 to 0.86 s |

A reported gap between the command and the API (29 s against 13 s, on shared cores) did not appear on idle ones. One
real loss did: glibc returned each batch's arrays to the kernel, and the page faults raised the CPU time for 5,000 clips
from 6.3 to 9.5 s. Batches of 2^17 samples were fastest (2^15: 27% slower, 2^18: 36%). A native module was not built:
FFTs are a third of the time, and installing must not need a compiler.

Batches of 128 clips left fewer than 512 clips on one core, however long they were. A batch now also ends at 4 MiB of files.
In three alternating runs on 32 cores (`benchmarks/recordings/api_speed.py`), 200 clips of a minute fell from 8.1-8.7 s to
1.4 s, and ten of ten minutes at 48 kHz from 29-30 s to 4.2-5.4 s. 100,000 short clips stayed at 5.0-5.8 s. One long clip still uses one core.

On a microcontroller the cost is real: 48 million instructions per second of audio instead of 10, and at 48 kHz 262 kB
of RAM instead of 62. The block is 197 kB of that, and the tone limiter transforms it whole. Shorter blocks or decimation
would change every stored model's scores, so they need a new specification. The other buffers already share their memory.

## Results against specification 1

Releases of 1,000 sensors without attackers, on six [signal families](../docs/reference/simulation.md#signal-families), in percent. The figures are means, with the worst
run in parentheses. Specification 1 (`--feature-versions 1 --seeds 901 902`) is one unfiltered view.

    python -m benchmarks.recordings.robustness --seeds 1801

| | Specification 1 | Two views |
|---|---|---|
| Balanced accuracy | 92.8 (90.6) | 93.5 (91.4) |
| Accuracy lost to the worst of 11 recorder artifacts | 34.2 (41.4) | 0.7 (1.6) |
| Accuracy with one of 7 added sounds, about as loud as the clip | 84.4 (76.6) | 86.9 (79.2) |
| False alarms on ordinary sounds that no trusted clip has | 18.2 (29.8) | 11.5 (13.6) |
| Recall of the hardest of 10 kinds of leak (surging) | 88.5 (87.4) | 84.6 |
| Ordinary clips marked [uncertain](../docs/reference/recordings.md#output-of-predict) | 1.6 (5.0) | 0.6 (1.9) |

Unfamiliar band noise passes for a leak: accuracy is 58 on `field` and 50 on `hydrophone`. With an unfamiliar tone, it is 63 on `field`.
[Training on labelled examples](two-views.md#the-roofline) raised the first two to 85 and 81 on another seed.
