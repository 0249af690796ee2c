# One mask bit per weight

## Problem

The utility asked for a binary mask with one bit per weight, and for vote probabilities per bit. The product was 3-bit
quantized training whose votes were rotated, so no vote bit belonged to a weight. Earlier attempts at one bit had lost 2.7 points
([network-and-mask.md](network-and-mask.md)). They had made the *fleet* produce the bits, by sharpening the mask during
the rounds. Here the fleet trains probabilities, and the cloud rounds them afterwards at no radio cost.

## Prototypes

On f7e13b8 with one view of a clip: twelve runs, 1,000 sensors, 10% attackers, 30 rounds that invite 30%. Radio seconds are
calculated. Differences under 0.3 points are noise.

| | Accuracy | s to target | s per run |
|---|---|---|---|
| 3 bits, everyone invited | 92.3 | 2.27 | 5.2 |
| 3 bits with the cohort | 92.3 | 0.95 | 2.9 |
| **One bit: width 32, votes on layers 0, 2 and 5, distilled** | 92.4 | 1.04 | 4.9 |
| with half of the cohort; with everyone invited | 92.0; 92.7 | 0.72; 1.96 | 3.0; 12.5 |
| with votes on all layers | 92.7 | 1.98 | 11.1 |
| at width 16 | 91.5 | over 1.7 | 3.5 |
| with each bit rounded to the nearest value | 90.6 | missed | 4.6 |

The cohort is the whole gain in radio time; at equal cohorts, one bit costs 1.7 times as much as three. Publishing a binary mask in
every round lost 0.5 points and took 7 to 9 s. Votes on changing subsets (by Fisher information, by indecision, in turns) gained
nothing. Fixing the whitening at version 0 cost 0.1 and spares the sensor every matrix factorization.

## Tuning on two views

*Exploratory* figures are from a script that is not in the repository: the production network, a plain mean, normal noise
in place of the dither, no attackers. Each row changes one thing. Accuracy is that of the unrounded probabilities, near the test
clips' best threshold. Five families on seed 1, 30 rounds of 210 invitations; the noise is about 0.1.

| Change | Accuracy | Radio s, without the release |
|---|---|---|
| The prototype's recipe | 92.98 | 4.1 |
| Training through the higher view; on both views | 92.98; 92.98 | |
| Vote RMS 0.4; 1.1 | 92.91; 92.95 | |
| Momentum 0.6; Nesterov 0.7 | 92.99; 92.93 | |
| Rate 0.05; 0.12 | 92.90; 92.99 | 3.7; 4.4 |
| Twice the output layer's magnitude | 92.98 | |
| Votes on layers (0, 5); (0, 3, 5); (0, 4, 5) | 92.47; 92.86; 92.37 | 2.0; 4.1; 2.7 |
| 4 levels; 64 levels | 92.72; 93.01 | 3.2; 7.5 |
| Invitations without strata | 92.77 (`field`: 1.1 less) | |
| **A leak clip weighs 1, not 2** | 93.08 | |
| Whitening at each version | 92.98 | |
| No curvature damping | 92.87, and 0.5 less in the first rounds | |
| Neither clipping nor dither noise | 93.48 | |

The optimum is flat. The strata already invite leak holders more often, so the leak weight went. Pretraining for 800 steps was as good as
for 1,600.

**Training through the higher view** changed nothing on average, but did on `field` (two seeds): 92.2 became 92.6, and false alarms
on hum, pumps, traffic and sirens fell from 17.3 to 14.1%. A random view spends half of the no-leak examples on the view that is already
right. It was kept, although the C vote needs a second forward pass. Adding tones to the pretraining clips
gained as much again (92.6, and 15.0%).

Tones in pretraining first included single tones, with the clip's label kept. Whistling leaks are single tones, and the release's recall of them fell from
about 92 to 89%. Only series of at least five tones keep their label now.

## What limits the accuracy

The one-bit channel does. The median sensor votes at 45% of the full strength, so the dither's variance of 1/3 is three
times its signal's. A stronger vote is clipped instead, which biases the mean.

| With twice the output magnitude and no leak weight | Accuracy |
|---|---|
| As shipped | 92.96 |
| No clipping; no noise; no clipping at twice the RMS | 93.12; 93.21; 93.38 |
| Every vote at full strength | 92.97 |
| Full strength, with the strength sent as a weight | 93.15 |
| and a scale per weight; and less damping, on 200 calibration clips | 93.16; 93.09 |
| A bounded loss (generalized cross-entropy) | 92.86 |

The weight gains 0.2 here and 0.3 at full size, for three more bits. It was left out because each vote bit is to be about one
weight, and because the rule and the audit rest on a constant noise variance. `experiments.learning.variants vote_weights` runs it.

## Wrong labels, and spare radio time

With 5% wrong labels, the release closed 52% of the gap from version 0 to a pooled CNN *that has the right labels*; 70% would take 0.9 points more. Product code in
one process, `independent_b` and `independent_c`, seeds 1 and 2, last versions. Version 0 has 89.5, and the noise is about 0.1.

| Design | Accuracy | Votes per sensor |
|---|---|---|
| **The defaults**; with right labels | 91.97; 92.10 | 3.3 |
| Training on each label's posterior (`experiments.learning.variants label_noise`) | 92.01 | |
| A cohort of 200 for 130; 45 rounds for 30 | 92.08; 92.10 | 5.0 |
| 60 rounds of 100; 120 rounds of 50 | 91.99; 91.90 | 5.1; 3.9 |
| Votes on layer 3 too; on all layers for 45 rounds | 92.00; 92.16 | 3.3; 5.0, and larger |
| Width 48 | 92.14 | 3.3, and larger |
| Random materials in the pretraining | 91.96 | |
| Averaging the scores of three shifts; of six versions | 92.06; 91.87 | |
| Eight other dampings, shifts and weight decays | 91.24 to 91.98 | |
| The posterior, no shifts and a cohort of 190 | 92.23 | 4.8 |
| The posterior, width 48 and a cohort of 190 | 92.25 | 4.8, and larger |
| *Roofline: right labels, a plain mean, every sensor and layer, 45 rounds* | 92.90 | 27, and 3.2 times as large |

The wrong labels themselves cost only 0.13, so a robust loss has little to win. On two of these fleets, where the defaults give 91.6, the same network trained
centrally on the wrong labels reaches 92.0 in 30 steps and 92.55 in 1,500. The missing 0.9 points thus take either no federation or about 25 times the radio. The
0.26 that fit the radio limit cost 45% more votes, on the number that ranks first, so the defaults stay.

On unused seeds (911 to 913), version 0 has 88.7 and the release 91.6. That is 59% of the gap to the CNN with right labels (93.7), and above the CNN with the
same wrong ones (91.4).

## 200,000 sensors (exploratory)

`builtin`, 24,000 distinct clip sets, one run each, about 0.15 of noise.

| Schedule | Change | Probabilities | Rounded |
|---|---|---|---|
| 200 rounds of 700 | Nesterov 0.85, vote RMS 0.35 | 93.9 | 93.6 |
| | Momentum 0.5, vote RMS 0.7 | 93.9 | 93.7 |
| | Votes on all layers, for 2.8 times the radio | 93.9 | 93.6 |
| | Neither clipping nor noise | 94.6 | 94.2 |
| 70 rounds of 800 | The defaults | 93.8 | |
| | A lower rate; Nesterov; 16 levels; more weight decay | 93.8 each | |
| | Vote RMS 0.45; no frequency shift; layers (0, 1, 5); wider first layers | 94.1; 94.0; 94.0; 93.9 | |

We expected a large fleet to need more rounds, more layers and its own optimizer. It needs none of them, so all sizes share one
set of constants. A lower vote RMS is the best of the small gains, but it raises an attacker's strength relative to an honest
sensor's by half; [release-distillation.md](release-distillation.md#200000-sensors) tests it under attack.

## Rare leaks

Leak holders could be invited for up to 30 s of radio per schedule, and on `field` the worst sensor spent 13.1 s, against a limit of 10. A cap of 9 s gives 8.8 s.
It costs 0.1 points there, 0.3 with 90% of the sensors leak-free, and 0.1 with 97%. The fault was found, and the cap checked, on the reported seeds.

## Stored clusters

Levels map to shares by `mask_bits_per_weight`, and a field that stored settings lack defaults to what f7e13b8 did. Such a
cluster keeps its unrounded shares and its step. It drops its momentum, which was in rotated coordinates and decays by 0.7 per
round, and it goes on whitening at each version, because its sensors' enrollment files fix none.

## A dead layer

At width 4, two of twelve pretraining runs ended with one layer off for every clip, and no vote can repair that. None of twelve did at width
6. Pretraining now checks for it and starts again.
