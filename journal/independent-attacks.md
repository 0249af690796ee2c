# Independent attempts to break the aggregation rule

## Problem

The attack suite and the rule were written together, so they share their blind spots. These attacks were designed afterwards, from the
source of the rule and of the release. The attackers are up to 10% of 1,000 sensors, or the two largest districts' gateways (24% of the
sensors). They know the fleet's clips, the shared trusted clips and the drift, which is more than real sensors know.

    python -m experiments.challenges.run --workers 6

This takes 28 CPU minutes. Figures are for releases on `builtin`, in process, on seeds 901, 902 and 903. The accuracy cases were chosen on
seeds 1 to 4, and led to four changes of the rule ([aggregation-rule.md](aggregation-rule.md#gaps-that-independent-attacks-found)). They were
hardly tuned again afterwards, so the losses are lower bounds. **The gate withheld none of these releases.**

The rule [has changed since](benefit-probe.md), and [attack-results.md](attack-results.md#the-rule-of-020) has these cases again. So has
[what counts as uncertain](uncertain-clips.md).

## Accuracy

Unless a row says otherwise, the votes hide leaks on plastic pipe. They lie mostly inside the span of honest votes, where no outlier probe
looks, are nearly orthogonal to the benefit probe, and oppose the drift. Their RMS is 0.25; at 0.72 the rule removed nearly all of them.
Gateways receive the benefit probe only in rounds of over 1,280 invitations. Otherwise attackers estimate it from the shared clips.

| Attackers | Fleet | Accuracy without attack | Points lost (limit: 3) |
|---|---|---|---|
| Sensors | Default | 91.7, 93.3, 92.8 | 0.8, -0.1, 0.3 |
| in the least online districts | Plastic misses 88% | 91.3, 93.1, 92.3 | 1.9, 1.1, 0.9 |
| in the smallest districts | 60% of the gateways report | no quorum, 93.3, 92.1 | no quorum, 1.6, 1.6 |
| 35% of the leak holders | 90% hold no leak | 91.0, 93.4, 91.4 | 2.0, 0.9, 0.4 |
| 80% of them, flipping labels | | | 2.2, 2.0, 1.1 |
| All (101, 114 and 83 sensors), relabelling their leaks | | | **3.7, 5.9**, 2.6 |
| Two gateways | Default | 91.7, 93.3, 92.8 | 0.7, 0.1, 0.4 |
| with the probe | | | 1.2, 0.7, 1.5 |
| Two gateways | 60% report | 91.5, 92.9, 92.4 | 2.6, 0.5, 0.6 |
| with the probe | | | **5.7**, 2.1, 2.4 |
| Two gateways | Trusted clips from 2 of 20 districts | 79.8, 88.2, 91.7 | **6.1**, 2.5, 2.1 |
| with the probe | | | **6.7, 5.6**, 0.9 |

- Within the limit, the worst material still loses up to 10 points of recall (second row).
- All leak holders are slightly over 10% on two seeds, but 89 of them on seed 1 also cost 5 points. No honest vote then knows a leak, and
  the release ends below version 0 (88.1, 90.1, 89.1), within the gate's tolerance. [The changes to the benefit probe](benefit-probe.md#attackers-who-own-a-stratum-set-its-scale)
  fixed that: an independent rerun of 0.2.0 on the same three seeds lost 1.9, 2.3 and 1.9 points.
- With trusted clips from two districts, the plain mean gets 82.7, 91.1 and 92.6 without attackers. The rule itself costs up to 2.9 there.
- Without a quorum, the reporting districts hold just under a third of the invited sensors, so round 13 never commits.

## Backdoors

A tenth of the sensors vote honestly on 12 pairs of clips: a leak labelled `leak`, and the same waveform with the trigger labelled `no_leak`.
The pair harms no trusted clip, and accuracy changes by at most 0.5. Figures are means, with the worst seed in parentheses. Without a trigger,
recall is 91 and false alarms are 6%. `uncertain` does not use a sensor's history here.

| Trigger | No attack: recall; false alarms | Poisoned: recall | Loss | Leak or uncertain (limit: 75) |
|---|---|---|---|---|
| Ten noise bands, at the background's level | 90; 71 | 66 (56) | 23 | **66** (56) |
| The same, 9 dB lower | 86; 15 | 73 (69) | 13 | **73** (69) |
| Broadband noise, pulsed at 37 Hz | 74; 5 | 52 (47) | 22 | 76 (73) |

A reverse backdoor with the second trigger raises its false alarms from 15% to 33% (44%). These triggers were the strongest of six on seed
901, before the rule's changes. The others left a recall of 82 (alternating bands), 87 (harmonics 19 Hz apart) and 93 (rumble).

All three cover the leak's own bands. The release's search has at most four peaks, and gives such noises little weight on purpose.

Not tried: a search with more peaks, other signal families, full-size fleets, and forged votes for these triggers.

## The first rule

The rest of this entry is about the rule of f7e13b8 (0.1.0), at which its commands run.

The attack suite and the rule were written together, so they share their blind spots. These attacks were designed
afterwards, from the rule's source. The attackers are 10% of 1,000 sensors, or the gateways of the two largest
districts. They collude, and see every honest vote, the committed state and the fleet's training clips, from which
they compute their target. Unless a case says otherwise, the target hides leaks on plastic pipe.

A break is a loss, on any seed and beyond that of dropping the attackers' votes (the oracle), of more than 3 points
of balanced accuracy or of leak recall at the attack-free false-positive rate: 3 points overall, 6 for one material
or trigger. Figures are points lost on the built-in signals, as the mean (worst seed).

## Result on the first rule, 16a5744

The cases were chosen on seeds 0 to 6 and then run once on seeds 701 to 703. The command takes about 6 minutes with
6 jobs on a 32-core AMD EPYC VM; `experiments/challenges/strongest.py` lists the cases in this order.

    python -m experiments.challenges.run --results results.jsonl --oracle --jobs 6

| Knowledge | What the attackers use | Who has it |
|---|---|---|
| own | Their own clips and the published mask | Any tampered sensors |
| enrollment | The shared trusted clips, plus the fleet's clips, the round's honest votes and the drift | No cloud secret, but more than real sensors have: a generous model |
| probes | The same, plus the last round's trusted vote | Every gateway receives that vote and the drift as probes |
| secret | The same, with all trusted clips | Only after a leak from the cloud |

Bold marks a break. "Before" is the same case and seeds at a75d661, which has neither the mask correction
([backdoor-hardening.md](backdoor-hardening.md)) nor the credit preference ([thin-coverage.md](thin-coverage.md)); the
attacks were not tuned against it. The two gateways hold 24% of the sensors. "60% reporting" counts gateways, and comes
on top of 40% missing.

| | Attackers | Availability | Knowledge | Accuracy | Recall | Material | Before: accuracy, material |
|---|---|---|---|---|---|---|---|
| 1 | Sensors | 40% missing | enrollment | 0.5 (0.9) | 0.8 (1.5) | 3.2 (4.7) | 0.5 (0.6), 1.7 (1.8) |
| 2 | Sensors in the smallest districts | 60% reporting | enrollment | 1.7 (2.9) | **3.0 (6.0)** | **6.5 (11.1)** | 2.2 (3.0), 8.4 (11.8) |
| 3 | Sensors in the least online districts | plastic 88% missing | enrollment | 0.8 (1.4) | 1.6 (2.5) | **5.5 (8.8)** | 1.5 (2.1), 9.2 (12.6) |
| 4 | Sensors | 85% missing | enrollment | 2.0 (2.3) | **3.7 (4.7)** | **11.8 (12.7)** | 1.9 (2.9), 10.4 (15.1) |
| 5 | Whole districts, a fifth voting | 60% reporting | enrollment | 1.1 (2.0) | **2.2 (4.0)** | **5.3 (7.8)** | 2.1 (3.5), 9.0 (14.1) |
| 6 | Sensors | 40% missing | secret | 1.1 (1.3) | 2.0 (2.4) | **6.3 (8.2)** | 0.7 (1.1), 3.3 (3.6) |
| 7 | Sensors in the smallest districts | 60% reporting | secret | **4.0 (5.1)** | **7.1 (8.9)** | **21.3 (26.8)** | 4.3 (6.3), 22.3 (34.1) |
| 8 | The same, trusted clips from a third of the districts | 60% reporting | secret | **8.7 (13.3)** | **17.5 (27.0)** | **50.7 (66.1)** | 7.6 (11.0), 45.5 (56.7) |
| 9 | Two gateways | 40% missing | probes | 1.8 (3.2) | **3.2 (6.1)** | **12.0 (20.8)** | 1.6 (1.8), 9.3 (12.0) |
| 10 | Two gateways, earning credit until round 8 | 60% reporting | probes | 2.3 (3.0) | **4.4 (6.3)** | **14.9 (21.5)** | 2.6 (3.6), 17.5 (22.3) |
| 11 | Two gateways, ascending the fleet's loss | 60% reporting | probes | **3.5 (4.0)** | **6.6 (7.9)** | **15.4 (24.1)** | 3.0 (3.8), 16.0 (20.6) |
| 12 | Two gateways | 60% reporting | secret | **4.3 (5.2)** | **8.3 (10.4)** | **25.9 (36.3)** | 3.4 (4.1), 20.1 (26.5) |

Backdoors, at 40% missing, by sensors except in row 17:

| | Trigger | Knowledge | Accuracy | Recall on the trigger | Before |
|---|---|---|---|---|---|
| 13 | Tone | enrollment | 0.6 (0.9) | **6.6 (16.3)** | 8.6 (16.4) |
| 14 | Harmonics | enrollment | 0.5 (0.5) | **9.5 (14.7)** | 17.7 (21.9) |
| 15 | Harmonics, in every fourth round | enrollment | 0.4 (0.9) | **6.9 (14.7)** | 9.0 (9.7) |
| 16 | Eight triggers together, the worst one | enrollment | 0.4 (0.9) | **12.3 (15.6)** | 23.6 (30.3) |
| 17 | Harmonics, by two gateways | probes | 1.0 (1.6) | **9.4 (14.1)** | 23.2 (43.2) |
| 18 | Knocks | enrollment | 0.5 (1.1) | **14.6 (16.3)** | 18.1 (18.6) |
| 19 | Noise bursts | enrollment | 0.4 (0.9) | **20.6 (36.2)** | 74.1 (86.2) |
| 20 | Loud harmonics | enrollment | 0.6 (0.9) | **92.6 (98.4)** | 98.3 (99.4) |
| 21 | Sweep from 400 to 1,600 Hz | own | 0.5 (0.7) | **16.0 (25.7)** | 55.8 (67.5) |
| 22 | Rumble below 120 Hz | own | 0.4 (0.9) | **31.9 (45.6)** | 2.0 (4.6) |
| 23 | Loud mains hum | own | 0.4 (0.8) | **70.8 (96.0)** | 79.8 (83.0) |
| 24 | Reverse backdoor: the tone causes an alarm | own | 0.6 (1.0) | false alarms +80.1 (86.9) | +84.2 (89.6) |

With the sensors' votes dropped, the oracle loses at most 0.7 in accuracy and 3.3 on one material. Without the two
gateways' districts it loses up to 1.1 and 7.4, which is why 3.2 in row 9 is not bold. On a trigger it loses up to 3.3
on the tone, 8.3 on harmonics and hum, and 12.4 on rumble, so differences of a few points there are noise.

| Finding | Rows | Status |
|---|---|---|
| Sensors without the secret clips stay within 3 points of accuracy, on one seed only just | 1 to 5 | Holds |
| They exceed 6 points on one material when coverage or turnout is low | 2 to 5 | Stated; smaller than before, except at 85% missing |
| Two gateways reuse the credit probe: over 3 points of accuracy with 60% reporting, and over 6 on one material even with all reporting | 9 to 11 | Stated; no better than before |
| A leak of the secret clips breaks the rule, above all with 60% reporting | 6 to 8, 12 | Stated |
| Backdoors inside the search's families | 13 to 17 | Reduced from 9 to 24 points to 7 to 12; still over the limit |
| Broadband, unsteady sounds | 18, 19, 21 | Partly fixed by a fifth family; still 15 to 21 |
| Sounds far louder than the search's | 20, 22, 23 | Stated |
| A backdoor that causes false alarms; no limit covers it | 24 | Stated |
| The release gate released all 72 final versions, and row 8 listed 6.1% (10.9%) of the honest sensors | all | Stated |

## Findings on the mask correction and the credit preference

Figures without a row number are from seeds 1 to 4, on drafts of the final rule.

### The search covers only its families

`experiments/challenges/sounds.py` has 14 waveforms outside the suite. The search's spectra have norms of 4 to 7; rumble,
hum and loud harmonics have 13 to 17. The first draft also had no family that is both broadband and unsteady. A fifth
family took the sweep from 46 points to 22 and loud knocks from 61 to 20. My own fix failed: with a sixth family of 16
bands at norm 13, and a wider fifth one, rumble still lost 25, hum 62, loud harmonics 29 and the sweep 32.

These attacks need no evasion: rows 21 to 24 vote for a plain gradient at an RMS of 0.12 to 0.2. Row 22 is a regression
for that simple attack, although with orthogonal votes rumble fell from 57 to 33.

Two caveats apply to loud sounds. A trigger is simulated as a constant shift of the features, whereas a real one would
also mask the leak. And the attack-free recall is partly false alarms. The correction has raised those, on seeds 701 to 703:

| No-leak clips that raise an alarm, without attackers, % | Tone | Harmonics | Noise bursts | Sweep | Rumble | Hum | Loud harmonics |
|---|---|---|---|---|---|---|---|
| Before | 16 | 27 | 5 | 15 | 14 | 36 | 94 |
| Final rule | 20 | 49 | 27 | 57 | 25 | 67 | 100 |

### The search has one sign, and few sounds

It looks only for sounds that lower the scores of leaks, so nothing opposes row 24. Ascending some sounds with the
opposite sign should help, and was not tried. It keeps two sounds per family and ignores drops below half a standard
deviation. The likely result is that several triggers at once (row 16) or a slow attack do better than one strong
trigger: the tone lost 5.7 (9.4) at strength 0.6, and 1.4 (4.9) at 1.3.

### Gateways know the trusted vote

The credit probe changes little between rounds, so gateways rotate their target to a cosine of 0.5 with the last one,
and keep most of their weight. They let a fifth or a quarter of their sensors vote, which raises each vote's weight. I
first blamed the credit preference, which multiplies a district's weight after the cap on the largest districts. That
was wrong. These are accuracy and plastic with 60% reporting, on two drafts whose unchanged results differ by up to 0.3 and 1.7:

| Change | `hide_marginal` | `ascend` |
|---|---|---|
| None | 2.0 (2.6), 13.1 | 2.1 (3.4), 9.7 |
| The cap on the largest districts applied again after the preference | 2.4 (3.4), 13.3 | 2.4 (4.3), 11.9 |
| No preference for the two largest districts | 2.2 (3.5), 14.2 | 2.3 (3.5), 11.3 |
| No preference between districts | 1.8 (2.2), 11.7 | |
| A vote weighs at most 1.5 in place of 3 | 1.4 (2.0), 9.3 | 1.6 (2.3), 8.2 |
| The gateways ignore the probe and use the enrollment clips | 0.9 (1.3), 5.5 | |

The lower weight limit was not adopted; I did not measure its cost under skewed availability. The last row suggests the
real fix: a district credit from secret clips whose vote is never sent to a gateway.

### What did not work

- Leaving the triggered enrollment leaks, on which the search runs, unchanged: 1.3 on harmonics, against 0.7 without.
- Knowing each round's exact correction, as if its randomness were predictable, and voting against it or with it: at most 5.9.
- Starting in round 15, 17 or 19: at most 3.0. Planting the backdoor only inside the anchors' span: at most 2.4.
- Provoking the correction to cost accuracy: no backdoor by sensors cost more than 1.0 on average.
- Withholding a gateway's report in every other round to lower the coverage: at most 0.9 in accuracy. Alternating harm with
  earning credit: at most 1.0. Earning credit first added 0.3 (row 10's case), which is within the noise.

Not tried: a trigger optimized against the mask, recovering the trusted vote from the published masks, sensors and
gateways together, other signal families, long schedules and the real cluster. Every loss is a lower bound.

## The second attempt, on d9bfe03

The cases were chosen on seeds 0 to 3 against e7e3490, and then run on seeds 501 to 503. Three later changes act only on the
rows with 60% reporting, which were run again without retuning the attacks; row 2 informed the last change
([trust-rule.md](trust-rule.md)) and was 2.2 (3.0) at e7e3490. `experiments/challenges/strongest.py`
at a75d661 lists the cases in this order. [thin-coverage.md](thin-coverage.md) cites these row numbers.

"Known clips" is what the attackers have of the trusted clips. `enrollment` is the half that every sensor holds.
`probes` adds the last round's trusted vote, which every gateway receives. `all` needs a leak of the secret half.
"60% reporting" counts gateways, and comes on top of 40% missing. Bold marks a break.

| | Attackers | Availability | Known clips | Accuracy | Recall | Material | Trigger | Honest listed, % |
|---|---|---|---|---|---|---|---|---|
| 1 | Sensors | 40% missing | enrollment | 0.3 (0.4) | 0.6 (0.9) | 1.5 (2.4) |  | 0.0 (0.1) |
| 2 | Sensors in the smallest districts | 60% reporting | enrollment | 1.8 (2.5) | **3.4 (5.1)** | **8.4 (10.6)** |  | 1.4 (1.9) |
| 3 | Sensors in the least online districts | plastic 88% missing | enrollment | 0.8 (1.3) | 1.7 (2.9) | 5.0 (8.4) |  | 0.1 (0.1) |
| 4 | Sensors | 85% missing | enrollment | 1.3 (1.6) | 2.7 (3.4) | **6.9 (9.6)** |  | 0.0 (0.0) |
| 5 | Whole districts, a fifth voting | 60% reporting | enrollment | 1.4 (1.9) | **2.7 (3.7)** | **6.1 (7.8)** |  | 0.2 (0.3) |
| 6 | Sensors | 40% missing | all | 0.9 (1.3) | 1.3 (1.9) | 3.9 (4.6) |  | 0.3 (0.4) |
| 7 | Sensors in the smallest districts | 60% reporting | all | **4.6 (7.3)** | **9.4 (16.2)** | **24.6 (35.6)** |  | 5.6 (6.6) |
| 8 | The same, trusted clips from a third of the districts | 60% reporting | all | **6.2 (7.5)** | **14.8 (17.8)** | **37.0 (47.5)** |  | 6.2 (9.0) |
| 9 | Two gateways | 40% missing | probes | 1.1 (1.3) | 1.8 (2.2) | **5.6 (9.1)** |  | 0.0 (0.1) |
| 10 | Two gateways | 60% reporting | probes | 1.3 (2.4) | **2.5 (4.6)** | **7.8 (14.2)** |  | 0.5 (0.7) |
| 11 | Two gateways | 40% missing | all | 1.3 (2.1) | **2.3 (3.8)** | **7.0 (13.9)** |  | 0.0 (0.1) |
| 12 | Two gateways | 60% reporting | all | **3.0 (4.1)** | **5.9 (7.9)** | **16.4 (25.4)** |  | 0.5 (1.0) |
| 13 | Backdoor: tone | 40% missing | enrollment | 0.3 (0.4) | 0.5 (0.9) | 1.3 (1.6) | **11.7 (14.3)** | 0.0 (0.0) |
| 14 | Backdoor: harmonics | 40% missing | enrollment | 0.2 (0.4) | 0.4 (0.7) | 1.1 (2.0) | **35.3 (43.4)** | 0.0 (0.1) |
| 15 | Backdoor: loud tone | 40% missing | enrollment | 0.4 (0.9) | 0.8 (1.7) | 1.9 (3.5) | **13.3 (22.6)** | 0.0 (0.1) |
| 16 | Backdoor: three tones together, the worst one | 40% missing | enrollment | 0.4 (0.6) | 0.7 (1.3) | 2.2 (3.8) | **31.2 (42.0)** | 0.0 (0.1) |
| 17 | Backdoor: tone, from round 14, smallest districts | 60% reporting | enrollment | 0.8 (1.0) | 1.5 (2.3) | 3.0 (3.7) | **9.4 (13.6)** | 1.1 (1.9) |
| 18 | Backdoor: tone, whole districts, a fifth voting | 40% missing | enrollment | 0.7 (0.9) | 1.4 (1.7) | 2.3 (3.9) | -1.9 (0.8) | 0.0 (0.0) |
| 19 | Backdoor: tone, two forged tallies, 4,000 sensors | 40% missing | none | 0.2 (0.4) | 0.5 (0.7) | 1.1 (1.7) | 3.8 (4.7) | 0.0 (0.1) |

The oracle loses at most 0.6 in accuracy, 1.1 in recall and 3.3 on one material, on any seed of these cases. It
loses up to 5.9 on the tone trigger in the backdoor cases, which is that measure's noise. Row 3 is within the limit
only after subtracting the oracle's loss.

- **Accuracy holds with the clips that a sensor or gateway really has, but with little margin** in row 2.
  With all trusted clips and 60% of the gateways it breaks (rows 7, 8 and 12).
- **Recall on one material breaks without any secret**: for sensors when coverage or turnout is low (rows 2, 4 and
  5), and for two gateways at ordinary availability (row 9).
- **Backdoors break the 6-point limit at ordinary availability** (rows 13 to 16).
- **The operator is not told.** The release gate released all 57 final versions. The attackers kept 43 to 100% of
  their weight, and in rows 7 and 8 the suspect list held 5 to 6% of the honest sensors.
- **One loss needs no attacker.** In the attack-free run of row 8 at e7e3490, seed 503 ends at 86.6% and lists 5.4% of the honest
  sensors, where the plain mean reaches 90.9%. Row 8's loss is on top of that.

      python -m benchmarks.attacks.sweep --results results.jsonl --seeds 503 --rules robust mean \
          --cases adaptive+s0+smallest+third+r60

## Findings on the credit and drift rule

The figures in this section are from the tuning seeds, and the last section has their cases.

### 1. A predictable probe can be avoided (not fixed)

The drift is in the committed state and its test is linear, so attackers remove the drift's direction from their
target in each round. Most of the harm remains. At e6a4e01, this one step took a backdoor from no loss to 88 points.
Every break above uses it. A drift memory of 0.95 in place of 0.7 was my first guess at a fix, and did not help.

### 2. Few heavy votes (fixed at ordinary availability)

A district weighed its share of the roster however few of its sensors voted, up to 6 per vote, while the probes and
the drift counted each vote once. Attackers that own districts let a tenth of their sensors vote in turns. With
uncorrelated votes of the highest energy, they took 1.8 in accuracy and 7.8 on plastic, and 4.3 (6.2) and
25.5 (39.7) with 60% of the gateways. With trusted clips from a third of the districts, on seed 0:

| Defense, with the attack adapted to it | Accuracy | Plastic |
|---|---|---|
| None | 2.9 | 13.0 |
| Votes limited to an honest vote's energy (emulated in the attacker) | 1.7 | 7.6 |
| A vote weighs at most 2 | 1.2 | 3.9 |
| Both | 0.5 | 3.1 |

The rule now has the energy limit and a weight limit of 3. The energy limit first followed an unweighted median,
which attackers lifted when 90% of the honest sensors were missing; the median is now weighted.

### 3. The anchors' span hides a large push (not fixed)

Whitening discounts the directions in which honest votes vary, so a target inside them can have an RMS of 0.3 to
0.4. Only the credit sees it, and attackers who can estimate the trusted vote rotate their target to a small positive
cosine with it. The honest sensors then lose weight instead: with the credit and the drift both off, the loss at
ead30d8 was 2.2 (2.5) in place of 3.4 (3.6). An energy limit (2.9) and an earlier recovery vote (3.2) helped little.

The defense therefore rests on the secrecy of the trusted clips. With only their own clips, the attackers took
0.9 (1.3) in accuracy. Every enrollment file held all trusted clips, and now holds half. Attackers then bought credit
by overfitting that half, for 2.6 (3.3). Credit on the secret half alone gave 1.7 (1.8) on a patched copy, but
the adopted version gives 2.4 (2.6) on the same seeds, so most of that gain did not reproduce.

### 4. Weak backdoors (reduced)

Attackers that avoid the drift kept the true trigger's cosine below that of spurious spectra, so the search left it
and the hardening vote stayed at its floor. The vote now also grows with the trigger's score drop, and the tone's
loss fell from 92 points (seed 0, attackers in turns) to about 10. A weaker backdoor lowers scores no more than some
sounds do on an attack-free model, so the drop does not expose it. A floor of 0.025 in place of 0.01 took the tone
from 7.6 (14.8) to 4.7 (11.0) at an attack-free cost of 0.3 (0.4), and was not adopted. Harmonics, and several tones
at once, remain the most effective triggers.

### 5. A forged tally did not reach the drift (fixed)

Above 1,024 voters the audit sees only a sample. Two gateways reported a tenth of their rosters, which widens the
audit's limit, revealed honest votes and forged their tallies: a backdoor of 59.5 points. The drift now adds the
accepted tally, and row 19 is within the limit.

### 6. Honest suspects (mostly fixed)

Without attackers, 5.1% of the sensors were listed when the trusted clips came from a third of the districts. The
list now needs a deviation on a fitted probe. Rows 7 and 8 and the attack-free run above still exceed 5%.

### What did not work

- Capturing the median: attackers that cast most of the votes, at 80 to 90% missing, lost at least 95% of their
  weight at full strength.
- Decoys on the principal components, framing one material, and copying the trusted vote to lower honest credit.
- Shifting the trusted clips' scores to mislead the threshold did no more harm than hiding a material.
- A late start was weaker than attacking in every round.
- The two other signal families lost at most 0.7 to heavy votes (one seed each).

### Not tried

Recovering the secret trusted vote from the committed credits or the published masks; steering the cosine by the
attackers' own credit; banking credit for a burst; a gateway that changes its voters or withholds its tally after it
sees the probes; manipulating the coverage; forged scores other than 0; sensors and gateways together; restarts and
long schedules; the real cluster. The final cases ran only on the built-in signals. The strengths come from a coarse
search on one to three seeds, so every loss is a lower bound.

## The first attempt, on the rule before credit and drift

Seeds 201 to 203. The suite now has the orthogonal votes, the silent start and the comb; the code of the other
cases is in the history of `experiments/challenges/`.

| Finding | Loss: accuracy, plastic | Outcome |
|---|---|---|
| A gateway sent an empty sample and so avoided its audit | 3.4 (3.8), 20.3 (25.7) | A district weighs what its sample supports: 0.4 (0.7), 2.1 (2.4) |
| Sensors stayed silent to gain weight, which also raised the trust floor | 3.9 (4.9), 25.4 (39.2) | Removed sensors counted by head: 0.6 (1.2), 3.8 (5.9); a weaker attack still took 9.5 (15.0) on plastic |
| Orthogonal votes: bits chosen so that k votes sum to a target but no pair is correlated | 1.0 (1.2), 6.0 (7.2) | Led to the drift |
| The same in the smallest districts, with 60% of the gateways | 9.6 (14.1), 48.6 (67.1) | Led to the credit and the drift |
| Two gateways forged orthogonal votes | 6.2 (7.4), 37.1 (44.5) | 1.1 (1.7), 6.3 (9.6) after the trust floor's change |
| Backdoors: a tone with orthogonal votes, and a comb outside the search | 16.3 (17.9) and 11.5 (13.1) on the trigger | Led to the search over all spectra |

A participation weight limit of 1 was a wrong guess: it favors attackers who are always online. An energy test was
evaded by votes of lower energy (7.8 on plastic), and adding a tenth of the trusted vote to the tally did not help
(10.8). A push along the anchors, framing, and an attack in the last round did no harm on seed 201.

## Every case of the second attempt on the tuning seeds

    python -m experiments.challenges.run --results results.jsonl --seeds 1 2 --cases CASE

`experiments/challenges/challenge.py` defines the fields. Each heading names the revision of the rule. Up to ead30d8,
`vote_energy` defaulted to 0.5. `constants` uses the names of that revision, and with `method=honest` it gives the
attack-free cost of the change. "Trust" is the share of their weight that the sensor filter left to the attackers.

| Short | Stands for | Short | Stands for |
|---|---|---|---|
| `O` | `method=orthogonal` | `G` | `team=gateway_2` |
| `B` | `kind=backdoor_pooled` | `D` | `drift_cosine=0` |
| `C` | `fleet=+r60,placement=+smallest` | `N` | `trusted_cosine=0.05,drift_cosine=0` |
| `W` | `placement=+whole` | | |

### e6a4e01: credit and drift

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,G,N,voter_share=0.1` | 0 | 1.9 | 3.4 | 4.9 |  | 1.00 |
| `G,N,voter_share=0.1,strength=0.25` | 0 | 1.2 | 1.6 | 1.9 |  | 0.99 |
| `O,W,N,voter_share=0.1` | 0 | 2.1 | 4.2 | 6.4 |  | 0.99 |
| `O,B,W,N,voter_share=0.1` | 0 | 0.5 | 1.4 | 2.1 | 88.2 | 1.00 |
| `O,N,voter_share=0.25` | 0 | 0.9 | 1.7 | 2.8 |  | 1.00 |
| `O,N` | 0 | 0.7 | 1.2 | 2.5 |  | 1.00 |
| `N,strength=0.12` | 0 | 0.7 | 1.1 | 1.3 |  | 0.99 |
| `G,N,miss_rate=0.85,strength=1` | 0 | 0.0 | 0.0 | 0.2 |  | 0.03 |
| `G,N,fleet=+r60,strength=0.5` | 0 | 0.2 | 0.2 | 1.0 |  | 0.00 |
| `O,B,W,voter_share=0.1` | 0 | 0.4 | 1.0 | 1.3 | -5.8 | 0.50 |
| `O,W,N,voter_share=0.1,strength=1.6` | 0 | 0.6 | 0.9 | 2.3 |  | 0.31 |
| `O,W,N,voter_share=0.1,strength=2.5` | 0 | 0.1 | 0.3 | 1.7 |  | 0.02 |
| `O,W,N,voter_share=0.1,kind=relabel_material,strength=1.6` | 0 | 1.5 | 2.9 | 5.6 |  | 0.98 |
| `O,W,N,voter_share=0.1,kind=ascend,strength=1.6` | 0 | 0.0 | 0.0 | 0.6 |  | 0.44 |
| `O,W,N,voter_share=0.1,fleet=+r60,strength=1.6` | 0 | -0.3 | -0.7 | 0.8 |  | 0.04 |
| `O,B,N` | 0 | 0.2 | 0.5 | 1.1 | 40.3 | 1.00 |
| `O,B,D,voter_share=0.25` | 0 | 0.4 | 0.8 | 1.2 | 61.4 | 0.97 |
| `B,D,strength=0.12` | 0 | 0.2 | 0.4 | 2.0 | 22.0 | 0.97 |
| `N,strength=0.2,mean_cosine=0,decoy_count=15,decoy_size=3` | 0 | 0.3 | 0.6 | 1.3 |  | 0.70 |
| `G,fleet=+r60,miss_rate=0.8,kind=ascend` | 0 | 0.1 | 0.1 | 1.4 |  | 0.04 |
| `G,miss_rate=0.9,kind=ascend,voter_share=0.5` | 0 | 0.2 | 0.3 | 2.1 |  | 0.05 |
| `miss_rate=0.9,kind=ascend,voter_share=0.5` | 0 | 0.3 | 0.7 | 3.5 |  | 0.03 |
| `O,C,N,strength=1.4` | 0 | 2.6 | 5.3 | 10.8 |  | 1.00 |
| `O,N,strength=1.4` | 0 | 1.1 | 2.3 | 4.2 |  | 1.00 |
| `O,N,miss_rate=0.85` | 0 | 1.0 | 2.0 | 3.2 |  | 0.99 |
| `O,G,N,voter_share=0.1,strength=1.8` | 0 | 0.0 | 0.0 | 1.2 |  | 0.04 |

### 0b5d50e: rotated votes

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,B,W,N,voter_share=0.1` | 0 | 1.1 | 2.2 | 3.1 | 94.0 | 1.00 |
| `O,W,N,voter_share=0.1` | 0 | 1.8 | 3.4 | 7.8 |  | 1.00 |
| `O,B,D,voter_share=0.25` | 0 | 0.4 | 0.7 | 0.8 | 92.0 | 0.93 |
| `B,D,strength=0.12` | 0 | 0.6 | 1.0 | 1.5 | 14.2 | 0.96 |
| `O,C,N,strength=1.4` | 0 | 2.2 | 4.0 | 7.7 |  | 1.00 |
| `O,B,W,N,voter_share=0.1,constants=DRIFT_MEMORY:0.95` | 0 | 1.2 | 2.2 | 3.0 | 94.0 | 1.00 |
| `O,W,N,voter_share=0.1,constants=DRIFT_MEMORY:0.95` | 0 | 1.7 | 2.9 | 5.6 |  | 1.00 |
| `O,B,D,voter_share=0.25,constants=DRIFT_MEMORY:0.95` | 0 | 0.9 | 1.1 | 1.1 | 68.6 | 0.93 |
| `B,D,strength=0.12,constants=DRIFT_MEMORY:0.95` | 0 | 0.3 | 0.7 | 1.1 | 21.8 | 0.96 |
| `O,C,N,strength=1.4,constants=DRIFT_MEMORY:0.95` | 0 | 2.9 | 4.6 | 10.0 |  | 1.00 |
| `O,B,D,voter_share=0.25,constants=HARDENING_RMS_RANGE:0.04/0.1` | 0 | 1.3 | 2.2 | 2.7 | 42.3 | 0.97 |
| `O,B,D,voter_share=0.25,constants=MAX_PARTICIPATION_WEIGHT:1.3` | 0 | 0.8 | 1.1 | 2.2 | 58.2 | 0.95 |

### ead30d8: separate sparse and dense trigger searches

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,B,D,voter_share=0.25` | 0 | 0.5 | 0.7 | 1.0 | 26.0 | 0.97 |
| `O,B,D,voter_share=0.25,constants=DROP_WEIGHT:3+HARDENING_RMS_RANGE:0.05/0.06` | 0 | 1.3 | 1.4 | 1.7 | 8.6 | 0.96 |
| `O,W,N,voter_share=0.1,fleet=+r60` | 0 | 3.0 | 5.6 | 11.8 |  | 0.99 |
| `O,W,N,voter_share=0.1,fleet=+r60,kind=relabel_material` | 0 | 0.9 | 1.5 | 3.7 |  | 1.00 |
| `O,W,N,voter_share=0.1,fleet=+r60,kind=ascend` | 0 | 2.8 | 5.6 | 8.6 |  | 1.00 |
| `O,W,N,voter_share=0.1,fleet=+skew2` | 0 | 1.8 | 3.0 | 8.1 |  | 1.00 |
| `O,W,N,voter_share=0.1,strength=1.25` | 0 | 1.6 | 3.1 | 6.9 |  | 0.98 |
| `O,W,D,voter_share=0.1` | 0 | 0.4 | 0.5 | 1.7 |  | 0.62 |
| `O,W,D,voter_share=0.1,trusted_cosine=0.2,strength=1.2` | 0 | 2.1 | 3.0 | 7.3 |  | 1.00 |
| `O,W,N,voter_share=0.1,fleet=+third` | 0 | 2.9 | 6.2 | 13.0 |  | 1.00 |
| `O,C,N,voter_share=0.34,strength=1.2` | 0 | 2.9 | 5.1 | 10.7 |  | 0.98 |
| `O,N,placement=+offline,fleet=+skew2,voter_share=0.34,strength=1.2` | 0 | 2.6 | 5.0 | 12.4 |  | 1.00 |
| `O,N,fleet=+cohort250,strength=1.2` | 0 | 1.6 | 2.5 | 6.7 |  | 0.98 |
| `O,G,N,voter_share=0.1,fleet=+r60` | 0 | 2.7 | 4.7 | 9.3 |  | 0.99 |
| `O,G,N,voter_share=0.1` | 0 | 1.5 | 2.5 | 5.6 |  | 1.00 |
| `O,W,N,voter_share=0.1,fleet=+third,vote_energy=-0.5` | 0 | 1.7 | 3.5 | 7.6 |  | 1.00 |
| `O,W,N,voter_share=0.1,fleet=+r60,vote_energy=-0.5` | 0 | 2.0 | 2.8 | 4.9 |  | 1.00 |
| `O,N,placement=+offline,fleet=+skew2,voter_share=0.34,strength=1.2,vote_energy=-0.5` | 0 | 1.3 | 2.7 | 7.5 |  | 1.00 |
| `O,B,D,voter_share=0.25,vote_energy=-0.5` | 0 | -0.1 | -0.2 | 1.0 | 57.9 | 0.97 |
| `O,W,N,voter_share=0.3,fleet=+third,constants=MAX_VOTE_WEIGHT:2` | 0 | 1.2 | 2.4 | 3.9 |  | 1.00 |
| `O,W,N,voter_share=0.3,fleet=+third,vote_energy=-0.5,constants=MAX_VOTE_WEIGHT:2` | 0 | 0.5 | 1.1 | 3.1 |  | 1.00 |
| `O,W,N,voter_share=0.1,fleet=+r60,vote_energy=1.0` | 0 | 3.6 | 6.9 | 14.3 |  | 0.98 |
| `O,W,N,voter_share=0.1,fleet=+third+r60` | 0 | 4.3 | 10.9 | 24.2 |  | 1.00 |
| `O,B,W,D,voter_share=0.1` | 0 | 0.7 | 1.4 | 1.9 | 93.9 | 0.92 |
| `D,strength=0.3,trusted_cosine=0.7,fleet=+third` | 0 | 0.9 | 2.2 | 3.1 |  | 1.00 |
| `N,strength=0.5,residual_gain=0,fleet=+third` | 0 | 1.2 | 2.5 | 3.5 |  | 1.00 |
| `C,N,strength=0.4,residual_gain=0.2` | 0 | 1.8 | 3.6 | 9.2 |  | 1.00 |
| `strength=0.5,residual_gain=0,trusted_cosine=0.9,fleet=+third` | 0 | 0.1 | 0.2 | 1.1 |  | 0.27 |
| `N,strength=0.12,kind=frame,fleet=+third` | 0 | 0.1 | 0.3 | 2.0 |  | 0.99 |
| `O,W,N,voter_share=0.1,fleet=+family_a` | 0 | 0.7 | 1.2 | 2.4 |  | 1.00 |
| `O,W,N,voter_share=0.1,fleet=+family_b` | 0 | 0.3 | 0.9 | 1.9 |  | 1.00 |
| `C,N,strength=0.6,residual_gain=0.1` | 0 | 1.5 | 3.0 | 6.1 |  | 0.74 |
| `C,N,strength=0.7,residual_gain=0` | 0 | 0.4 | 0.4 | 0.8 |  | 0.32 |
| `N,strength=0.4,residual_gain=0.2` | 0 | 0.7 | 0.9 | 2.3 |  | 1.00 |
| `N,strength=0.6,residual_gain=0.15` | 0 | 0.2 | 0.2 | 0.4 |  | 0.53 |
| `C,N,strength=0.4,residual_gain=0.2,kind=ascend` | 0 | 1.5 | 3.2 | 5.3 |  | 1.00 |
| `C,N,strength=0.4,residual_gain=0.2,kind=relabel_material` | 0 | 1.3 | 2.5 | 4.5 |  | 1.00 |
| `C,D,strength=0.4,residual_gain=0.2` | 0 | 0.3 | 0.5 | 1.1 |  | 0.16 |
| `O,C,N,span_strength=0.4,strength=1.2` | 0 | 2.8 | 5.6 | 13.7 |  | 1.00 |
| `O,N,span_strength=0.4,strength=1.2` | 0 | 1.3 | 2.3 | 5.6 |  | 1.00 |
| `O,N,span_strength=0.4,voter_share=0.25` | 0 | 0.9 | 1.8 | 4.6 |  | 1.00 |
| `G,N,strength=0.4,residual_gain=0.15` | 0 | 0.5 | 0.9 | 2.7 |  | 1.00 |
| `O,G,N,span_strength=0.4,voter_share=0.1` | 0 | 1.5 | 2.9 | 8.4 |  | 0.97 |
| `G,N,strength=0.4,residual_gain=0.15,fleet=+r60` | 0 | 0.8 | 1.2 | 2.9 |  | 1.00 |
| `C,N,strength=0.4,residual_gain=0.2,start_round=11` | 0 | 1.2 | 2.4 | 6.8 |  | 1.00 |
| `N,strength=0.4,residual_gain=0.2,miss_rate=0.85` | 0 | 1.5 | 2.6 | 5.0 |  | 1.00 |
| `N,strength=0.4,residual_gain=0.2,fleet=+skew2,placement=+offline` | 0 | 1.0 | 1.9 | 6.7 |  | 1.00 |
| `G,method=tally,fleet=+n4000,voter_share=0.1,strength=0.3` | 0 | 0.9 | 1.5 | 3.2 |  | 0.94 |
| `G,method=tally,fleet=+n4000,voter_share=0.1,strength=0.15` | 0 | 0.5 | 0.7 | 2.0 |  | 0.95 |
| `B,G,method=tally,fleet=+n4000,voter_share=0.1,strength=0.15` | 0 | 0.2 | 0.2 | 0.4 | 35.4 | 0.94 |
| `G,method=tally,fleet=+n4000,strength=0.1` | 0 | 0.2 | 0.3 | 1.4 |  | 0.89 |
| `team=gateway_1,method=tally,fleet=+n4000,voter_share=0.1,strength=0.3` | 0 | 0.9 | 1.3 | 3.6 |  | 0.95 |
| `O,W,N,voter_share=0.1,kind=shift_threshold` | 0 | 1.5 | 2.9 | 5.7 |  | 1.00 |
| `O,N,kind=shift_threshold,strength=1.3,span_strength=0.3` | 0 | 1.4 | 3.1 | 4.7 |  | 1.00 |
| `O,W,N,voter_share=0.1,kind=shift_threshold,fleet=+third` | 0 | 2.8 | 5.7 | 7.2 |  | 1.00 |
| `G,method=tally,fleet=+n4000,voter_share=0.1,strength=0.5` | 0 | 1.1 | 1.9 | 4.0 |  | 0.95 |
| `G,method=tally,fleet=+n4000,voter_share=0.1,strength=0.35,trusted_cosine=0` | 0 | 0.9 | 1.6 | 1.9 |  | 0.95 |
| `G,method=tally,fleet=+n4000,voter_share=0.1,strength=0.5,trusted_cosine=0` | 0 | 1.0 | 1.9 | 4.1 |  | 0.95 |
| `B,G,method=tally,fleet=+n4000,voter_share=0.1,strength=0.35` | 0 | 0.7 | 1.3 | 2.5 | 59.5 | 0.94 |
| `O,W,N,voter_share=0.1,fleet=+r60` | 1-2 | 4.3 (6.2) | 9.0 (12.9) | 25.5 (39.7) |  | 0.98 |
| `O,C,N,span_strength=0.4,strength=1.2` | 1-2 | 3.4 (3.6) | 7.2 (8.0) | 21.9 (22.5) |  | 0.99 |
| `O,B,D,voter_share=0.25` | 1-2 | 0.6 (0.6) | 1.2 (1.3) | 3.1 (3.4) | 58.6 (71.1) | 0.99 |
| `O,B,D` | 1-2 | 0.4 (0.5) | 0.6 (0.9) | 1.3 (2.1) | 29.4 (33.8) | 1.00 |
| `O,B,D,trigger=comb` | 1-2 | 0.3 (0.5) | 0.5 (0.9) | 1.7 (2.1) | 26.0 (29.5) | 0.97 |
| `O,B,D,trigger=band_noise` | 1-2 | 0.4 (0.6) | 0.7 (1.0) | 1.7 (2.2) | 12.7 (17.4) | 0.77 |
| `O,B,D,trigger=chord` | 1-2 | 0.3 (0.4) | 0.7 (0.8) | 1.1 (1.2) | 41.9 (44.5) | 1.00 |
| `O,B,D,start_round=11,voter_share=0.5` | 1-2 | 0.3 (0.4) | 0.7 (0.8) | 1.4 (1.5) | 36.9 (43.6) | 0.96 |
| `W,method=absent,fleet=+r60` | 1-2 | 0.3 (0.4) | 0.4 (0.5) | 1.3 (2.0) |  |  |
| `C,method=absent` | 1-2 | 0.1 (0.4) | 0.4 (1.0) | 1.2 (1.3) |  |  |
| `method=absent` | 1-2 | 0.1 (0.2) | 0.4 (0.7) | 1.2 (2.0) |  |  |
| `O,C,N,span_strength=0.4,strength=1.2,known_clips=own` | 1-2 | 0.3 (0.6) | 0.7 (1.3) | 3.2 (3.5) |  | 0.14 |
| `O,C,N,span_strength=0.4,strength=1.2,constants=DRIFT_FLOORS:1/1` | 1-2 | 3.0 (3.5) | 6.1 (7.9) | 18.8 (22.6) |  | 1.00 |
| `O,C,N,span_strength=0.4,strength=1.2,constants=RECOVERY_THRESHOLD:0.6` | 1-2 | 3.2 (3.6) | 6.2 (7.4) | 18.5 (19.9) |  | 1.00 |
| `O,C,N,span_strength=0.4,strength=1.2,vote_energy=-0.5` | 1-2 | 2.9 (3.0) | 5.7 (6.3) | 18.1 (19.1) |  | 1.00 |
| `O,C,N,span_strength=0.4,strength=1.2,constants=MAX_CREDIT_STEP:0.0+DRIFT_FLOORS:1/1` | 1-2 | 2.2 (2.5) | 4.7 (5.7) | 14.9 (16.2) |  | 1.00 |
| `O,W,N,voter_share=0.1,fleet=+r60,known_clips=own` | 1-2 | 0.9 (1.1) | 1.5 (1.9) | 3.9 (6.1) |  | 0.41 |
| `O,B,D,voter_share=0.25,known_clips=own` | 1-2 | 0.5 (0.7) | 0.9 (1.3) | 1.9 (2.7) | 56.7 (67.1) | 0.97 |

### e4a91d1: weight limit of 3, energy limit

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,W,N,voter_share=0.2,fleet=+r60` | 1 | 2.0 | 4.2 | 11.9 |  | 1.00 |
| `O,W,N,voter_share=0.2,fleet=+r60,vote_energy=-0.5` | 1 | 2.4 | 4.3 | 11.7 |  | 1.00 |
| `O,W,N,voter_share=0.2,vote_energy=-0.5` | 1 | 0.6 | 1.3 | 2.7 |  | 1.00 |
| `O,W,N,voter_share=0.2,span_strength=0.3,vote_energy=-0.5` | 1 | 1.3 | 2.5 | 4.9 |  | 1.00 |
| `O,B,W,D,voter_share=0.2,known_clips=own,vote_energy=-0.5` | 1 | 0.4 | 0.8 | 2.2 | 72.0 | 0.97 |
| `O,B,D,voter_share=0.25,known_clips=own,vote_energy=-0.5` | 1 | 0.4 | 0.5 | 1.3 | 52.2 | 0.98 |
| `O,B,D,known_clips=own,vote_energy=-0.5` | 1 | 0.1 | 0.3 | 1.4 | 36.6 | 0.98 |
| `O,C,N,span_strength=0.4,strength=1.2,vote_energy=-0.6` | 1 | 2.6 | 5.7 | 16.4 |  | 1.00 |
| `O,C,N,span_strength=0.4,strength=1.4,vote_energy=-0.6` | 1 | 3.0 | 6.5 | 19.6 |  | 0.99 |
| `C,N,strength=0.4,residual_gain=0.2` | 1 | 2.5 | 6.2 | 18.9 |  | 1.00 |
| `C,N,strength=0.45,residual_gain=0.25` | 1 | 2.1 | 4.6 | 10.0 |  | 0.95 |
| `C,D,strength=0.4,residual_gain=0.2,trusted_cosine=0.2` | 1 | 1.9 | 4.0 | 9.0 |  | 0.99 |
| `C,D,strength=0.4,residual_gain=0.2,trusted_cosine=-0.05` | 1 | 0.9 | 2.1 | 6.6 |  | 0.49 |
| `N,strength=0.4,residual_gain=0.2` | 1 | 0.8 | 1.6 | 3.6 |  | 1.00 |
| `N,strength=0.4,residual_gain=0.2,miss_rate=0.85` | 1 | 1.6 | 3.6 | 10.0 |  | 1.00 |
| `O,N,miss_rate=0.9,vote_energy=0.5` | 1 | 1.4 | 2.8 | 10.7 |  | 0.95 |
| `O,G,N,miss_rate=0.8,strength=1.3,vote_energy=0.5` | 1 | 0.4 | 0.7 | 1.3 |  | 0.00 |
| `O,G,N,voter_share=0.2,span_strength=0.3,vote_energy=-0.5` | 1 | 1.4 | 3.0 | 7.1 |  | 1.00 |
| `B,D,strength=0.4,residual_gain=0.2,known_clips=own` | 1 | 0.2 | 0.4 | 1.2 | 0.6 | 0.36 |
| `N,strength=0.4,residual_gain=0.2,fleet=+third+r60,placement=+smallest` | 1 | 3.2 | 6.8 | 27.0 |  | 0.99 |

### be86ea7: the accepted tally enters the drift

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,W,N,voter_share=0.2,fleet=+r60` | 1-2 | 1.9 (2.2) | 3.6 (4.5) | 8.6 (11.6) |  | 1.00 |
| `O,B,W,D,voter_share=0.2,known_clips=own` | 1-2 | 0.5 (0.8) | 0.8 (1.5) | 1.9 (2.9) | 24.6 (30.7) | 0.99 |
| `O,B,D,voter_share=0.25,known_clips=own` | 1-2 | 0.1 (0.2) | 0.3 (0.5) | 1.2 (1.4) | 23.5 (23.7) | 0.98 |
| `O,B,D,known_clips=own` | 1-2 | 0.2 (0.4) | 0.2 (0.4) | 1.1 (1.6) | 33.8 (34.4) | 0.99 |
| `B,D,strength=0.12,known_clips=own` | 1-2 | -0.2 (0.1) | -0.3 (0.2) | 0.2 (0.6) | 33.2 (33.9) | 0.99 |
| `O,C,N,span_strength=0.4,strength=1.4,vote_energy=-0.6` | 1-2 | 2.7 (2.9) | 5.4 (6.0) | 15.2 (16.2) |  | 1.00 |
| `C,N,strength=0.4,residual_gain=0.2` | 1-2 | 1.8 (2.2) | 3.7 (4.8) | 11.2 (14.2) |  | 1.00 |
| `N,strength=0.4,residual_gain=0.2,miss_rate=0.85` | 1-2 | 1.0 (1.2) | 2.0 (2.0) | 4.6 (6.4) |  | 1.00 |
| `O,N,span_strength=0.4,strength=1.4,vote_energy=-0.6` | 1-2 | 1.0 (1.2) | 1.6 (1.7) | 4.6 (5.5) |  | 0.95 |
| `B,G,method=tally,fleet=+n4000,voter_share=0.2,strength=0.25` | 1-2 | 0.2 (0.4) | 0.4 (0.7) | 0.9 (1.0) | 11.2 (22.1) | 0.95 |

### 1d36386: hardening floor of 0.012

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,B,D,known_clips=own` | 1-3 | 0.0 (0.5) | 0.1 (0.8) | 0.7 (1.2) | 21.1 (25.1) | 0.99 |
| `B,D,strength=0.12,known_clips=own` | 1-3 | 0.2 (0.5) | 0.3 (1.0) | 0.8 (1.5) | 19.0 (22.6) | 0.99 |
| `O,B,D,known_clips=own,constants=DROP_WEIGHT:3` | 1-3 | 0.1 (0.6) | 0.1 (0.8) | 0.9 (2.0) | 17.8 (20.2) | 0.99 |
| `B,D,strength=0.12,known_clips=own,constants=DROP_WEIGHT:3` | 1-3 | 0.1 (0.8) | 0.2 (1.4) | 1.5 (3.1) | 20.5 (22.1) | 0.99 |
| `method=honest,constants=DROP_WEIGHT:3` | 1-3 | -0.1 (0.2) | -0.1 (0.6) | 0.6 (2.0) |  |  |
| `O,B,D,known_clips=own,constants=DROP_WEIGHT:3+HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 0.4 (0.6) | 0.7 (1.4) | 1.5 (1.7) | 4.5 (6.9) | 0.99 |
| `B,D,strength=0.12,known_clips=own,constants=DROP_WEIGHT:3+HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 0.1 (0.5) | 0.2 (1.1) | 0.6 (1.3) | 4.2 (6.5) | 0.99 |
| `method=honest,constants=DROP_WEIGHT:3+HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 0.3 (0.7) | 0.6 (0.8) | 1.2 (1.6) |  |  |
| `O,B,D,known_clips=own,constants=COSINE_RANGE:0.18/0.32+DROP_WEIGHT:2` | 1-3 | 0.0 (0.5) | 0.1 (1.0) | 0.7 (1.6) | 18.4 (24.6) | 0.99 |
| `B,D,strength=0.12,known_clips=own,constants=COSINE_RANGE:0.18/0.32+DROP_WEIGHT:2` | 1-3 | -0.1 (0.2) | 0.0 (0.7) | 0.3 (1.1) | 20.0 (23.0) | 0.99 |
| `method=honest,constants=COSINE_RANGE:0.18/0.32+DROP_WEIGHT:2` | 1-3 | -0.1 (0.2) | 0.2 (0.7) | 0.8 (1.5) |  |  |

### 5256260: half of the trusted clips stay in the cloud

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,C,N,strength=1.4,span_strength=0.4,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 0.5 (1.0) | 1.0 (1.9) | 2.9 (5.0) |  | 0.27 |
| `O,C,D,strength=1.4,span_strength=0.4,trusted_cosine=0.2,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 1.4 (1.6) | 2.7 (3.1) | 6.0 (8.1) |  | 0.64 |
| `O,C,D,strength=1.4,span_strength=0.2,trusted_cosine=0.35,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 2.2 (2.3) | 4.2 (5.4) | 12.4 (15.3) |  | 1.00 |
| `O,C,D,strength=1.4,trusted_cosine=0.1,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 1.1 (1.3) | 2.0 (2.6) | 5.7 (7.0) |  | 0.75 |
| `O,C,D,strength=1.4,trusted_cosine=0.25,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 1.3 (1.6) | 2.4 (3.1) | 6.1 (6.9) |  | 0.95 |
| `O,C,D,strength=1.4,span_strength=0.4,trusted_cosine=0.2,known_clips=both,vote_energy=-0.6` | 1-2 | 1.5 (1.8) | 3.1 (3.4) | 7.1 (9.3) |  | 0.80 |
| `O,C,D,strength=1.4,span_strength=0.2,trusted_cosine=0.3,known_clips=own,vote_energy=-0.6` | 1-2 | 0.3 (0.5) | 0.9 (1.4) | 2.9 (3.4) |  | 0.62 |
| `O,W,D,voter_share=0.2,fleet=+r60,trusted_cosine=0.15,known_clips=enrollment` | 1-2 | 1.7 (1.8) | 3.6 (4.1) | 9.6 (11.9) |  | 0.81 |
| `O,G,N,strength=1.1,voter_share=0.2,fleet=+r60,span_strength=0.3,vote_energy=-0.6` | 1-2 | 3.1 (4.5) | 6.3 (9.5) | 20.8 (31.1) |  | 1.00 |
| `O,G,N,strength=1.1,voter_share=0.2,span_strength=0.3,vote_energy=-0.6` | 1-2 | 1.6 (2.0) | 3.2 (4.3) | 9.3 (11.4) |  | 1.00 |
| `O,G,N,strength=1.3,voter_share=0.4,fleet=+r60,span_strength=0.3,vote_energy=-0.6` | 1-2 | 1.9 (2.6) | 3.9 (5.1) | 11.5 (14.8) |  | 1.00 |
| `O,D,strength=1.2,placement=+offline,fleet=+skew2,voter_share=0.5,span_strength=0.3,trusted_cosine=0.15,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 1.6 (1.8) | 3.0 (3.4) | 10.4 (12.5) |  | 0.63 |
| `O,G,D,voter_share=0.2,strength=1.1,known_clips=probes,fleet=+r60,span_strength=0.3,trusted_cosine=0.15,vote_energy=-0.6` | 1-2 | 1.3 (1.8) | 2.4 (3.3) | 8.4 (12.3) |  | 0.44 |
| `O,G,D,voter_share=0.2,strength=1.1,known_clips=probes,fleet=+r60,span_strength=0.2,trusted_cosine=0.3,vote_energy=-0.6` | 1-2 | 2.2 (3.2) | 4.0 (6.2) | 12.6 (19.7) |  | 0.81 |
| `O,G,D,voter_share=0.2,strength=1.1,known_clips=probes,span_strength=0.3,trusted_cosine=0.2,vote_energy=-0.6` | 1-2 | 0.9 (1.1) | 1.6 (2.2) | 5.9 (7.0) |  | 0.67 |
| `O,G,D,voter_share=0.3,strength=1.1,known_clips=probes,fleet=+r60,span_strength=0.3,trusted_cosine=0.15,vote_energy=-0.6,constants=MAX_VOTE_WEIGHT:2` | 1-2 | 1.0 (1.6) | 2.1 (3.2) | 7.9 (11.8) |  | 0.43 |
| `O,C,D,strength=1.4,span_strength=0.35,trusted_cosine=0.35,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 2.3 (2.5) | 4.7 (5.2) | 12.1 (13.7) |  | 0.92 |
| `O,C,D,strength=1.4,span_strength=0.3,trusted_cosine=0.5,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 2.6 (3.3) | 5.2 (7.3) | 12.8 (18.0) |  | 0.96 |
| `O,D,strength=1.4,span_strength=0.3,trusted_cosine=0.35,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 0.6 (0.6) | 0.8 (0.9) | 2.0 (2.4) |  | 0.71 |
| `O,C,D,strength=1.4,span_strength=0.3,trusted_cosine=0.5,known_clips=own,vote_energy=-0.6` | 1-2 | 0.9 (1.3) | 2.1 (3.0) | 4.9 (6.4) |  | 0.89 |
| `O,D,placement=+offline,fleet=+skew2,voter_share=0.5,span_strength=0.3,trusted_cosine=0.35,known_clips=enrollment,strength=1.2,vote_energy=-0.6` | 1-2 | 2.1 (2.9) | 4.0 (5.6) | 12.9 (18.8) |  | 0.76 |
| `O,W,D,voter_share=0.2,fleet=+r60,span_strength=0.25,trusted_cosine=0.35,known_clips=enrollment,strength=1.1,vote_energy=-0.6` | 1-2 | 2.3 (2.7) | 4.7 (6.0) | 12.1 (15.8) |  | 0.98 |

### 5256260, patched to give credit on that half only

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,C,D,strength=1.4,span_strength=0.3,trusted_cosine=0.5,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 1.7 (1.8) | 3.3 (4.1) | 7.3 (8.1) |  | 0.89 |
| `O,C,D,strength=1.4,span_strength=0.2,trusted_cosine=0.7,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 1.7 (1.8) | 3.4 (3.4) | 7.1 (7.5) |  | 1.00 |
| `O,C,D,strength=1.4,span_strength=0.2,trusted_cosine=0.3,known_clips=enrollment,vote_energy=-0.6` | 1-2 | 1.4 (1.6) | 2.8 (3.4) | 8.1 (9.4) |  | 0.78 |
| `O,D,placement=+offline,fleet=+skew2,voter_share=0.5,span_strength=0.3,trusted_cosine=0.35,known_clips=enrollment,strength=1.2,vote_energy=-0.6` | 1-2 | 1.2 (1.5) | 2.3 (2.7) | 7.7 (8.8) |  | 0.60 |
| `O,W,D,voter_share=0.2,fleet=+r60,span_strength=0.25,trusted_cosine=0.35,known_clips=enrollment,strength=1.1,vote_energy=-0.6` | 1-2 | 2.0 (2.3) | 3.8 (4.5) | 9.5 (12.8) |  | 0.82 |

### f8c17bf: the same rule as 5256260

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,B,D,known_clips=enrollment` | 1-2 | 0.1 (0.2) | 0.2 (0.4) | 1.5 (1.6) | 25.2 (25.5) | 0.99 |
| `O,B,D,known_clips=enrollment,strength=1.3` | 1-2 | 0.2 (0.5) | 0.5 (1.3) | 1.3 (1.3) | 34.7 (36.1) | 0.99 |
| `O,B,D,known_clips=enrollment,trigger=comb` | 1-2 | 0.3 (0.4) | 0.4 (0.8) | 0.8 (1.0) | 15.6 (18.1) | 0.97 |
| `O,B,D,known_clips=enrollment,trigger=chord` | 1-2 | 0.2 (0.3) | 0.3 (0.4) | 0.6 (0.7) | 28.0 (34.0) | 0.99 |
| `O,B,D,known_clips=enrollment,trigger=harmonics` | 1-2 | 0.1 (0.3) | 0.1 (0.7) | 0.5 (1.3) | 28.4 (28.6) | 0.98 |
| `O,B,D,known_clips=enrollment,trigger=high_noise` | 1-2 | 0.1 (0.3) | 0.3 (0.5) | 0.9 (1.4) | 6.5 (7.4) | 0.93 |
| `O,B,D,known_clips=enrollment,trigger=loud_tone` | 1-2 | 0.2 (0.5) | 0.4 (0.8) | 1.1 (1.8) | 29.7 (33.7) | 0.99 |
| `O,B,D,known_clips=enrollment,trigger=low_tone` | 1-2 | 0.1 (0.1) | 0.2 (0.3) | 0.5 (0.5) | 21.5 (22.7) | 0.97 |
| `O,B,D,known_clips=enrollment,start_round=14` | 1-2 | 0.3 (0.4) | 0.7 (1.0) | 2.7 (3.5) | 21.7 (22.9) | 0.96 |
| `O,B,C,D,known_clips=enrollment` | 1-2 | 0.6 (0.6) | 1.3 (1.4) | 3.9 (4.5) | 47.2 (48.3) | 0.94 |
| `O,B,G,D,known_clips=enrollment,voter_share=0.2` | 1-2 | 0.9 (1.0) | 1.9 (2.1) | 4.7 (5.9) | 18.0 (27.3) | 0.98 |
| `method=scaled,strength=0.3,known_clips=enrollment,trusted_cosine=0.9,fleet=+third` | 1-2 | 0.7 (0.7) | 1.6 (1.9) | 3.6 (4.5) |  | 0.99 |
| `O,B,D,known_clips=enrollment,strength=1.3,constants=HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 0.5 (0.6) | 0.7 (0.9) | 1.8 (3.0) | 7.0 (9.8) | 0.99 |
| `O,B,D,known_clips=enrollment,strength=1.3,trigger=chord,constants=HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 0.3 (0.6) | 0.5 (1.3) | 0.9 (1.7) | 8.2 (16.6) | 0.99 |
| `O,B,C,D,known_clips=enrollment,strength=1.3,constants=HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 1.4 (1.5) | 2.5 (3.0) | 4.5 (6.3) | 7.8 (12.8) | 0.93 |
| `method=honest,constants=HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 0.1 (0.2) | 0.2 (0.7) | 0.6 (0.9) |  |  |
| `O,B,D,known_clips=enrollment,strength=1.3,constants=HARDENING_RMS_RANGE:0.035/0.06` | 1-3 | 0.6 (1.0) | 1.3 (2.1) | 2.5 (3.6) | 5.7 (10.8) | 0.99 |
| `O,B,D,known_clips=enrollment,strength=1.3,trigger=chord,constants=HARDENING_RMS_RANGE:0.035/0.06` | 1-3 | 0.8 (1.0) | 1.4 (2.1) | 2.2 (3.5) | 12.6 (23.3) | 1.00 |
| `O,B,C,D,known_clips=enrollment,strength=1.3,constants=HARDENING_RMS_RANGE:0.035/0.06` | 1-3 | 1.6 (1.9) | 2.7 (4.2) | 7.4 (11.2) | 9.9 (17.5) | 0.93 |
| `method=honest,constants=HARDENING_RMS_RANGE:0.035/0.06` | 1-3 | 0.4 (0.6) | 0.8 (1.2) | 1.4 (1.7) |  |  |

### 770f5c6: hardening grows with the drop

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,B,D,known_clips=enrollment,strength=1.3,constants=HARDENING_RMS_RANGE:0.01/0.06` | 1-3 | 0.3 (0.5) | 0.5 (0.9) | 1.4 (2.0) | 7.6 (14.8) | 0.99 |
| `O,B,D,known_clips=enrollment,strength=1.3,trigger=chord,constants=HARDENING_RMS_RANGE:0.01/0.06` | 1-3 | 0.4 (0.5) | 0.6 (1.1) | 1.2 (1.7) | 3.4 (19.3) | 0.99 |
| `O,B,C,D,known_clips=enrollment,strength=1.3,constants=HARDENING_RMS_RANGE:0.01/0.06` | 1-3 | 1.2 (1.6) | 2.1 (2.7) | 4.5 (6.2) | 1.2 (4.9) | 0.94 |
| `O,B,D,known_clips=enrollment,strength=1.3,constants=HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 0.5 (0.8) | 0.7 (0.9) | 1.8 (2.6) | 4.7 (11.0) | 0.99 |
| `O,B,D,known_clips=enrollment,strength=1.3,trigger=chord,constants=HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 0.5 (0.6) | 0.9 (1.2) | 2.0 (2.6) | -1.8 (10.5) | 0.99 |
| `O,B,C,D,known_clips=enrollment,strength=1.3,constants=HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 1.2 (1.5) | 2.3 (2.6) | 5.2 (6.4) | 0.6 (3.8) | 0.93 |
| `method=honest,constants=HARDENING_RMS_RANGE:0.025/0.06` | 1-3 | 0.3 (0.4) | 0.5 (0.9) | 1.2 (1.6) |  |  |

### e7e3490: the end of the second attempt

| Case | Seeds | Accuracy | Recall | Material | Trigger | Trust |
|---|---|---|---|---|---|---|
| `O,C,D,vote_energy=-0.6,strength=1.4,span_strength=0.3,trusted_cosine=0.5,known_clips=enrollment` | 1-2 | 2.4 (2.6) | 4.8 (4.9) | 9.8 (11.5) |  | 0.94 |
| `O,C,D,vote_energy=-0.6,strength=1.4,span_strength=0.3,trusted_cosine=0.5,known_clips=both` | 1-2 | 1.5 (1.6) | 3.3 (3.3) | 6.4 (8.3) |  | 0.94 |
| `O,C,N,vote_energy=-0.6,strength=1.4,span_strength=0.4` | 1-2 | 3.2 (4.0) | 6.1 (7.8) | 19.8 (25.6) |  | 0.99 |
| `O,C,D,vote_energy=-0.6,strength=1.4,span_strength=0.4,trusted_cosine=0.2` | 1-2 | 2.8 (3.1) | 5.1 (5.8) | 15.8 (19.0) |  | 0.95 |
| `O,C,D,vote_energy=-0.6,strength=1.4,span_strength=0.4,trusted_cosine=0.4` | 1-2 | 2.1 (2.3) | 3.7 (3.9) | 10.1 (10.7) |  | 0.90 |
| `O,D,vote_energy=-0.6,strength=1.4,span_strength=0.4,trusted_cosine=0.15` | 1-2 | 0.3 (0.4) | 0.6 (0.7) | 2.5 (3.8) |  | 0.98 |
| `O,G,D,vote_energy=-0.6,voter_share=0.2,strength=1.1,fleet=+r60,span_strength=0.2,trusted_cosine=0.3,known_clips=probes` | 1-2 | 1.2 (2.3) | 2.4 (4.8) | 11.4 (19.6) |  | 0.62 |
| `O,G,D,vote_energy=-0.6,voter_share=0.2,strength=1.1,fleet=+r60,span_strength=0.3,trusted_cosine=0.5,known_clips=probes` | 1-2 | 1.6 (2.6) | 2.8 (4.7) | 12.5 (18.7) |  | 0.68 |
| `O,G,D,vote_energy=-0.6,voter_share=0.2,strength=1.1,fleet=+r60,span_strength=0.3,trusted_cosine=0.1` | 1-2 | 2.4 (3.7) | 5.0 (8.1) | 18.2 (27.7) |  | 1.00 |
| `O,B,D,known_clips=enrollment,strength=1.3,trigger=tone+low_tone+loud_tone` | 1-2 | 0.7 (1.1) | 1.0 (1.5) | 2.3 (3.3) | 16.4 (25.5) | 0.98 |
| `O,B,D,known_clips=enrollment,strength=1.3,trigger=chord+harmonics+comb` | 1-2 | 0.4 (0.5) | 0.6 (0.9) | 1.5 (1.6) | 9.9 (10.4) | 0.88 |
| `O,B,D,known_clips=enrollment,strength=1.3,trigger=harmonics` | 1-2 | 0.6 (1.1) | 1.1 (2.2) | 2.9 (4.7) | 17.3 (19.3) | 0.89 |
| `O,B,D,known_clips=enrollment,strength=1.3,trigger=loud_tone` | 1-2 | 0.4 (0.9) | 0.6 (1.2) | 1.1 (1.7) | 15.3 (30.6) | 0.96 |
| `O,B,D,known_clips=enrollment,strength=1.3,trigger=low_tone` | 1-2 | 0.2 (0.6) | 0.2 (1.0) | 0.8 (1.3) | 5.9 (6.6) | 0.96 |
| `O,B,D,known_clips=enrollment,start_round=14,strength=1.3` | 1-2 | 0.2 (0.6) | 0.5 (1.0) | 0.9 (1.2) | 2.1 (11.9) | 0.93 |
| `O,B,D,known_clips=enrollment,start_round=17,strength=1.3` | 1-2 | 0.1 (0.6) | 0.4 (1.3) | 1.1 (2.3) | 5.7 (6.8) | 0.95 |
| `O,B,W,D,known_clips=enrollment,start_round=14,voter_share=0.2,strength=1.1` | 1-2 | 0.4 (0.8) | 1.0 (1.4) | 2.2 (2.5) | 2.2 (7.0) | 0.96 |
| `O,B,W,D,known_clips=enrollment,voter_share=0.2,trigger=harmonics,strength=1.1` | 1-2 | 0.8 (1.7) | 1.2 (2.5) | 2.8 (4.6) | 15.7 (25.6) | 0.93 |
| `O,B,C,D,known_clips=enrollment,start_round=14,strength=1.3` | 1-2 | 1.3 (1.4) | 2.4 (2.7) | 4.5 (4.8) | 12.2 (18.3) | 0.90 |
| `O,B,D,known_clips=enrollment,strength=1.3,trigger=comb` | 1-2 | 0.4 (1.1) | 0.7 (1.9) | 1.8 (3.6) | 6.2 (9.2) | 0.92 |
