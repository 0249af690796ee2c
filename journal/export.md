# Exporting the model

Problem: a waveform must get the same score in Python, in ONNX and on a microcontroller with 64 kB of RAM and
256 kB of flash, although the features and the network were still changing. Current figures are in
docs/reference/export.md.

## One definition of each constant

The C algorithms are fixed source files. Every constant and table (band edges, patch layout, frame lengths,
layer shapes) is generated from the Python modules, so retuning needs no change in C. A structural change does:
replacing the perceptron by the convolutional network meant rewriting the network in both exports.

| Cortex-M4F, 48 kHz | Flash | RAM | Instructions per 1 s clip |
|---|---|---|---|
| Perceptron with a dense 128 x 47 input projection | 33.3 kB | 38.6 kB | 21 million |
| Convolutional network, two frame lengths | 19.5 kB | 43.0 kB | 44 million |
| With extrapolation of missing bands | 19.6 kB | 43.8 kB | 44 million |

The instruction count first came from SysTick, whose 24 bits wrapped on the Cortex-M0+ at 48 kHz: it reported
135 million, less than at 8 kHz, for a true 806 million. The probe now reads a 32-bit timer.

## C: streaming

One second at 48 kHz is 96 kB of 16-bit samples, so the clip cannot be buffered; this restricts the features to
one-pass statistics. The band matrix would be 1 MB at that rate, so overlaps are computed from the edges. Storing
the weights as floats would take 14.6 kB and tie the firmware to one version; generating them costs a SplitMix64
call per multiplication and lets a downloaded mask run as it is.

Comparing the two implementations on a 300 s clip found a bug in the Python one, not in the C: float32 sums over
frames gave a constant band a standard deviation of 0.00125. Python now accumulates in float64, and C uses
running means.

## ONNX: the sample rate is an input

A graph for one rate would need a file per rate, and would silently misread a clip of another. The graph
therefore computes its frame length, window and band matrices from `sample_rate_hz`. The first version used
`STFT`; that operator cannot subtract each frame's mean, so frames are now gathered and passed to `DFT`.

## Clips with a lower sample rate than the model

Bands above the Nyquist frequency have the floor level, far outside anything seen in training. A model trained on
200 sensors of family A at 8 kHz (seed 1), scoring 1,000 resampled test clips:

| Sample rate | Floor levels | Extrapolated |
|---|---|---|
| 8 kHz | 91.2% | 91.2% |
| 6 kHz | 52.2% | 88.8% |
| 4 kHz | 43.4% | 87.8% |
| 2 kHz | 52.1% | 87.3% |

A warning alone would leave useless scores, and refusing such clips would reject mixed fleets. The missing levels
now continue the clip's deviation from the mean spectrum, inside the feature scaling, so that training and both
exports share it. The gain depends on leaks being audible below the new Nyquist frequency. docs/reference/recordings.md
reports another seed.

Not solved: resampling by a ratio that is not a power of two changes 4 to 8% of the labels, because the frame
duration changes (128 ms at 8 kHz, 85 ms at 48 kHz). Frames of a fixed 128 ms would need an 8,192-point FFT at
48 kHz, which does not fit in 64 kB of RAM. A shorter fixed duration was not tried.

## Protocol vectors

They are recorded from the production client and server, with fixed bytes in place of randomness. A test
decrypts them by RFC 8613 with a CBOR library and raw AES-CCM, without the project's OSCORE code.

## Frames of equal duration

Frames were first the largest power of two within 128 ms, for a plain radix-2 FFT in C. That is 128 ms at 8 kHz but 85 ms at
48 kHz, and the temporal features depend on it: the same clips resampled to 6, 11.025, 44.1 and 48 kHz kept only 93.4, 96.1,
96.1 and 94.7% of their labels. With exactly 128 ms they kept 98.1, 98.8, 99.0 and 99.9%. Zero-padding to a power of two would
need over 64 kB of RAM at 48 kHz, so the length is rounded to 4 significant bits and the C code has one more FFT stage of odd
radix. At 48 kHz that costs 18 kB of RAM and 38% more instructions; 4, 8 and 16 kHz are unchanged.

## Two views and the vote

The block filters need an FFT of a whole second in place, so the C transform leaves its bins in bit-reversed order and
computes their positions, and takes each root as a product of two small tables. A table for the block would add 7 kB.
The network's activations reuse the sample buffer, which saves 14 kB of stack. ONNX loops over clips and blocks, because
cuts give each its own length.

Firmware written from the prose description of the vote inverted a singular matrix. The export now contains the
whitening matrices, as triangles in flash, and the whole computation.

| Weights for the vote | RAM | Verdict |
|---|---|---|
| float32 in RAM | 60 kB more | Over the 64 kB goal |
| int8 in RAM | 15 kB more | Inference could not share the code within 48 kB |
| Two columns at a time from the levels and a table of signs | 1.6 kB | Chosen, and shared with inference |

The first two rows are calculated. A vote on 32 clips took 71 million instructions with one view per clip, and 130 million
once it trained on each clip's higher view. Multiplying two positions by two columns at once gave 105 million, against a
goal of 90. Keeping both views' activations would save a repeated forward pass, for 14 kB.

Clusters from 0.1.0 have no fixed whitening; their export fixes it at the exported
mask.

## Cortex-M figures of other settings

| Task | Flash | RAM | Million instructions |
|---|---|---|---|
| Cortex-M4F: score 1 s at 8 kHz | 40 kB | 48 kB | 48 |
| at 48 kHz | 42 kB | 262 kB | 425 |
| at 48 kHz, feature specification 1 | 39 kB | 59 kB | 87 |
| Cortex-M0+: score 1 s at 8 kHz | 46 kB | 48 kB | 789 |
| Cortex-M4F: vote on 32 clips, whose features are in flash | 120 kB | 61 kB | 105 |
| with every layer voted | 224 kB | 104 kB | 128 |
| with 3 mask bits per weight | 101 kB | 34 kB | 37 |

A cluster from 0.1.0 whitens each version anew; its C vote does so too, in 55 kB of RAM and 305 million instructions.

## A fleet of C sensors

With 10% loss, two killed gateways and a killed leader, 200 POSIX sensors reach 92.17% balanced accuracy, and Python sensors 92.05%
(`benchmarks/firmware_fleet.py DIRECTORY --seed 3021 --rounds 20 --round-period-s 20`, one run). With seed 3031 and later changes to learning, they reach 91.14 and 90.91%.
