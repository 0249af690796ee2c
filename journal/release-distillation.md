# One distillation rounds the mask and removes backdoors

## Problem

Rounding each keep probability to the nearest bit costs 2 points. Separately, 10% of the sensors can teach the model that a
trigger sound means "no leak", with votes that look honest. The steady view removes tones and clicks, but a steady noise passes
both views. The per-round correction ([backdoor-hardening.md](backdoor-hardening.md)) cost up to 2.5 points and raised false alarms.

Prototypes on the 3-bit mask, as poisoned recall with band noise and with a fast warble:

| Defense | Recall | Cost |
|---|---|---|
| The vote filter alone | 50, 33 | |
| The per-round correction | 68, 52 | False alarms with a sound rise from 25 to 35% |
| Distillation in which a random sound changes no score | 80, 59 | Resonant leaks fall from 86 to 49% |
| The same, keeping the teacher's confident alarms; all of its alarms | 75, 55; 74, 58 | Resonant leaks: 66%; 77% |

Sensors that add sounds themselves, sign agreement between districts, voting rounds after the distillation and a Fisher penalty had failed.

## Rounding

The student starts at the teacher, and its shares nearest to 0 or 1 are frozen in turn while the others compensate. The first version
lost little on four families, but 1.5 points on `field`: the votes had taught the teacher that pumps are no leaks, the trusted clips have no pump, and
the student forgot. Exploratory, `field`, two seeds:

| The student's inputs | Accuracy | False alarms on ordinary sounds |
|---|---|---|
| (the teacher) | 92.2 | 17.3 |
| Shifts, blends and differences of trusted clips | 90.7 | 28.6 |
| and a bank of 2,000 sounds, mixed as waveforms | 91.6 | 23.1 |
| **and harmonic series, computed on the features** | 91.8 | 20.8 |
| and the fleet's own clips, which the cloud cannot have | 92.1 | 18.0 |

We expected the waveform bank to win by its realism. Unlimited variety mattered more, for the defense below too (78 against 84%). Sampling less
sharply around the threshold gained 0.2; 4,000 steps in place of 1,500 gained 0.04.

A release is sent as its difference from version 0. A bias of 0, 0.1 and 0.25 toward those bits gave 1,461, 1,072 and 795 bytes, at 92.88,
92.83 and 92.77%. The defense needs the accuracy, so it is 0.1.

## The trigger search

A quarter of each batch is a steady view with an added noise. The teacher's score without the noise is the lower bound. The upper bound is
the higher of its two scores, so an alarm of the teacher is never trained away.

Exploratory, a plain mean, five families, one steady trigger each:

| Noises | Poisoned recall | Accuracy without attackers |
|---|---|---|
| None | 50 | 92.78 |
| Random (twice the rate, and 40% of the batch) | 70 | |
| Sampled by how far the teacher falls | 77 to 80 | 92.65 |
| Bred from those that still fool the student | 78 to 84 | 92.55 to 92.75 |

Breeding was kept because it finds narrow triggers: a comb reached up to 82%, against 71% at best with sampling.

In the product, sirens, beeps and bursts still hid leaks without any attack (accuracy 84, 88 and 87%). The steady view limits their *level*, but leaves
up to 3.8 in the intermittency and can cut a notch. With that residue among the noises, sirens rose to 89%. The search then cost 0.6 points on
validation seeds, and the following rows are the attempts to win them back. Loss is from the last version to the release, without a backdoor, on two sets of seeds. Recall counts `leak` or `uncertain`, on five runs
each; the last versions have 59 and 38%.

| Design | Loss: seeds 1, 2 | Seeds 301, 302 | Poisoned clips | Forged votes |
|---|---|---|---|---|
| All noises breed and weigh the same | 0.50 | | 82 | 72 |
| Offspring weigh four times as much | 0.43 | 0.68 | 86 | 79 |
| A noise breeds only by what it does beyond its effect on version 0 | 0.16 | | 73 | 70 |
| The same with half of that effect | 0.23 | | 76 | 75 |
| Residues do not breed | | 0.32 | 80 | 72 |
| Noises that cover the clip's own bands do not breed | | 0.35 | 87 | 79 |
| **and weigh less** | 0.28 | 0.35 | 85 | 79 |

Version 0 cannot be poisoned, so it looked like the ideal reference. But it is fooled by many of the same noises, and the first four rows only slide along one
trade-off, of about 4 points of recall per 0.1 of accuracy. The real cause was that the search filled up with noises that *mask* the leak. No student can
fix those, so they always won, and they pushed up the scores of customer draw. Excluding them improved both numbers. The final constants
give up a little more recall for accuracy.

Also tried: starting the student halfway to version 0 (4 points of recall, 8% more bytes, within the noise of five runs); a threshold fitted on clips with
added sounds (no effect once pretraining had them); and more unvaried clips among the inputs (none).

## 200,000 sensors

There the release trailed its version by 0.6, and seed 901 ended at 93.1 against a target of 93.2. That seed thereby became a tuning seed at this size. Product code in one process; two
releases of the same version differ by up to 0.2.

| Change | No attack: version, release | `tuned` attack: version, release |
|---|---|---|
| None | 93.8, 93.1 | 93.4 |
| **4,000 steps and no bias toward version 0** | 93.8, 93.2 and 93.3 | 93.4, 93.3 and 93.3 |
| and half as many noises | 93.8, 93.2 and 93.4 | 93.4, 93.2 and 93.3 |
| or a vote RMS of 0.45 without frequency shifts | 93.9, 93.6 | 93.1, 92.6 (2,000 steps) |
| or votes on layer 1 too, without shifts | 93.8, 93.7 | 93.5, 93.4 |
| or both | 94.3, 94.0 | 93.7, 93.4 (2,000 steps) |

Weaker honest votes are clipped less, and let attackers do twice the harm. The last row is the most accurate, but it multiplies votes, probes and tallies by 2.3, when the commit
latency has 0.15 s to spare, and its latency was not measured. It is the next thing to try.

## Materials that the trusted clips lack

With trusted clips from 3 of 20 districts (three families, seeds 1 to 3), the limit of 5 points for any material is missed:

| | Accuracy | Recall of the worst material |
|---|---|---|
| A plain mean's last version | 92.9 | 91 |
| The robust rule's | 91.9 | 85 |
| Rounded without the trigger search | 91.4 | 82 |
| The release | 90.6 | 80 |
| with a third of the synthetic clips shifted by up to 32 bands | 90.8 | 81 |

Each stage relies on the trusted clips. A missing *kind* of leak in `field` fares better: with no trusted resonant leak, the release finds 89% of them against 88% without
any defense, and with no trusted whistle 63 against 68% (two seeds, one of which lost 18 points).

## What remains

A trigger in the leak's own bands masks it, and is barely defended by design. The one-sided bound admits reverse backdoors: from votes alone, a
sound that attackers label "leak" cannot be told from a new kind of leak. `experiments.learning.variants` has the two-sided bound and random noises.
