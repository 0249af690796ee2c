# Features, network and mask

The experiments that this entry names changed code that has since been replaced. They run at f7e13b8 (0.1.0).

The figures here are from commit `03132be` or earlier, with 32 rounds and connections of one sign.
[curvature-and-rotation.md](curvature-and-rotation.md) repeats the main comparisons for the present design.

## Problem

The prototype ended 9 points below a pooled dense model on signals that it was not designed for. The first
version here, an MLP on 47 principal components with a mask sharpened to one bit, reached 77% on the built-in
signals, on which a pooled CNN reached 91.5%.

## Method

Tuning used `builtin`, `independent_a`, and two more families in `experiments/learning/tuning_families.py`:
`temporal` (16 kHz; modulation and impulses carry the signal) and `linear_peaks` (narrow peaks at a low
signal-to-noise ratio). Four figures in a row are in that order, and a single figure is their mean.

Figures marked *exploratory* come from a PyTorch script that is not in the repository: one seed, about 0.3 points
of noise on the mean, an earlier set of temporal features, and from the stem's experiments on, a threshold fitted
on the test clips. They also predate a change to `builtin`: its leak level was raised by 1.5 dB on average, which
moved its pooled CNN from 91.5 to 94.3% and narrowed the federated gap from 3 points to 2. `builtin` is thus
calibrated to the task, and is not evidence that the defaults generalize.

The other figures are from `python -m experiments.learning.sweep VARIANT`: production code, a plain mean, no
attackers, seeds 0 and 1.

## Features (exploratory, pooled MLP)

| Features, each added alone | builtin | independent_a | temporal | linear_peaks |
|---|---|---|---|---|
| 128 band levels | 89.1 | 87.9 | 79.5 | 78.2 |
| + mean over minimum of long frames | 89.1 | 94.9 | 82.3 | 77.5 |
| + deviation of long frames | 88.9 | 94.5 | 82.0 | 78.6 |
| + deviation of short frames | 88.8 | 93.8 | 85.7 | 78.5 |
| + change between short frames | 89.1 | 88.3 | 83.9 | 78.5 |
| + spectral flatness | 89.0 | 88.4 | 79.1 | 78.2 |

Temporal statistics are worth up to 7 points, and each time scale has a family that needs it. Flatness was dropped.
The minimum depends on the clip's length, so the harmonic mean replaced it.

## Architecture (exploratory)

| Pooled, dense | builtin | independent_a | temporal | linear_peaks |
|---|---|---|---|---|
| MLP 256-128 on 48 components | 89.1 | 94.7 | 85.9 | 78.8 |
| MLP of about 2,400 weights | 85.4 | 92.9 | 85.1 | 75.8 |
| CNN, 24 to 48 channels | 91.8 | 96.1 | 90.5 | 82.0 |
| CNN of 3,026 weights with fixed signs | 90.2 | 95.8 | 89.9 | 80.5 |

A leak's frequency varies by district, so sharing weights along frequency is worth about 4 points at our size.
Four narrow layers beat two or three wider ones by 0.6 to 2 points. A stride of 2 bands followed by a pair maximum
gained about 0.5 over a stride of 4. Subtracting 0.4 from each ReLU gained 1.1.

No gain: skip connections, normalization layers, other activations, mean or log-sum-exp pooling, dilation, scaling
bands by their noise, more position codes, and weights that may change sign (+0.3 unrounded, −0.3 at 8 levels).

## Bits per weight

| Mask | Variant | Accuracy | Estimated radio s |
|---|---|---|---|
| 1 bit, sharpened from 16 levels | `variant='one_bit_mask';learning_rate=0.13` | 84.5 | 10.4 |
| 2 bits | `model.LEVEL_COUNT=4` | 86.7 | 6.8 |
| **3 bits** | | **87.2** | **8.3** |
| 4 bits | `model.LEVEL_COUNT=16` | 87.3 | 10.5 |

The original design has one bit. It loses 2.7 points, which is nearly the whole allowance of 3, and its download
is larger, because the fractional levels must be sent anyway. Attempts to save it, all exploratory:

| Attempt | Against unrounded levels |
|---|---|
| Sharpening | −2.6 |
| Twice the weights (6,674), 17 s of radio | −1.4 against the small network |
| Four times the weights (11,170), 23 s | −1.8 against the small network |
| Binary from the start, each rounding error compensated by later weights | −6.2 |
| Fixing weights gradually while the others compensate | −3.9 to −4.7 |

## Choice

Three connections per weight. It is still a binary mask over a frozen seeded network, with one-bit votes, but it
is fair to call it a 3-bit network with fixed signs, and the documentation says so. Two bits are the choice if
radio time matters more than half a point.

## What is still missing

On `linear_peaks` the federated mask (75.7) is about 6 points below the pooled CNN, and on `temporal` (86.9) about
3.5. Both miss the 3-point target. The network is not the limit, as the pooled rows show; the number of steps is
([votes-and-schedule.md](votes-and-schedule.md)).
