# The mask codec

## Problem

Levels were 40% of a run's radio bytes. The first codec was an adaptive range coder with the base level as its
context, and one Python step per weight: 1.0 ms to encode and 2.5 ms to decode a delta of 3,642 weights. The leader
encodes 8 deltas between a commit and its publication.

## Is there a better context?

We expected the momentum to make a weight's next change predictable from its last. It hardly does. Level bytes
per sensor and run, as entropies with free parameters, on the 32-round schedule of that time (`builtin`, seed 1):

| Context | Bytes | Against the first codec |
|---|---|---|
| The first codec itself | 8,320 | |
| None | 8,910 | +7.1% |
| Whether the level is 0, the top, or between | 8,174 | -1.8% |
| The base level | 8,097 | -2.7% |
| Bound and layer | 8,111 | -2.5% |
| Bound and the direction since version 0 | 8,134 | -2.2% |
| Bound and the sign of the sensor's previous delta | 8,080 | -2.9% |
| Bound, and the last change's direction and age | 8,014 | -3.7% |
| An oracle: the base's unrounded position, in quarters of a level | 7,073 | -15% |

Two effects cancel: a weight that has just risen has upward momentum, but sits at the lower edge of its new level.
Neighbors do not help either: the update is orthogonalized, and changes of adjacent taps correlate by at most 0.14.
The best real model is 2% below the three-way one before it pays for its parameters. It would need a history per
sensor and an encoding per pair of past versions, so it was not built. `python -m experiments.radio.delta_contexts`
repeats this on the current defaults.

Hysteresis looked better than any context. On recorded positions, 0.1 to 0.3 levels of it saved 9% to 21% of the level
bytes. In training it lost (8 fleets): 0.15 levels cost 0.4 points for 0.3 s, and 0.3 cost 1.4 points for 0.5 s, while
four rounds fewer saved 1.0 s for 0.04 points.

## Bit planes

With so little to learn, adaptation only costs time, and 1.8% for learning 64 counts. The codec now sends one
probability per bit plane and codes 8 bits per step. Mean over that run's versions, first codec / bit planes:

| Gap in versions | Bytes | Encode, ms | Decode, ms |
|---|---|---|---|
| 1 | 368 / 365 | 1.03 / 0.21 | 2.49 / 0.28 |
| 2 | 507 / 502 | 1.20 / 0.24 | 2.89 / 0.33 |
| 8 | 885 / 866 | 1.33 / 0.35 | 2.72 / 0.48 |
| 30 | 1,276 / 1,244 | 1.54 / 0.53 | 2.99 / 0.70 |
| Snapshot | 1,340 / 1,342 | 1.32 / 0.50 | 2.74 / 0.73 |

About 1 ms of the decoder's gain is that it no longer re-encodes its result to refuse other encodings; it checks the
final interval and each plane's probability. Golomb-coded run lengths would vectorize fully, but by calculation lose
about 1% in bytes, which rank above latency.

## One-bit versions and releases

Bytes on one default run (`builtin`, seed 1; 4,642 voted of 15,074 weights). The other columns are entropies without their
parameters, except the last, which pays for a class per column:

| Versions | Codec | By base level | and layer | Two classes of columns |
|---|---|---|---|---|
| 0 to 10 | 1,390 | 1,376 | 1,363 | 1,399 |
| 5 to 6 | 679 | 671 | 667 | 699 |
| 22 to 23 | 364 | 358 | 355 | 385 |

A context per column seemed to save 70 bytes, but that was 776 contexts overfitting. Rows gain nothing either, so versions keep
the codec, on the voted layers only.

| Release, 1,885 bytes as plain bits | From version 0 | From version 20 |
|---|---|---|
| A delta from the rounded base | 1,200 | 1,063 |
| **One plane per layer and base level** | 1,131 | 1,004 |
| Its entropy | 1,110 | 983 |
| With two classes of columns, or of rows | 1,152; 1,183 | |
