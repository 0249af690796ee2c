# With few voters, the cloud trained on the secret clips

**Found by** an independent test of [the second fix for few labelled sensors](few-labelled-sensors.md), which caused it.

**Symptom.** With few voters and under 100 trusted clips of a label, the reported accuracy was about 5 points too high, and the gate passed releases up to 10 points below version 0.

**Cause.** The prior vote filled up the shared clips with half of the secret ones, because it gained only through clips that version 0 had not seen.

**Fix.** The prior uses only shared clips. That alone raised the worst loss with 60 trusted clips from 3.9 to 7.5, so three changes replace what the secret clips gained:

- Below 100 shared clips, version 0 gets up to 2.5 times the weight decay, and 30% of its batches on random materials. Its constants had been tuned on 200.
  Attackers can withhold their clips, so a better version 0 is the only defense that can beat an oracle filter.
- 70% of the prior's clips are on random materials, and its weight is 4 votes, not 8. On the clips' own materials it undid what honest votes taught about others.
- The step no longer shrinks with the weight that was kept. Without that part, the accuracy was 0.1 higher both with and without attackers.

Last versions of 200 sensors with a tenth labelled, on tuning seeds. Cells are the attack-free accuracy, then the mean under `label_flip` (the worst loss). Compare only within a block.

| Rule | Inverted labels, 100 trusted clips | `builtin`, 60 | `independent_a`, 60 | `field`, 400 | No attack, uncovered material |
|---|---|---|---|---|---|
| *Seeds 1 to 4:* before | 87.8, 86.1 (1.9) | 84.3, 81.9 (3.0) | 87.4, 86.4 (2.8) | 89.8, 88.3 (3.4) | 75.8 |
| Shared clips only | 87.1, 85.2 (3.1) | 84.0, 80.1 (6.1) | 86.7, 85.3 (3.5) | the same | the same |
| and no prior | 88.1, 85.2 (3.5) | 85.0, 80.0 (6.7) | 87.0, 84.7 (5.2) | 89.9, 87.6 (4.8) | 79.6 |
| or half of the prior on materials | 87.3, 85.2 (2.5) | 84.9, 81.7 (3.9) | 86.3, 85.0 (3.4) | 89.7, 88.7 (2.6) | 78.5 |
| or materials in version 0 | 88.1, 86.9 (1.7) | 84.0, 80.8 (4.2) | 86.6, 85.6 (3.3) | 90.1, 88.6 (3.1) | 78.8 |
| *Seeds 5 to 10:* before | 88.5, 86.5 (3.7) | 84.1, 81.1 (5.7) | 86.9, 85.4 (2.6) | 90.7, 89.3 (2.7) | 73.4 |
| **Chosen** | 89.7, 88.3 (2.2) | 84.7, 82.8 (2.6) | 86.7, 85.0 (3.3) | 90.7, 89.8 (2.4) | 75.8 |

On seeds 5 to 10, version 0 rose from 85.7, 75.0 and 80.9 to 87.7, 80.2 and 82.1 in the first three fleets. The weight decay alone gave 0.7 to 1.6 of it on seeds 1 to 4.
The reported gain over version 0 exceeded the true one by 4.2 points before, and by 0.3 now. The secret clips still select votes through the benefit probe, and help to fit the threshold.

**Failed.**

| Attempt | Gain | Why it was left out |
|---|---|---|
| Materials in version 0 with 400 clips too | 4 points on an uncovered material, and 4 of a backdoor's recall | False alarms under a band noise rose by up to 18 points, and a reverse backdoor's from 48 to 61% |
| No drift penalty with few voters | 3 points on an uncovered material | A reverse backdoor's false alarms rose from 63 to 97% |
| A harm allowance of 0.15, or the clips' own materials in the probe | `test_slightly_harmful_majority...` passes | No attacked run gained, and an uncovered material lost 2.5 to 4.5 |
| Negating clearly harmful votes | 1 to 2 points against label flippers | Nothing against `min_max`, and honest `field` fleets lost 1 |
| The gate requires a gain of 0.03 in cross-entropy | It withheld all 9 harmful versions of a disabled filter, where 0.01 withholds 8 | It withheld 11 of 66 honest ones, not 5, and lowered the attacked mean by 0.25. Withholding leaves version 0, which is itself over 3 points below the attack-free run |

**Cost.**

- Without the trained-on clips, the gate withholds more honest releases: 2 of 46 attack-free grid runs, which were 1.1 and 3.2 points better than version 0. Both had 6 voters and 60 trusted clips.
  A limit of 0.06 withheld none of 66, but passed 3 of the 9 harmful versions.
- A material and a steady noise look alike. Where half of few voters plant a reverse backdoor, its false alarms rose from 52 to 63% on 12 tuning seeds, and from 37 to 60% on six unused ones (0.2.0: 99%).
  Single runs end near either 25 or 100%.

**Still open.** On unused seeds:

- 2 of 48 grid runs lose 4.0 and 4.3 points, both with a tenth labelled and 60 trusted clips.
- The case that was first reported still loses 4.2 on one of its six seeds in process, and 2.8 on another; the gate withholds both poisoned releases, which leaves version 0.
  On real processes the first seed shows no loss, but only because the gate withheld the attack-free release too.
- With a tenth labelled and 400 trusted clips, the attack-free release is 0.6 below 0.2.0 in six runs, and its last version 0.3.
- A backdoor from half of few voters leaves the last version a recall of 62, as before, against 70 without it. 0.2.0 had 18.
- Attackers who own every leak holder and abstain leave a fleet that has no leak clip, whatever the rule. With 40 trusted clips, the oracle ended at 70 to 73 on the old version 0, and the rule at 73 to 74.
  It now ends at 79 to 80 on other tuning seeds, up to 13 below the attack-free run.

**Tests.** `test_prior_vote_does_not_depend_on_the_secret_clips`, `test_gate_withholds_poison_that_evades_the_rule_with_few_voters_and_few_trusted_clips`,
`test_regularization_improves_the_mask_of_few_clips_and_leaves_that_of_many`. The open cases are expected failures in `tests/benchmarks/test_attack_grid.py` and `tests/release/test_gate.py`.
