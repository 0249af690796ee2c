# Uncertain clips

Problem: the detector labelled anything. Speech and music were leaks, and so were upsampled clips and floats on the
scale of 16-bit integers. At most 2% of ordinary clips may be marked, although the fleet hears hum, pumps and sirens that
no trusted clip has. Whatever describes the trusted clips crosses the radio with each release.

## Distance from the trusted clips

| Option | Result |
|---|---|
| Mahalanobis distance of all features | In a prototype it found nearly all strange sounds on `builtin` and few on `independent_c`. Its matrix is larger than the release |
| Distance in the network's hidden layer | Not built: poisoned votes would shape it |
| Diagonal distance of 23 cosine coefficients of the steady view | Chosen: 47 bytes. Cosines nearly decorrelate smooth spectra, and the steady view hides ordinary street sounds |

Two coefficients have limits of their own, the mean level and the highest band, so that `predict` can name the cause.
Saturation and missing audio come from the samples and need no fit. A model without these bytes fits them on its 32
calibration clips, so stored models get the check too.

The margin is a factor on the trusted clips' 99th percentile. Percent marked `unfamiliar`, on seed 1. The real sounds are
from Debian's sonic-pi-samples (music), asterisk-core-sounds-en-wav (speech) and sound-theme-freedesktop (signals):

| Family | Ordinary, margin 1.5 | 1.25 | Music, 1.5 | 1.25 | Speech, 1.5 | Signals, 1.5 |
|---|---|---|---|---|---|---|
| `builtin` | 0.0 | 0.1 | 91 | 98 | 97 | 97 |
| `independent_a` | 0.1 | 0.3 | 76 | 84 | 96 | 91 |
| `independent_b` | 0.1 | 0.2 | 74 | 89 | 96 | 91 |
| `independent_c` | 0.3 | 0.8 | 51 | 57 | 96 | 60 |
| `field` | 1.4 | 2.4 | 73 | 87 | 96 | 91 |

`field` decides for 1.5. With all causes, the `builtin` model marks 98 to 100% of each group. A family with varied clips
tolerates more: the level limits are ±12 dB on `builtin` and ±28 dB on `independent_c`.

## A sensor's own history

Steady band noise passes both views, and the distance above marks only 1 to 9% of the leaks that it covers: across the
fleet such a peak is ordinary. At one sensor it is new. Each sensor keeps a running mean and mean absolute deviation of
its coarse bands. Leak clips are neither marked nor learned. Forty sensors of each family with 60 clips, in percent:

| Limit: deviations + rise | Ordinary clips uncertain for any cause: first four families; `field` | Masked leaks uncertain: the same |
|---|---|---|
| 3 + 4.3 dB | 0.6 to 3.2; 3.4 | 75 to 86; 100 |
| 4 + 2.2 dB | 0.9 to 2.7; 3.6 | 70 to 88; 100 |
| 4 + 4.3 dB | 0.1 to 1.3; 2.5 | 59 to 70; 100 |
| **4 + 6.1 dB** | 0.0 to 0.8; 1.8 | 50 to 62; 99 |
| 5 + 4.3 dB | 0.0 to 0.7; 1.8 | 41 to 60; 99 |

The chosen row is the most sensitive one within 2%. An attacker who raises the sound over hundreds of clips is not marked.
