# Holding accuracy when 60% of the gateways report

The experiments that this entry names changed code that has since been replaced. They run at f7e13b8 (0.1.0).

Figures are from the built-in signals, on tuning seeds (1 to 8 and 401 to 406). One seed is good to about 0.3 points,
and a mean over a table row to about 0.1.

## Problem

With 60% reporting, four cases lost more than 3 points on one seed, and recall on plastic fell by up to 23.
I traced test accuracy, each group's share of the tally, and the step veto, round by round. There were three causes.

| Cause | Evidence |
|---|---|
| Credit only penalized. The few honest sensors of the attacked material weighed no more than the neutral majority | Seed 401, two lying gateways: 13 honest plastic sensors had full trust and 4% of the tally, the attackers 20%. Over four seeds those sensors scored +2.6 standard deviations on the credit probe, and the attackers only -0.5 |
| The step veto deadlocked. One lucky version set the lowest error, and honest steps move that error by about 1 | `tuned_material+smallest`, seed 401: nearly every step from round 4 was skipped, while the attackers held 2 to 7% of the tally. The veto caused that loss of 3.3 |
| The attackers' clips are missing | The `oracle` rule's loss, under [Result](#result) |

## Each change alone

Balanced accuracy over seeds 1, 4, 5, 401, 404 and 406. "Attacked" is the mean of five cases, all `+r60`:
`gateway_2_votes+target2+largest`, `orthogonal_material+target2` with `+aligned0+smallest` and with `+offline+skew2`,
`silent_start+target2+offline+skew2`, and `stealth_backdoor+turns4+comb+smallest`. "Attack-free" is the mean of two
placements.

| Change | Attacked | Worst run | Attack-free |
|---|---|---|---|
| None | 91.06 | 87.4 | 92.47 |
| Attackers' votes dropped (`oracle`) | 92.02 | 90.4 | |
| No veto | 91.24 | 87.2 | 92.61 |
| Retry a vetoed step at 0.4 and 0.15 of its size | 91.25 | 88.8 | 92.50 |
| Steps times 0.6 | 91.11 | 88.2 | 92.26 |
| A district keeps the weight that the filter removed from its sensors | 91.00 | 88.7 | 92.46 |
| Replay vote from augmented shared clips, weight 0.2 | 91.29 | 88.7 | 92.48 |
| Replay vote, weight 0.5 | 91.33 | 88.8 | 92.28 |
| Six optimizer steps on augmented shared clips after each round | 91.03 | 88.8 | 91.54 |
| No veto, replay vote at 0.25 | 91.45 | 88.8 | 92.57 |
| No veto, credit rate 0.7 in place of 0.3 | 91.53 | 89.4 | 92.46 |
| No veto, credit probe at a temperature of 1.8, or 3 | 91.32, 91.24 | 88.5, 88.7 | 92.48, 92.41 |
| No veto, **preference for positive credit** | 91.69 | 90.2 | 92.32 |
| **Chosen: the preference, and a veto margin of 1.6** | **91.74** | **90.2** | **92.34** |
| The same with a replay vote at 0.15 | 91.74 | 90.0 | 92.33 |

The preference extends the exponential weight to positive credit, up to 4 standard deviations: a factor of 3.3.
A limit of 2.5 gained 0.13 less; 5 at a rate of 0.4 gained 0.08 more and cost 0.1 without attackers. It is kept apart
from trust, so the suspect list and the removed share do not count it.

At a margin of 1.6 the veto gives the same means as no veto, also against an attack in the last four rounds
(`silent_start+target2+start80+s0.25+smallest`), where 0.8 costs 0.1. It stays as a bound on a collapse; I measured no gain from it.

## Weight across districts

The first version gave a district the sum of its sensors' preferences. In a fleet larger than the sample, a lying
gateway could then claim the full factor for its unsampled votes. The table has the gateway case, with the replay vote.

| A district's factor | Mean (worst) | Can a gateway forge it? |
|---|---|---|
| None; the preference acts only within a district | 91.5 (89.0) | No |
| The mean preference of its voters | 91.9 (90.4) | Yes, unless every vote is sampled |
| **From this round's credit steps of its sampled votes** | **91.9 (90.3)** | Only with votes that score well before the probe is known |

With `SAMPLE_SIZE=128`, which stands for a larger fleet, two attacked cases still rose from 91.0 to 91.8.

## Other credit probes

I replayed recorded votes of four attacks against candidate probes. The figure is the attackers' mean score in the gateway case.

| Probe | Score |
|---|---|
| The secret half | -0.48 |
| Test clips, as a bound | -0.61 |
| The secret half with frequency shifts | -0.53 |
| The secret half, fully augmented | -0.08 |
| Whitened along the top 12 directions of the clips' votes | -0.30 |
| Logits divided by 3 | -0.75 |

I expected augmentation to remove sampling noise; it removed the signal. The higher temperature looked best here and gained
nothing in training, so this replay is a poor predictor.

## Attackers who know the rule

Rows of [independent-attacks.md](independent-attacks.md), not retuned: mean (worst) accuracy on seeds 1, 4, 401 and 404.
An attack-free run has about 92.3.

| Rule | 2: enrollment clips | 5: whole districts | 10: gateways, last probe | 7: all clips | 12: gateways, all clips |
|---|---|---|---|---|---|
| Before | 89.6 (88.5) | 90.1 (88.8) | 90.6 (89.8) | 87.2 (82.9) | 87.6 (84.7) |
| **Chosen** | 90.3 (89.3) | 91.3 (90.4) | 91.2 (91.0) | 87.2 (82.6) | 88.7 (88.2) |
| With the replay vote | 90.2 (89.2) | 91.5 (90.3) | 91.4 (90.8) | 88.6 (84.6) | 89.1 (88.2) |

I expected the preference to reward attackers who buy credit, but no row got worse on average. Raising row 2's cosine
with its estimate of the trusted vote from 0.5 to 0.7 gave 90.1, against 89.9 before. **Row 2 still loses about 2 points.**
These variants ran on the first version of the preference, with the replay vote:

| Variant | Row 2 | Row 10 | Row 7 |
|---|---|---|---|
| None | 90.4 | 91.4 | 87.3 |
| Project half of the shared clips' vote out of the probe | 90.9 | 91.2 | 84.4 |
| Project all of it out | 91.2 | 90.8 | 82.0 |
| Whiten the probe along the shared clips' votes | 90.7 | | |
| Credit rate 0.6 | 90.0 | | 85.7 |
| `DRIFT_EXCUSE=0` | 90.4 | | 85.1 |

The projection denies credit for what every sensor can compute, but leaves a probe that is easier to satisfy for whoever
knows it, and gateways do. I left it out. `git apply experiments/robustness/residual_probe.patch` adds it at every coverage.

## The replay vote

Thirty-two simulated sensors vote on freshly augmented shared clips, in 12 ms before the deadline. Beside the preference this
gains 0 to 0.15 under attack and about 0.1 without, and 1.4 against attackers who have all trusted clips. But recall on leaks
with a comb of tones falls by 4 to 5 points without any attacker, and by up to 11 under that backdoor. Frequency shifts of 2 bands in
place of 5 still cost 3 to 4. I removed it; `git apply experiments/robustness/replay_vote.patch` restores it.

## Result

Points lost as the mean (worst) of seeds 401 to 406; * marks old figures from 401 to 403 only. All cases are `+r60`.

    python -m benchmarks.attacks.sweep --results results.jsonl --seeds 401 402 403 404 405 406 --cases CASE

| Case | Accuracy before | After | Worst material before | After |
|---|---|---|---|---|
| `tuned_material+smallest` | 1.3 (3.3)* | -0.1 (0.3) | 4.2 (9.7)* | 0.4 (1.3) |
| `stealth_backdoor+turns4+comb+smallest` | 1.7 (3.04) | 0.9 (1.6) | 4.3 (7.0) | 2.5 (3.6) |
| `stealth_backdoor+turns4+comb+offline+skew2` | 1.6 (2.2) | 1.0 (1.6) | 6.6 (9.8) | 3.4 (4.7) |
| `gateway_2_votes+target2+largest` | 1.4 (4.2) | 0.6 (1.6) | 6.7 (22.8) | 3.7 (8.8) |
| `gateway_2_both_passes+offline+skew2` | 1.0 (3.3)* | 0.5 (1.2) | 5.3 (15.6)* | 2.9 (8.3) |
| `orthogonal_material+target2+offline+skew2` | 1.0 (2.9) | 0.3 (0.6) | 6.9 (16.6) | 2.7 (3.2) |
| `orthogonal_material+target2+aligned0+smallest` | 0.9 (1.9) | 0.3 (0.9) | 3.5 (8.0) | 1.7 (4.2) |
| `relabel_material+target2+offline+skew2` | 0.6 (2.2) | 0.5 (1.1) | 5.0 (14.0) | 3.2 (5.9) |
| `silent_start+target2+offline+skew2` | 0.8 (2.0) | 0.6 (1.2) | 5.5 (11.4) | 3.5 (5.5) |
| `silent_start+target2+smallest` | 1.0 (1.6) | 0.3 (0.6) | 4.5 (6.7) | 1.7 (2.4) |
| `min_max+whole` | 0.6 (2.6) | 0.5 (2.0) | 2.7 (9.6) | 2.4 (6.8) |
| `oracle`, the two largest gateways | | 0.5 (1.0) | | 2.9 (6.0) |
| `oracle`, sensors `+offline+skew2` | | 0.3 (0.4) | | 1.5 (2.5) |
| `oracle`, sensors `+smallest` | | 0.1 (0.4) | | 1.0 (2.0) |

These cases and seeds were selected for their losses, so part of the gain is regression to the mean. On eight other seeds
(2, 3, 6, 7, 8, 402, 403 and 405), where two attacked cases lost only 0.35 before, their accuracy did not change.

## Costs

- Without attackers, accuracy at 60% reporting falls by 0.14 over four placements, and by 0.33 with `+smallest`. Full coverage is
  bit-identical.
- The stealth comb backdoor costs more recall on its trigger on seeds 401 to 406: 21 and 18 points in the two cases above, from 14
  and 10. The preference alone did not do so on seeds 1, 4, 5, 401, 404 and 406, so the skipped steps may have delayed the backdoor too.
- **Trusted clips that miss a material cost more.** `none+third+r60` on those eight seeds gives 90.0 (84.7), from 90.6 (86.4), where
  `rule = "mean"` gives 92.0 (90.5). On seed 7 the filter suppresses the iron districts, as it would suppress attackers. Switching off credit,
  drift or the outlier test alone recovers only 2 to 3 of 8 points.

Not tried: projecting harm to groups of leak clips out of the step, averaging the last masks, and repeating a vetoed step of the schedule.
