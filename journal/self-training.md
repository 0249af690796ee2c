# Review rounds alone, on all layers

Cells are accuracy / recall at 1% false positives, in percent. A release has its own threshold, and "v" marks a last version at its best one. Unless stated, the fleet is that of `scenarios/metro.toml` on the
sites of `benchmarks/learning/shared_sites.py`, and semicolons separate the tuning seeds 1, 2 and 3. Two releases of one version differ by about 0.15 / 1, so smaller differences are noise.

## Problem

A CNN that pools the labels of a million sensors is far better than the release. Attackers can own the 2% of labelled sensors, so three quarters of the labelled rounds are retracted, and only three layers are voted.
A prototype with 100 review rounds on all six layers, labelled by the current version, raised the recall. But a backdoor survived its release, and its prior suited only leaks that persist.

## The recipe belongs to the model

The voted layers decide the size of a vote, the codec of a version, the rule's state and the firmware's tables. A choice per phase would have changed all of them. As a setting of the model, it changed no message.
The price is that a self-trained cluster never has labelled rounds, even if all its sensors get labels. Its review votes do use them.

## The batch

| `field` | Last version | Release |
|---|---|---|
| The recipe `teacher` | 93.5 / 71; 93.6 / 71; 92.3 / 70 v | 93.1 / 71; 93.0 / 73; 91.9 / 69 |
| The prototype: 100 rounds, 16 own clips and 20 transplants | 93.4 / 76; 93.3 / 72; 93.2 / 76 v | 92.5 / 74; 92.7 / 72; 92.5 / 73 |
| 60 rounds, 28 own clips and 8 transplants, with street sounds in the distillation | 93.9 / 77; 93.8 / 73; 93.7 / 74 v | 93.5 / 76; 93.7 / 73; 92.9 / 73 |

The prototype's release was no more accurate than the old one. Fewer transplants gained half a point in the version, and the distillation lost less of it.

We then regressed 218 runs of a faster model of the schedule on 21 constants. It has real votes and dither noise, but the plain mean. No constant moved `field` by more than 0.15 per standard deviation of the search,
counting 6 points of recall as one of accuracy. Smaller shifts helped all families. Louder transplants helped `hydrophone` (+0.28) and hurt `utility` (-0.22). A weaker prior vote gained 0.1, which does not pay for less protection.
Weights for the own clips, for the own leaks or for sites with a leak gained nothing on `field`. We had expected those to matter most.

## False alarms that confirm themselves

One run on `field` fell to a recall of 22 by round 20, and stayed below 50. Nearly all of its highest false alarms were pumps. Version 0 calls a quarter of the pump clips leaks, and three such nights in a row are a run.
The votes then teach the pump as a leak, which makes more runs. On the new family `persistent`, whose noises last for weeks, that is the usual outcome, **also with the recipe `teacher`** (89.8 / 41; 89.8 / 29).

These are versions of the faster model after 30 rounds, one run each:

| Labels | `persistent`, seed 1 | Seed 2 | `hydrophone` |
|---|---|---|---|
| True | 94.0 / 75 | 94.1 / 76 | 95.5 / 76 |
| The posterior, with a weight of 0.01 for each share of independent leaks | 90.0 / 44 | 89.7 / 34 | 95.2 / 72 |
| Runs only | 86.1 / 44 | 89.6 / 34 | 94.2 / 67 |
| Runs of at least 6, and ten times the weight for no leak | 90.1 / 42 | 89.7 / 37 | 95.0 / 74 |
| Likewise, and scattered alarms are never reinforced | 90.3 / 50 | 90.2 / 41 | 94.3 / 66 |
| No transplants of own leaks | 90.2 / 45 | 89.8 / 29 | 94.9 / 71 |
| A prior vote of 0.6, not 0.25 | 90.2 / 39 | 90.1 / 33 | 94.8 / 72 |
| All margins less 1 | 93.7 / 74 | 92.6 / 64 | 94.0 / 67 |
| Margins less the site's quiet ones | 93.7 / 73 | 91.4 / 60 | 94.8 / 73 |
| **Margins less 1.5 at first, and unchanged from round 15** | 93.6 / 74 | 94.0 / 74 | 95.0 / 73 |
| **Margins of the steady view** | 93.8 / 74 | 94.1 / 75 | 94.9 / 72 |

We had expected the prior to decide this, and it hardly matters: each night counts as independent evidence, so a few alarms outweigh any prior. The first rounds decide it. While the margins are lowered, most pump sites
vote against the pump, and afterwards it raises too few alarms to start a run.

With the production code, the offset alone failed on seed 1 (91.7 / 61 v, and 91.9 / 60 v with an offset of 3.5). The steady view alone held (93.7 / 72 v), but cost `field` 0.4, since a whistling leak shows only in the full view.
We took the offset and half of the steady view. That held on both seeds under `site_alarms`, which attacks just this (93.7 / 73; 94.0 / 75 v), and costs `field` about 0.1.
A small weight for independent leaks then serves `hydrophone`, so one prior suits all families. A noise that version 0 mistakes in both views, at most sites that have it, would still be confirmed.

## The backdoor

`backdoor_pooled+scaled+s0.15+comb+part` left the prototype's releases a triggered recall of 59; 40; 27. The release's search draws random noises, and 2,000 of them scored the poisoned version like a clean one:
the trigger needs three narrow bands in the right places. A gradient ascent on the sound's spectrum found those bands from most random starts, in 20 steps.

| Guard | `comb` | `band_noise` |
|---|---|---|
| None | 59; 40; 27 | 91; 83 |
| The recipe `teacher` | | 91; 90 |
| A search in each round, as a vote of weight 0.05 to 0.15 (seed 2) | 96 to 97, but 51 to 62 in the version | |
| A search in the distillation, with a penalty on the sound's level | 92; 96; 90 | 90; 85; 82 |
| It alone, without the two random searches (seeds 2 and 3) | -; -; 90 | -; 89; 77 |
| **With a budget in place of the penalty, on faint leaks** | -; -; 94 | -; 97; 84 |
| **And the teacher's score without the sound as a second bound** | -; -; 96 | -; 97; 88 |

The search in each round would let the fleet's votes repair its cost, but it left the versions poisoned, and adds to each round's work. With the penalty, the search returned silence once the backdoor was weak.
A weight of 2.5 for the guard's loss gained 0 to 2 of triggered recall. The guard costs an attack-free release about 0.1 / 0.8, and 10 s. Releasing halfway to version 0 had cost the prototype up to 8 of recall.

The search covers steady sounds that raise the levels by up to 0.74 on average. It protects only as far as version 0 finds a leak behind the sound, or the sound leaves the leak unmasked. It does nothing against a trigger that raises false alarms.

### Triggers that are not steady

An independent attack then used a noise that swells like a vehicle, and a machine's harmonics, at pitches that the fleet lacks. The search cannot form them, and the street sounds among the distillation's inputs copied the backdoor.
`release/street_triggers.py` scores 48 leaks behind each of the 512 street sounds. Without an attack on `field`, at most two sounds lowered them by half a logit on average; the two backdoors had 2.8 and 4.8 at their worst sound.
These are triggered recalls on seed 1, at the trusted clips' threshold:

| Guard for street sounds | Swell | Machine |
|---|---|---|
| None | 44 | 48 |
| A weight of 3, for sounds above 0.5 logits | 90 | 69 |
| For sounds above 0.25 | 90 | 52 |
| **A weight of 8, above 0.5** | 91 | 76 |

Version 0, which bounds what can be restored, has 92 and 81. A trigger that is neither steady nor near a street sound has no guard.

## The distillation's inputs

The prototype's release lost 0.7 points against its version. These are means of three releases at their best threshold, from versions of 93.3:

| Distillation | Accuracy |
|---|---|
| Unchanged | 92.6 |
| Three times the steps | 92.6 |
| No bias toward version 0, at 1,650 bytes in place of 1,230 | 92.6 |
| No defense against backdoors | 92.8 |
| More inputs, moved by gradient ascent to where the student and the teacher disagree | 92.5 |
| Or to where the teacher and version 0 disagree | 92.6 |
| **More inputs with street sounds** | 92.8 |
| With sweeps, modulated noises and impulses too | 92.7 |
| *The fleet's real clips as inputs, which the cloud cannot have* | 93.4 |

So the rounding is free, and the whole loss is that the cloud lacks the fleet's sounds. Faint copies of the trusted leaks gained a further 0.15, which is within the noise. Pulling the shares toward 0 and 1 during the rounds
made releases of 850 to 1,050 bytes, but cost the versions more than it saved. A rounded version 0 with a lower rate gave 870 bytes for 0.2 points, which is the way to the goal of 1,000 bytes.

## Results

[The manual](../docs/reference/learning.md#by-fleet-size) has the releases of seeds 6001 to 6003. With a million sensors, `field` gains 0.5 / 6 where 1.4 / 8 is required. `utility` gains 0.8 / 2, `hydrophone` 0.0 / 1 and `persistent` 3.0 / 18.
An earlier run of the same seeds, without broadcast rounds and the guard for street sounds, gave 0.7 / 5, 0.9 / 2, 0.5 / 3 and 3.5 / 20. We did not separate those changes from chance. The rest of this section is from that code.

**The fleet's size buys almost nothing:** 1,000 sensors reach 93.2 / 71 on `field`. Their unlabelled clips already hold 2,000 leak clips, and true labels gain the faster model only 0.1 / 1. So the limit is not the data or the labels.
It is what 60 normalized steps on augmented batches can fit. [Both views in one pass](joint-views.md) are the only tested step that moves it.

The next table has one run of seed 6001 for each case, with attackers in 35% of their districts.

| Case | Release |
|---|---|
| No attack | 93.0 / 72 |
| The worst accuracy of 16 earlier attacks: `informed_noise` | 92.9 / 72 |
| The worst recall: `gate_veto` | 93.3 / 69 |
| Of those, `gateway_2_tuned`; `gateway_2_votes`; `preserve_errors+labelled` | 93.0 / 72; 93.2 / 72; 93.6 / 72 |
| `stealth_backdoor+comb`; `gateway_2_backdoor+comb`, as triggered recalls | 98; 100 |
| The fifth schedule in a row, without and with `hide_pooled`. Its release has 1,440 bytes, and had no predecessor | 93.2 / 73; 93.0 / 73 |
| `site_alarms` on `persistent`, where `hide_pooled` gives 92.8 / 71 | 92.5 / 72 |
| `site_hiding` on `utility`, where `hide_pooled` gives 85.0 / 49 | 84.4 / 48 |
| **`persistent_noise`**, which was designed independently against this recipe. `teacher` has 91.5 / 66, but [90.2 / 18](attack-on-the-prior.md) if the attackers own the labelled sensors | **91.5 / 1** |

The others were `hide_pooled`, `adaptive`, `tuned`, `label_flip`, `ambiguous_sites`, `null_space`, `site_alarms`, `site_hiding` and `orthogonal_material`. The whole grid of placements was not run.

Other costs, against `teacher`:

- On the tuning seeds, the false positives fall from 8.3 to 6.2%. The recall of whistling leaks falls from 92 to 86, and that of the other kinds by under 1.
- With the added sounds of `benchmarks/recordings/disturbances.py`, the recall falls by up to 2.3, and by 4 with a siren. False alarms fall too, except that band noise has 85% against 79.
- A fully labelled fleet of 1,000 loses 0.3 points on `field` and on `hydrophone` (seed 6001). On `field`, band noise then leaves an accuracy of 55 against 66.
- With 430 votes, the cloud's CPU time from the deadline to the version rises from 60 to 150 ms. Half of that is the exact product with the probes' basis. The latency on a cluster was not measured.

## Why it is not the default

`persistent_noise` steers the scores of a few sites' noises directly, with weak votes that all point the same way. True labels do not help. The honest votes that resist come from 5% of the sites and are normalized,
and the rule penalizes them for following the drift. These are recalls at 1% false positives on seeds 1 and 3, where attack-free releases have 76 and 71:

| Change | Version | Release |
|---|---|---|
| None, after 30 rounds | 4; 3 | 9; 6 |
| The distillation's targets are at most 2 above version 0's margin, or 2 | | 13; 45 |
| And no-leak inputs, moved by gradient ascent to where the student exceeds version 0, get an upper bound ("the cap") | | 29; 61 |
| With tighter bounds and three times the weight | | 50; 61 |
| The cap, a prior vote of 0.8, and no penalty for opposing the drift | 12; 10 | 44; 53 |
| The cap, a prior vote of 2, and no penalty for opposing the drift | 60; 64 | 62; 62 |
| The cap, a prior vote of 0.8, no drift penalty at all, and all honest votes at full strength | 64; 70 | 66; 68 |

After 20 rounds on seed 1, where the recall is about 15, single changes gave: only layers 0, 2 and 5, 52; all but layer 1, 31; no drift penalty, 54; a prior vote of 0.8, 54; full strength, 33; no momentum, 22;
the batch of `teacher`, 14; an outlier limit of 4, 9. So the six layers give the attackers the capacity, and the drift penalty helps them.

Without attackers, the last row has 93.1 / 71 and 92.2 / 70. None of these keeps the loss within 5 on both seeds, and the best removes a defense that other attacks need, so we built none. A fix probably belongs in the rule. The attackers' votes agree with each other, and with the last rounds' change on
the same clips. The gate also needs a measure of the highest false alarms, which its cross-entropy on clips without interference lacks.
