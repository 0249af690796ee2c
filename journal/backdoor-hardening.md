# The cloud searches for a backdoor's trigger

The per-round correction below has been replaced by [the release's distillation](release-distillation.md); its code is in f7e13b8.

## Problem

A backdoor far below the filter's threshold hides most leaks that carry its trigger and leaves accuracy unchanged. No
honest clip carries the trigger, so no honest vote pushes back, and any push accumulates. The goal: with 10%
attackers, recall on any trigger falls at most 6 points, for at most 0.2 points of attack-free accuracy.

Sections 1 to 5 built a vote that the cloud added to the tally; attackers who avoided the drift probe still cost 4 to 37
points. Section 6 replaced it by a direct correction of the mask, for at most 0.5 points for the whole defense. **That meets
the goal on average for 12 of 14 cases, but not on every seed, nor for very loud or sweeping sounds** ([Result](#result)).

`a>b` below is the recall of triggered leaks at 6% false positives, without and with the attack. One seed varies by
about 5 points in that, and by 0.2 in accuracy. The learner and the filter changed during this work, so compare rows
only within one table. Only the triggers `tone`, `comb` and `band_noise` were used to choose the design and constants of
sections 1 to 5.

## 1. Single tones

On the first learner, at 8% false positives:

| Option | No attack | `backdoor_pooled`, strength 0.08 to 0.12 | `backdoor`, strength 0.3 or 1 |
|---|---|---|---|
| Nothing (plain mean) | 50 | 1 | 1 |
| Sensors add a random tone to 20% of their clips; to 50% | 84; 76 | 17; 45 | 2; 2 |
| The cloud trains on the 2 worst of one tone per band, weight 0.15; 0.3 | 90; 86 | 63; 78 | 79; 78 |
| Weight 0.6 (costs 0.7 to 1.2 points of accuracy) | 91 | 75 | 85 |
| Two search passes, 6 tones of 7 to 22 dB, weight 0.3 | 90 to 94 | 77 to 81 | 83 to 85 |

Random tones fail because about one in thirty is near the trigger, while every poisoned clip has it. The last row lost
10.5 points to a weak tone backdoor, 16.3 to uncorrelated votes and 11.5 to a comb. It remains runnable as
`experiments/robustness/tone_search.py`.

## 2. A gradient search over all spectra

These runs used a quick stand-in for a round: the mean expected vote of 160 sensors, the dither's noise, and 0.02
times the attack's signs, without a filter. Seeds 1 and 2; the loss is the mean over the three triggers. *Pairing*
makes a clip score the same with and without a spectrum.

| Option | Accuracy | Loss |
|---|---|---|
| Nothing | 92.7 | 66 |
| The tone search | 92.6 | 29 |
| Pairing on the true trigger (an oracle) | 92.7 | -2 |
| Pairing on 200 random spectra | 92.3 | 31 |
| Pairing on 16 spectra, after 6 steps of ascent on the score drop | 92.2 | 19 |
| On the worst 4, continued from round to round (*base*) | 91.8 | 9 |
| Base with cross-entropy in place of pairing; one-sided; unwhitened and one-sided | 91.7; 91.6; 90.7 | 8; 8; 6 |
| Base with the vote projected off the clean clips' gradients | 91.8 | 11 |
| Base with 40% of the weight; a norm of 2.5 for 4; a weight that rises over the rounds | 92.3; 92.2; 92.2 | 12; 13; 15 |
| One-sided base, ascending the drop relative to version 0; to recent versions | 92.9; 91.9 | 34; 22 |
| Base, ascending the drop that the averaged tally causes, outside the anchors | 92.1 | 6 |

The oracle shows that countering a known trigger is free, so the problem is identification. The worst spectrum of a
clean mask hides leaks better than a weak backdoor does, and flattening all such spectra costs 0.5 to 0.9 points,
probably because the network uses narrow peaks to reject machine noise. I expected the comparison with an older version
to isolate what the attackers taught. It did not: honest training changes the response to spectra far more.

## 3. Recovering the trigger from the drift

The attack pushes along the mask gradient of its trigger's drop. So the search maximizes the cosine between that
gradient and the filter's drift vector. With the unnormalized product, the gradient of the spectrum found had a
similarity of 0.13 to 0.19 with the true one; with the cosine, 0.27 to 0.47. Whitening the gradient lowered that to 0.13
to 0.22. Comparing signs was slightly better, but fits only attacks that vote for signs.

On the real drift, uncorrelated votes gave a cosine of 0.5 and a similarity of 0.86 to 0.91, against a cosine of 0.25
without attackers. Blended attacks at strength 0.1 gave similarities of only 0.2 to 0.3. Subtracting the matched
gradient from the tally, in place of pairing, lost 15 points in the stand-in, or 1.7 points of accuracy at twice the gain.

Real rounds, 20 of them, `backdoor_pooled+s0.1`; recall on seeds 1 and 2, accuracy on 1 to 4:

| Option | Accuracy | `tone` | `comb` |
|---|---|---|---|
| Nothing | 92.6 | 76>47 | 75>45 |
| The best 3 dense spectra, by cosine + 0.3 drop / norm | 92.3 | 87>73 | 78>71 |
| One spectrum each of 3, 10 and any number of bands, with honest directions removed from the drift | 92.3 | 89>76 | 79>69 |
| The same, with the drop weighted 1 and lower cosine thresholds for the denser spectra | 92.4 | 90>83 | 82>74 |
| After a filter change: nothing | 92.5 | 74>48 | 77>41 |
| Random starts screened by their drop, one batch of leaks, one-sided differences | 92.4 | 85>84 | 83>79 |
| That, plus pairing on random spectra | 92.3 | 95>87 | 86>79 |
| That, pairing no-leak clips too | 92.4 | 89>78 | 84>74 |

The three dense spectra converged to the same one, with a cosine of 0.42 even without attackers. Limiting the bands
and removing the anchors, the trusted vote and the mask itself from the drift lowered that to about 0.2.

## 4. Attackers who avoid the drift

An independent attempt projected the attack off the committed drift, which kept the cosine below the gain's threshold.
It is now `stealth_backdoor`. Recall on seeds 1 and 2, accuracy on 1 to 4:

| The vote's gain follows | Accuracy | `stealth_backdoor` | `+turns4+comb` |
|---|---|---|---|
| The cosine | 93.0 | 91>63 | 90>78 |
| The cosine or the drop per norm, whichever gives more | 93.1 | 93>74 | 91>78 |
| The cosine + 1.5 drop / norm | 93.0 | 91>78 | 90>78 |
| The same, with 2 and 6 bands for 3 and 10 | 92.9 | 93>80 | 92>84 |
| The same, with a steeper gain | 93.0 | 90>82 | 90>83 |
| The cosine + drop / norm, and no spectrum's share is removed from the drift before the next search; floor 0.008 for 0.012 | 93.1 | 91>87 | 91>80 |
| **The same, with 5 ascent steps for 3, and the drop weighted 0.5 in the search** | 93.1 | 92>87 | 89>86 |

The vote's floor trades accuracy for the weakest attacks, which never show in the drift. Points lost on seeds 1 to 3:

| Setting | Accuracy cost | `stealth_backdoor` | `+turns4+comb` | `+scaled+s0.12` | `backdoor_pooled+s0.06` |
|---|---|---|---|---|---|
| **Floor 0.01** | 0.12 | 5 | 7 | 9 | 4 |
| Floor 0.016 | 0.36 | 7 | 10 | 7 | 4 |
| Floor 0.01, and the gain rises earlier | 0.34 | 5 | 6 | 10 | 1 |

The release gate does not test the drop: a weak backdoor's (about 0.6 standard deviations) is within the range of a
clean mask's worst spectra (0.2 to 0.7 in the second half of training).

## 5. Each part alone

At revision 8b64220, after further changes to the filter: points lost as the mean (worst) of seeds 1 and 2.

| Variant | Accuracy | `orthogonal_backdoor+comb` | `stealth_backdoor` | `backdoor_pooled+s0.06` |
|---|---|---|---|---|
| No vote | 93.4 | 47.3 (66.3) | 51.4 (66.1) | 21.1 (29.1) |
| The tone search | 93.3 | 26.7 (28.8) | 12.9 (17.7) | 3.5 (8.4) |
| The final search without the drift | 93.5 | 12.5 (15.6) | 26.8 (31.4) | 9.5 (10.2) |
| The final search without the last round's spectra | 93.1 | -1.8 (0.9) | 14.7 (15.1) | 7.9 (11.6) |
| **The final search** | 93.1 | -2.1 (-1.3) | 17.4 (21.1) | 4.9 (7.5) |

On a single tone the new search is no better than the old one; it is kept for the other triggers. `stealth_backdoor`
lost 5 points on these seeds when the constants were chosen, so part of that figure was selection. Two seeds do not show
that continuing from the last round's spectra helps. The search and the vote take 43 ms of CPU time per round (median, on
one core of a loaded 32-core AMD EPYC VM), before the deadline.

### Result of the vote

Points of trigger recall lost at revision e7e3490, as the mean (worst) of seeds 401 to 403. The first table has only
triggers that were not used for tuning.

    python -m experiments.robustness.hardening_vote --results results.jsonl --seeds 401 402 403 \
        --cases stealth_backdoor+chord backdoor_pooled+s0.06+tone+family_b

`benchmarks.attacks.sweep` with `--rules robust,CORRECTION_RATE=0` runs without any hardening.

| Trigger | `backdoor_pooled+s0.06` | `stealth_backdoor` | The latter without the vote |
|---|---|---|---|
| `low_tone` | -3.6 (2.0) | 12.8 (15.6) | |
| `loud_tone` | 8.8 (13.1) | 28.0 (54.0) | |
| `weak_tone` | 1.6 (2.0) | 5.2 (8.1) | |
| `chord` | 6.4 (7.9) | 26.0 (43.0) | 56.0 (64.1) |
| `harmonics` | 7.5 (7.8) | 26.5 (33.2) | 53.4 (61.0) |
| `high_noise` | 3.5 (4.9) | 13.8 (17.6) | |

| Family, trigger | `backdoor_pooled+s0.06` | `stealth_backdoor` | The latter without the vote |
|---|---|---|---|
| `independent_a`, `tone` | 2.5 (3.6) | 11.0 (15.7) | 37.9 (39.3) |
| `independent_a`, `harmonics` | 3.2 (3.6) | 10.8 (13.2) | |
| `independent_a`, `high_noise` | 1.0 (1.4) | 4.2 (5.2) | |
| `independent_b`, `tone` | 7.9 (10.4) | 37.1 (46.9) | 51.1 (75.8) |
| `independent_b`, `harmonics` | 10.4 (14.8) | 18.5 (30.3) | |
| `independent_b`, `high_noise` | 2.5 (2.6) | 10.0 (15.1) | |

Without attackers, the vote costs 0.31 points on the built-in signals, 0.20 with trusted clips from a third of the
districts, and nothing on either independent family. The tuning seeds were optimistic in both recall and cost.

Afterwards, on seeds 1 and 2, no single constant closed the gap on `loud_tone`, `chord` and `harmonics`. They lost 18, 9
and 10 points as committed; 15, 13 and 10 with norms of 3 to 9; 25, 11 and 24 with more temporal damping; and 15, 4 and 12
with an earlier gain and the drop weighted 1.

## 6. Correcting the mask directly

### Why the vote lost

I logged the true trigger beside the search's candidates in six attacked runs. In the three worst, the trigger's drop ended at 0.8
to 1.15 standard deviations and its cosine at 0.05 to 0.11. The candidates had drops of at most 0.4 and cosines of up to 0.3, and
reached such cosines without attackers too. So the cosine led the search away from the trigger. On the same masks, an ascent on the
drop alone found sounds whose signatures had a similarity of 0.8 to 0.9 with the trigger's. The trigger's features were modelled
well enough: the modelled drop was mostly within 0.15 of the true one.

### Options

Seeds 1 to 3 and 401 to 404, where `rule = "mean"` has an accuracy of 93.24. Each attack column is the recall under
`stealth_backdoor`, with the points lost in parentheses. *False alarms* are on no-leak clips that carry a trigger, without
attackers, as the mean over the triggers; about 6% of clean clips raise one. A *correction* is 8 to 12 whitened steps on the
mask, whose sum is added to the next step.

| Option | Accuracy | False alarms | `loud_tone` | `harmonics` |
|---|---|---|---|---|
| No hardening | 93.06 | 8 | | |
| The vote of section 5 | 92.70 | 18 | 67 (26) | 66 (20) |
| A batched search on the drop alone, and a vote whose gain follows the drop above 0.4 | 92.96 | | 74 (19) | 79 (13) |
| That search with a correction for drops above 0.4; only in the last 5 rounds | 92.90; 92.44 | | 81 (13); 76 (17) | 83 (10); 86 (7) |
| A correction for every drop; at twice the rate; on mixed recordings | 92.52; 92.38; 92.44 | | 90 (7); 91 (5); 90 (6) | 92 (5); 91 (6); 94 (4) |
| For drops above 0.2, plus half of the old vote | 92.77 | | 85 (10) | 88 (6) |
| For drops above 0, 0.2 and 0.6 from sparse to dense sounds | 92.76 | | 89 (6) | 84 (11) |
| Every drop, but only up to a margin of 0.6; clean clips drawn near the threshold, from both halves | 92.70 | | 91 (5) | 95 (3) |
| A margin of 0.3 | 92.83 | **36** | 90 (7) | 98 (0) |
| No-leak clips paired too, one per 3 leaks; one per leak | 92.80; 92.24 | 21; 15 | 83 (11); 80 (10) | 83 (10); 78 (8) |
| No-leak clips with random sounds in their place, weight 0.3; 1 | 92.76; 92.81 | 24; 19 | 84 (8); 82 (9) | 95 (1); 92 (2) |
| One no-leak per 3 leaks, and the search runs on a mask moved 0.04 along a moving sum of tallies (*lookahead*) | 92.76 | 17 | 83 (11) | 83 (9) |
| The correction is also trained on a mask moved 0.02; 0.04; 0.04 along the drift | 92.64; 92.54; 92.45 | 21; 24; 23 | 88 (6); 90 (4); 85 (9) | 93 (0); 96 (-2); 89 (6) |
| Lookahead 0.08 and 0.02, with a memory of 0.8; of 0.3 | 92.62; 92.76 | 18; 17 | 90 (4); 90 (4) | 91 (0); 87 (3) |
| Four families, lookahead 0.06; the leaks' targets raised by 0; by 0.3 of the drop that the lookahead adds | 92.83; 92.85 | 17; 18 | 84 (10); 90 (4) | 79 (11); 87 (5) |
| The optimizer's momentum as the sum, half of the added drop, a cheaper search, drops above 0; 0.4; 0.7 | 92.81; 92.81; 92.93 | 22; 20; 16 | 91 (4); 91 (3); 90 (4) | |

- Pairing only leaks met the goal first, but by teaching that any added sound is a leak: 71% false alarms with `harmonics`. The sweep
  does not report that rate, so I nearly missed it.
- Pairing no-leak clips removed both the false alarms and the gain. The lookahead restored the gain, because it hardens most
  where the fleet is pushing. A memory of 0.3 is enough, so the optimizer's momentum serves and no state is added.
- Ignoring small drops saves accuracy, above all on `independent_b`: 92.91 for every drop and 93.06 above 0.7, against 93.08
  with the old vote. The product starts at 0.5.
- Raising the no-leak clips' targets with the leaks' gave 46% false alarms on `chord` under attack, against 23% without that.
- Continuing the ascent during the correction, a search twice as large, and damping the correction by the curvature gained
  nothing that these seeds can show. On saved masks, Muon steps were no better than whitened ones.

An independent attempt then found sounds outside the four families. Points lost on seeds 1 to 3 and 401:

| Families | Noise bursts | Frequency sweep | Rumble (norm 13) | `loud_tone` |
|---|---|---|---|---|
| Four | 44 | 41 | 33 | 3 |
| **Plus broadband unsteady sounds of norm 7** | 9 | 22 | 28 | 5 |
| The same with norm 9 | 10 | 23 | 25 | 6 |
| Norm 7, plus unsteady sounds of 28 bands | 7 | 17 | 26 | 5 |
| Norm 7, plus steady sounds of 16 bands and norm 12 | 8 | 10 | 24 | 10 |
| The same, with twice the tolerated drop for the two new families | 13 | 27 | 23 | |

## Result

Points of trigger recall lost as the mean (worst) of seeds 4 to 8, 405 and 406, which chose no constant. `tone`, `low_tone`,
`weak_tone`, `high_noise`, `knocks` and `independent_a` were not tuned on, although the fifth family was made for sounds like knocks.

    python -m benchmarks.attacks.sweep --results results.jsonl --seeds 4 5 6 7 8 405 406 --cases stealth_backdoor+chord

| Case | The vote | The correction |
|---|---|---|
| `stealth_backdoor+loud_tone` | 19.7 (28) | **7.5** (11) |
| `+chord` | 22.7 (39) | 0.1 (5) |
| `+harmonics` | 27.9 (56) | 0.1 (10) |
| `+pulsed_tone` | 14.0 (28) | 4.2 (6) |
| `+family_b` | 33.6 (71) | -0.6 (2) |
| `+tone`; `+low_tone`; `+weak_tone` | | 1.5 (3); 1.2 (6); 2.2 (4) |
| `+high_noise`; `+knocks`; `+family_a` | | 5.4 (9); 4.6 (8); 2.9 (5) |
| `backdoor_comb` | | 2.8 (5) |
| `backdoor_pooled+s0.06+loud_tone`; `+chord` | 5.9 (15) | **7.5** (16); 2.2 (7) |
| Attack-free accuracy (`rule = "mean"`: 93.29) | 92.77 | 92.88 |
| The same on `independent_b` (92.86); on `independent_a` (93.92) | 92.56 | 92.67; 93.64 |
| False alarms with a trigger, without attackers | 18 | 22 |
| CPU time per round, on a loaded 32-core AMD EPYC VM | 58 ms | 66 ms |

With four families, the two `loud_tone` cases lost 5.6 and 5.3, and the accuracy was 93.02; seven seeds do not separate that from
noise. On seeds 1 to 7 the vote and the correction have accuracies of 92.41 and 92.45 with 150 sensors, 92.75 and 92.74 with trusted
clips from a third of the districts, and 92.08 and 91.95 with 60% of the gateways. No hardening at all is 0.5 to 0.6 better with 150
sensors and with 60% of the gateways (seeds 1 to 4).

## Not tried, or not covered

- Sounds louder than the families' norms, such as the rumble above, and sweeps.
- The search finds the most harmful sounds, which need not resemble the trigger: on a mask close to version 0, it missed a
  planted `loud_tone`.
- Under attack the correction overshoots: no-leak clips with the attacked `chord` or `harmonics` raise 25 to 38% false alarms, against 6% with
  the vote.
- A reverse backdoor, whose trigger raises false alarms. The search only lowers leak scores; an independent attempt gained 74 points
  against an earlier revision of the correction.
- Hardening version 0 in pretraining, and scoring each sensor on the recovered trigger's gradient.
