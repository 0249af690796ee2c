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

## Textures, against backdoors

Problem: ten bands of noise hid a third of a poisoned model's leaks on `builtin`, and 84% on `field`. The distance above
marked at most 3 points of them, because 23 smooth coefficients cannot see a comb. Votes do not reach the novelty, so it
can carry what the distillation misses.

We saved 50 poisoned releases (five families, seed 1) and compared scores on them. Each is fitted on the trusted no-leak
clips and judges only clips labelled `no_leak`. Its limit marks 1% of the fleet's no-leak clips. Percent of triggered leaks
that are labelled `leak` or marked, in the worst family (`experiments/recordings/novelty_designs.py`):

| Score | Ten bands | 9 dB lower | One band | Pulses at 37 Hz | Cost per release |
|---|---|---|---|---|---|
| None | 16 | 50 | 67 | 53 | |
| The distance above, of both classes | 18 | 52 | 69 | 58 | |
| The same, of no-leak clips | 22 | 52 | 80 | 77 | 46 bytes |
| Diagonal distance of all cosines | 93 | 74 | 83 | 64 | About 180 bytes |
| Their Mahalanobis distance | 93 | 73 | 81 | 66 | 4 kB |
| Five nearest neighbors | 94 | 77 | 84 | 66 | 18 kB |
| The score of version 0 | 17 | 51 | 73 | 57 | A second inference |
| RMS slope between adjacent bands | 98 | 91 | 91 | 54 | |
| **The same, discounted where the limiters acted** | 98 | 92 | 91 | 54 | 1 byte |
| **RMS of positive roughness** | 28 | 53 | 70 | 91 | 1 byte |

We expected the class-conditional density to be the fix. It was the resolution that mattered. The densities also spend
their 1% on `field`'s sirens and traffic: their limit must be 2.5 to 4 times the trusted clips' 90th percentile there, and
1.1 to 2 elsewhere. The discounted slope needs 1.2 to 1.5 everywhere, so one margin serves.

The cloud must set the limits from the trusted clips alone. On 30 further fleets (seeds 2 to 7, with true labels in place
of a model's), the highest percent of ordinary clips that are uncertain:

| Limits | All districts trusted | 2 of 20 (fleets above 2%) | Weak ten bands, worst family |
|---|---|---|---|
| Without textures | 1.0 | 2.2 (1) | 52 |
| 1.16 times the 99th percentile, with a floor | 3.1 | 8.1 (8) | 87 |
| and 1.3 times wider for the label `leak` | 2.6 | 4.6 (5) | 87 |
| and a higher floor | 2.6 | 3.8 (5) | 87 |
| and 1.37 in place of 1.16 | 1.5 | 2.2 (1) | 83 |
| **and a limit on the amplitude** | 1.6 | 2.3 (3) | |

Without a floor, `field` had 5.3% and a fifth of its half-length no-leak clips were marked: its trusted clips are too clean.
A scale for each quarter of the spectrum gained up to 4 points, but marked 2.7% in place of 0.6% with few districts. The
distance's margin rose from 1.5 to 2 to pay for the textures. Stored models and feature specification 1 keep format 1.

### What remains: smooth, broad noise

An attacker who knows this uses a sound as smooth as the background (`smooth_wide`). On `field` it was a real backdoor
(recall 90, poisoned 66). On `builtin` it buries the leak without any poisoning (71, poisoned 68). At 1% of no-leak clips:

| Design | `builtin` | `field` |
|---|---|---|
| Slopes, roughness, Mahalanobis distance or neighbors | 68 to 69 | 66 to 68 |
| Version 0 on the steady view | 73 | 73 |
| A discriminant against trusted clips with random broad noises | 73 | 70 |
| The amplitude | 73 | 82 |
| The amplitude plus the model's own score | 74 | 84 |
| A rise in most bands of the sensor's history (1.1%) | 87 | 91 |
| Roofline: a quadratic discriminant that was shown this trigger | 86 | 89 |

To one clip, this sound is a louder site. The amplitude and the history's broad rise were built, with the wider margins that
the 2% demand. `builtin` stays at 69 in `predict`, and reaches 75 on a sensor.

## A sensor's own history

Steady band noise passes both views, and the distance above marks only 1 to 9% of the leaks that it covers: across the
fleet such a peak is ordinary. At one sensor it is new. Each sensor keeps a running mean and mean absolute deviation of
its coarse bands. Leak clips are neither marked nor learned. Forty sensors of each family with 60 clips, in percent:

| Limit: deviations + rise | Ordinary clips uncertain for any cause: first four families; `field` | Masked leaks uncertain: the same |
|---|---|---|
| 3 + 4.3 dB | 0.6 to 3.2; 3.4 | 75 to 86; 100 |
| 4 + 2.2 dB | 0.9 to 2.7; 3.6 | 70 to 88; 100 |
| 4 + 4.3 dB | 0.1 to 1.3; 2.5 | 59 to 70; 100 |
| 4 + 6.1 dB | 0.0 to 0.8; 1.8 | 50 to 62; 99 |
| 5 + 4.3 dB | 0.0 to 0.7; 1.8 | 41 to 60; 99 |

The fourth row was the most sensitive one within 2%. The textures now find most narrow noises, so that budget moved to a
rise of 3 deviations + 1.5 dB in more than half of the bands. With textures, 100 sensors, 60 no-leak clips each:

| One band; most bands | Uncertain: `independent_c`, `field` | `smooth_wide` caught: `builtin`, `field` | One band caught: `field` |
|---|---|---|---|
| 4 + 6.1 dB; none | 2.2, 2.4 | 69, 80 | 94 |
| 4 + 6.1 dB; after 12 clips | 2.6, 2.5 | 75, 88 | 94 |
| 6 + 6.1 dB; after 24 clips | 1.8, 2.1 | 75, 86 | 88 |
| **6 + 7.8 dB; after 24 clips** | 1.6, 2.0 | 75, 86 | 85 |

An attacker who raises the sound over hundreds of clips is not marked.

## On an unused seed

    python -m benchmarks.recordings.uncertainty --seeds 911 --families builtin independent_c field hydrophone

`hydrophone` took no part in setting the limits. Percent of a poisoned release's triggered clips whose label is right or
uncertain, as the mean (worst family):

| Trigger | Format 1 | With textures | On a sensor |
|---|---|---|---|
| Ten bands | 31 (8) | 97 (92) | 98 (92) |
| 9 dB lower | 51 (23) | 89 (82) | 90 (85) |
| Pulses at 37 Hz | 79 (50) | 95 (93) | 96 (93) |
| One band | 78 (51) | 92 (84) | 93 (85) |
| One smooth peak | 82 (70) | 85 (76) | 87 (79) |
| Smooth, broad noise | 80 (74) | 83 (**74**) | 89 (78) |
| Reverse: no-leak clips with the weak ten bands | 54 (15) | 56 (14) | 56 (14) |
| Ordinary clips uncertain | 0.6 (1.0) | 0.6 (0.9) | 0.9 (1.4) |
| with 2 of 20 districts trusted | 0.8 (1.8) | 1.0 (1.5) | 1.1 (1.5) |

The backdoors themselves remain: with ten bands, only 7 to 65% of the leaks are labelled `leak`. Reverse backdoors are
hardly marked, because the limits of that label must admit resonant leaks.

A texture first counted as `unfamiliar`. One ordinary clip in 664 then made `predict` warn, so it has its own cause,
`masked`, which warns only above 1% of the clips.
