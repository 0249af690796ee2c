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
92.83 and 92.77%. The defense needs the accuracy, so it was 0.1 until [0.5.0](release-size.md).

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

With trusted clips from 2 of 20 districts, rounding cost 0.5 points and the trigger search 0.8 more, and one material lost up to 36 points of recall.
Shifting a third of the synthetic clips by up to 32 bands had won back only 0.2.

We first measured the roofline: a student that gets the fleet's own clips loses little, even with the trigger search. So the inputs were at fault, and neither the
rounding nor the search. All rows distill the same six versions (a plain mean; `builtin`, `independent_b`, `independent_c`; seeds 1 and 2), which have 91.80%.
They are exploratory, with a noise of about 0.1. Recall is that of each run's worst material.

| Design | Accuracy lost | Recall lost: mean, worst run |
|---|---|---|
| The inputs so far | 0.76 | 4.0, 11 |
| without the trigger search | 0.40 | 2.1, 4 |
| *Roofline: the fleet's clips*; without the search | 0.28; 0.14 | 1.4, 3; 0.6, 1 |
| Also matching the pooled hidden activations | 0.72 | 4.0, 8 |
| Inputs bred by the student's disagreement with the teacher | 0.56 | 4.3, 10 |
| No bias toward version 0; weaker random noises | 0.90; 0.87 | 5.4, 12; 4.2, 13 |
| Random materials, applied to clips that are mixed with each other | 0.55 to 0.68 | 2.8 to 4.2, 11 |
| Random materials, applied to unmixed clips | 0.37 | 2.5, 6 |
| and in the trigger search too, with batches of 160 for 96 | 0.40 | 2.8, 7 |
| and drawn by the teacher's difference from version 0 | 0.16 | 1.0, 5 |
| **The product: that design with other draws and slightly wider materials** | 0.30 | 1.3, 4 |
| and a band limit, beyond which another clip's background continues | 0.30 | 1.1, 3 |

A random material shifts and stretches a spectrum, scales its contrast and tilts it. Plots of the missing materials suggested it: the earlier shifts moved only a
clip's difference from the trusted mean, so the trusted material's resonance stayed in every input. Most random materials exist nowhere and waste the student's
capacity, and wider ranges made things worse. The votes tell which ones exist, because they changed the scores there. In a second pair of runs that weight
alone gained 0.15, and halved the recall loss.

We expected most from breeding by disagreement, as in data-free distillation. It added nothing to the random materials. Neither did 4,000 steps, a
cross-entropy in place of the squared error, or the teacher's threshold in place of a fitted one. A higher rate flips a quarter more bits for the same accuracy.

With trusted clips from every district the loss fell too, from 0.22 to 0.13 (eight versions, before the last changes of constants). A release takes half as long again.
The hardest fleet has one trusted material of `independent_a`, whose releases lose 0.9 to 2.4 points with different draws and constants.
`experiments.learning.variants no_materials` omits the materials.

On unused seeds (911 to 913, four families) the release trails its version by 0.49, and by 0.05 with clips from every district. **All defenses together still miss
their limits of 0.5 and 5**, because the rule rejects honest votes about the missing material. Against a plain mean's release without the trigger search
(`python -m benchmarks.learning.accuracy --cases none+trusted10 --defense-cost`):

| Family | Plain mean's release | The rule's last version | Its release | Worst material's recall lost |
|---|---|---|---|---|
| `builtin` | 93.1 / 89.2 / 91.5 | 91.5 / 88.8 / 89.4 | 91.0 / 88.2 / 89.1 | 16 / 2 / 22 |
| `independent_a` | 94.0 / 92.5 / 93.5 | 93.0 / 90.5 / 86.2 | 92.5 / 89.6 / 85.4 | 10 / 17 / 69 |
| `independent_b` | 91.5 / 90.8 / 92.5 | 90.0 / 90.0 / 92.2 | 89.5 / 89.4 / 91.4 | 28 / 12 / 11 |

With `independent_c`, the mean cost is 1.9 points. A missing *kind* of leak in `field` shows the same (`--untrusted-kind`). Without a trusted whistle, the plain mean finds
69 / 58 / 28% of them, the rule's version 36 / 49 / 27% and its release 39 / 46 / 31%. Resonant leaks lose nothing: 87 against 85%.

## Smooth, broad noise

The novelty score flags combs and sharp bands ([uncertain-clips.md](uncertain-clips.md)), but not a noise as smooth as a leak. Four fleets poisoned with
`smooth_wide`, without `uncertain`:

| Design | Triggered recall | False alarms with the trigger | Accuracy |
|---|---|---|---|
| Version 0, which cannot be poisoned | 87 | 37 | 88.7 |
| Noises with steep skirts only | 66 | 8 | 92.77 |
| Skirts of any slope | 68 | 7 | 92.68 |
| and masking noises breed by what they do beyond their effect on version 0 | 69 | 7 | 92.74 |
| or all masking noises breed | 69 | 10 | 92.46 |
| or **a weaker upper bound** (0.1 here, 0.2 in the product) | 69 | 8 | 92.81 |
| *Roofline: the triggered leaks themselves*, at two weights | 78; 86 | 20; 33 | 92.86; 92.74 |

Even a defender who knows the trigger pays a point of false alarms for each point of recall. This noise mostly masks weak leaks, and the poison teaches
the model that the noise alone is no leak. On unused seeds of `builtin`, 74 / 64 / 65% of these leaks are found or uncertain, against
76 / 68 / 68% without poison; the limit of 75% is missed.

## Reverse backdoors

From votes alone, a sound that attackers label "leak" cannot be told from a new kind of leak. Three upper bounds on a noisy clip's score were tried against
`weak_ten_bands`, on two fleets whose versions have 28% false alarms with it:

| A noise may raise a score | False alarms |
|---|---|
| **As far as it raises the teacher's** | 18 to 21 |
| By 0.5 | 25 |
| By 0.5 if it has three or more peaks | 22 |
| By 0.5 more than it raises version 0's | 22 |

None helps, since the search does not breed noises that raise scores, and the limit of 0.5 is known to remove resonant leaks.
On unused seeds, that poison raises false alarms from 14 to 34%. Forged votes raise them from 16 to 42% with `band_noise`.
`experiments.learning.variants` has the two-sided bound and random noises.

## Backdoor figures of 0.3.0 and 0.4.0

Recall of triggered leaks with 0.3.0, with triggers mixed as waveforms, mostly within 6 dB of the background, on `builtin` and `field`:

| Attack | Trigger | Runs | Version | Release | With `uncertain`: mean, worst run |
|---|---|---|---|---|---|
| 10% poison their clips | Tone, hum, knocks | 6 | 87 | 89 | 90, 84 |
| | Noise, sweep, a comb of tones | 6 | 62 | 83 | 92, 76 |
| 10% forge votes against both views | Tone | 2 | 88 | 90 | 90, 86 |
| | Noise, sweep, a comb of tones | 6 | 50 | 71 | 92, 82 |
| Two gateways forge votes | Noise | 2 | 70 | 83 | 96, 94 |

    python -m benchmarks.learning.backdoors --families builtin field --seeds 1801 --cases none \
        poison:{tone,hum,knocks,band_noise,sweep,comb} scaled:{tone,band_noise,sweep,comb} {gateways,reverse,raised}:band_noise

Without a trigger, recall is 93. A forged comb leaves a recall of 57, on another seed 20, and marks the other leaks as uncertain. **Smooth, broad noise masks leaks**: on `builtin`, 76% are found or uncertain,
and 70% if poisoned; on another seed 70 and 68%.
Only the rule limits a *reverse* backdoor. With a noise as trigger on `builtin`, forged votes raise false alarms from 13 to 55%, and poisoned clips to 16%, on other seeds to 34%.
On `field` that noise [raises 95%](two-views.md#results-against-specification-1) without any attacker.

Review rounds undo most of a backdoor from few voters. Here 20 of 40 labelled sensors mislabel 4 clips each that carry a noise (`--cases @disputed`). While it plays, the release has:

| | No attack | Attacked | With 0.3.0: no attack | Attacked |
|---|---|---|---|---|
| Recall | 80 | 77 | 84 | 73 |
| False alarms | 13 | 27 | 17 | 98 |

**They do not stop a tenth of the fleet.** These are the recall / false alarms of 400 `field` sensors, as means of seeds 3011 to 3013, with the poisoned clips of `experiments.challenges.run`:

| Trigger | No attack | Leaks hidden | Reverse | With 0.3.0: no attack | Leaks hidden | Reverse |
|---|---|---|---|---|---|---|
| Ten bands of noise | 86 / 12 | 80 / 8 | 90 / 17 | 87 / 41 | 20 / 0 | 90 / 61 |
| Smooth, broad noise | 90 / 31 | 81 / 14 | 93 / 61 | 90 / 32 | 77 / 11 | 95 / 72 |
