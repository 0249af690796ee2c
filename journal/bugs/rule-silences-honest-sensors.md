# The rule silenced the sensors that would have undone an attack

**Found by** an independent test of learning. The attack suite ran almost only on `builtin` with 1,000 sensors.

**Symptom.** On `field`, `min_max` cost 9 points with 200 sensors and 8 with 1,000 in an outage; label flipping cost up to 9. Honest sensors lost
half of their weight, and the attackers often none.

**Cause.** The trusted clips are clean, and honest sensors hear pumps and traffic. A vote about those drifts and looks slightly harmful. The opposite
vote looked beneficial, had no drift penalty, and could pay any with its benefit.

**Fix.** Each row adds to the one above. Points lost by the last version on tuning seeds, mean (worst); 200 sensors on `field` unless stated.

| Rule | `min_max` | `alie`, outage | `min_max`, 1,000, outage | Relabelling in rarely online districts, `builtin` | No attack |
|---|---|---|---|---|---|
| 0.2.0 | 7.8 (8.8) | 2.1 (3.5) | 5.6 (8.9) | 1.0 (1.2) | 90.6 |
| Drift of either sign costs reputation, and benefit cannot cancel it | 1.0 (1.4) | 1.6 (2.5) | 0.9 (1.7) | 1.8 (2.2) | 90.7 |
| 96 more basis vectors, from synthetic materials | 1.1 (1.2) | 1.0 (1.7) | 1.3 (1.4) | 2.1 (2.4) | 90.8 |
| Interference in the benefit probes' clips | 0.7 (1.1) | 0.5 (1.0) | 0.1 (0.5) | 1.8 (2.1) | 91.3 |
| Opposing the drift counts 0.7 | 0.6 (1.0) | 0.8 (2.2) | 0.2 (0.6) | 1.3 (1.6) | 91.3 |
| Reputation lowers the trust of at most 30% of the fleet; benefit counts fully within the drift allowance | 0.1 (0.7) | 0.4 (1.8) | −0.3 (−0.2) | 1.4 (1.6) | 91.0 |

The wider basis is for honest sensors: with trusted clips from two districts of `independent_a`, it raised the accuracy from 90.6 to 91.9, and lowered
the honest suspects from 8% to 0.1%. The 30% limit lowered the weight that honest sensors lose under `min_max` from 36% to 24%.

**Failed.** The first row alone more than doubled the loss [where few sensors vote](few-labelled-sensors.md). Interference alone in the benefit
probe cost 9 points in one fleet with an uncovered material, so a part of its clips is also moved to synthetic materials. That part helps attackers who hide one material.

**Cost.** Preparing a round takes 0.2 s in place of 0.08 s, before its deadline.

**Tests.** `test_beneficial_vote_that_opposes_the_drift_loses_weight_and_the_others_keep_theirs`, `tests/benchmarks/test_attack_grid.py`.

**Recall by kind of leak**, without attackers, on `field` with 1,000 sensors; mean of two tuning seeds:

| Rule | Broadband | Cavitating | Resonant | Surging | Whistling | Whistling, without a trusted whistle |
|---|---|---|---|---|---|---|
| 0.2.0 | 96 | 96 | 94 | 85 | 87 | 37 |
| Now | 96 | 97 | 94 | 86 | 87 | 30 |
