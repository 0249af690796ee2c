# Where few sensors had labels, a few attackers cast most votes

**Found by** an independent test of learning.

**Symptom.** With 20 of 200 sensors labelled and 12 of those tampered, a release lost 4 to 6 points. Colluders cost up to 11, and got a quarter of the honest voters listed.

**Cause.** The 10% is a share of the fleet, but every center and scale came from the voters' majority. Distrust did not shorten a step either, because the optimizer normalizes it.

**Fix.** The rule computes the share of the votes that a tenth of the fleet could cast. As that rises from 30 to 50%:

- scores count from 0, and the benefit has a fixed scale and 8 times the weight;
- the benefit probe uses the shared clips too;
- no trust floor applies, following the drift costs half, and opposing it nothing;
- the step shrinks with the root of the weight that was kept, and [the gate is stricter](gate-skips-version-0.md).

Points lost by the last version, mean of four tuning seeds, on 200 sensors of which a tenth have labels:

| Rule | Inverted labels | `label_flip`, `field` | `min_max` from unlabelled sensors, `field` | `adaptive`, 60 trusted clips |
|---|---|---|---|---|
| 0.2.0 | 4.9 | 4.0 | 7.3 | 5.7 |
| Drift of either sign | 5.4 | 5.2 | 19.6 | 10.4 |
| and harm times 8, without a floor | 2.8 | 3.8 | 9.5 | 3.7 |
| Harm times 4, scores from 0 | 2.5 | 3.6 | 9.4 | 1.8 |
| and shorter steps | 3.0 | 1.9 | 6.2 | 1.8 |
| and interference in the benefit probe | 2.7 | 1.1 | 2.2 | 1.3 |

That rule lost 10 points without attackers if the trusted clips lacked a material, so synthetic materials joined the probe. On 18 of the hardest runs, the shared clips and a weight
of 8 then lowered the mean loss from 5.0 to 3.4.

An independent test then attacked that rule. Colluders who added a part of the benefit probe, estimated from the shared clips, cost 9 points, and `min_max` cost 5 with 45% of the sensors
labelled. Nearly parallel votes now share one vote's weight. On 12 such runs, that lowered the mean loss from 5.2 to 1.8, and the attack-free accuracy by 0.4.

**Failed.** A decay toward version 0 lowered the loss mostly by lowering the attack-free accuracy, by up to 3 points. Small first steps, a softer probe, a higher
maximum reputation and other limits for the share gained under 0.3. Allowing some harm recovered up to 8 points for an uncovered material, but let label flippers cost up to 7.

**Left open by that fix.** With few trusted clips, the attack-free run gains up to 10 points from the very sensors that the attackers own. An oracle that drops exactly their votes lost over 3 points in 9
of the 21 hardest runs, and up to 7.3, so no filter can keep the promise there. The case that was first reported still lost 4.1 and 3.4 on two of six unused seeds, where that oracle is 1.5 and 0.4 points better. In others the rule trails the oracle by several points, since 60 clips tell honest votes from harmful ones only roughly.

**Cost.** With a tenth of the sensors labelled, the attack-free accuracy is about half a point lower. If the trusted clips then also lack a material, honest votes on it
resemble flipped labels. Their benefit scores overlap, and so does the share of a vote within the trusted clips' basis. We found no setting that serves both:

| A tenth labelled, tuning seeds | Loss in 11 attacked runs: mean, worst, runs over 3 | No attack, trusted clips from two districts: mean of 6 runs, and the worst change |
|---|---|---|
| 0.2.0 | 6.6, 11.0, 9 | 85.5 |
| The current rule without the four changes in the list above | 3.1, 7.3, 4 | 84.6, −4.9 |
| With them at half strength | 1.4, 3.4, 1 | 82.4, −13.7 |
| **With them** | 1.8, 3.6, 1 | 82.0, −15.9 |

Half strength lost up to 4.4 in four further runs, against 2.8. We kept the changes: the old loss broke P5 with correct and complete trusted clips, and left models below version 0.
The new one needs incomplete clips, left all six models above version 0 (77.3), and `trusted add` removes its cause.

## The second fix: a prior, and a probe that favors no material

An independent test found that cost at 9 to 10 points, and another at up to 4.7 with 32 trusted clips of all materials. A trace showed the cause. Honest votes on an uncovered
material score -1 to -2 on the clips' own materials, as label flippers do. With harm counted 8 times and no allowance, nearly every sensor had lost its weight by round 12.
We scored recorded votes on 45 candidate probes. On synthetic materials alone, those honest votes are near 0 and flippers at -0.7 to -1.4, but no probe separates them fully.
So the probe now removes only clear harm, and the trusted clips' own vote, as the Beta prior, reverses the rest.

Last versions on tuning seeds 1 to 4 or 5; attacked columns give the attack-free accuracy, then the mean (worst) loss. Compare only within a block.

| Rule | Inverted labels | `label_flip`, outage, 60 trusted clips | Uncovered, 40 honest voters | Uncovered, `builtin` |
|---|---|---|---|---|
| First fix | 87.9, 2.1 (2.6) | 84.0, 4.4 (5.6) | 67.2 | 70.3 |
| Oracle; the plain mean without attackers | 88.7, 1.8 (2.6) | 84.9, 3.4 (6.2) | 86.8 | 84.4 |
| A prior from all trusted clips, alone | | 84.1, 3.0 (3.7) | | 69.2 |
| A probe on synthetic materials alone | 87.4, 2.8 (3.9) | 84.4, 4.0 (5.1) | 76.1 | 73.0 |
| and an allowance for harm | 88.1, 3.2 (4.0) | 84.5, 4.7 (5.6) | 83.2 | 77.3 |
| and a prior from the shared clips | 87.3, 2.8 (3.3) | 83.5, 3.8 (4.6) | 80.1 | 76.0 |
| or from all trusted clips | 88.3, 1.9 (2.6) | 85.1, 3.1 (4.8) | 81.6 | 76.0 |
| *Five seeds:* first fix | 87.5, 1.8 (2.6) | 83.2, 3.7 (5.6) | 67.7 | 70.2 |
| **Chosen: the shared clips and half of the secret ones** | 87.6, 2.0 (3.0) | 83.8, 2.6 (4.5) | 81.8 | 75.6 |
| with a temperature of 15 in place of 5 | 87.6, 1.7 (2.5) | 83.5, 2.4 (4.2) | 77.8 | 74.8 |

On 12 seeds, inverted labels cost 1.6 (3.6) before, 1.7 (3.0) now, and 1.3 (2.6) with the oracle. The fleet with 32 trusted clips rose from 87.7 to 89.4 (plain mean: 91.1).

The step's share now counts the prior as kept weight, since a short schedule otherwise hardly moved the mask. That changed the chosen row's losses to 1.5 (2.3) and 2.6 (4.3).

**Failed.** The prior gains only through clips that version 0 has not seen. With all secret clips it blinded the gate: we disabled the filter, and a model with 43% raised the
secret cross-entropy by only 0.05. With half of them, all three such models rose by 0.1 or more. A prior on synthetic materials, a heavier one, and one that grows with the voters gained nothing.
Without any drift penalty, uncovered fleets gain 3 points, but a backdoor takes 5 more of recall.

An independent test then hid leaks with votes at 0.3 of their strength, which stayed within the allowance. The optimizer normalizes the tally, so they cost 6.0 (6.3) points, against
3.0 (4.9) with the first fix. The allowance now shrinks with a vote's mean square, which gives 3.0 (4.0) and leaves uncovered fleets unchanged (`test_weak_votes_of_few_voters_get_no_harm_allowance`).
An allowance of 0 gave the same, but lowered the attack-free accuracy by a point. At strength 0.6 that attack still costs 3.6 (4.6), against 2.7 (3.7) from a lower attack-free accuracy.

**Cost.**

- With under 80 trusted clips of a label, the gate is less sensitive. With the filter weakened, it passed five versions that were 6 to 10 points below version 0. It withheld no honest one of 33.
- A backdoor from poisoned clips in a fleet with few labels leaves the last version a triggered recall of 64, where it left 73 (version 0: 67).
- With 1,000 sensors, 400 trusted clips and a tenth labelled, the attack-free release is still 0.7 below 0.2.0 (six unused runs).
- A round with few voters computes the prior after its deadline.

**Still open.**

- The oracle's bound stands: attackers who own most labelled clips can simply withhold them.
- A flipper without a leak votes like an honest sensor on an uncovered material. The reported case lost 4.3 on one of its six seeds, where it had lost 4.1 and the oracle loses 2.7, and at most 2.4 on the others.
- If half of the voters hide the leaks of an uncovered material, it stays unlearned: 63 against 82 without them. The first fix had 62 and 66, and the plain mean has 75 and 87.
  Such votes equal those of honest sensors with a steady noise at that frequency.
- A majority whose harm stays within the allowance keeps half of its weight, where the first fix left under a quarter.
  `test_slightly_harmful_majority_of_few_voters_loses_its_weight_at_once` is unchanged, and now expected to fail.

[A third change](secret-clips-are-trained-on.md) took the secret clips out of the prior, and removed the shorter step.

## A later attempt, which was left out

An independent test of poisoning measured [larger losses](../../docs/reference/robustness.md#limits): 8.5 points in a deployed release, and 12.3 where the gate withheld a good one. The losses over 4 all had 60 trusted clips, and the three
largest a version 0 that was 10 or more points below the attack-free run. Under `min_max`, the rule trails the oracle by 2.0 points. Removing every forged vote from the rule recovers only 0.7 of them,
so most of the gap comes from its other parts, such as the prior and the weight that honest votes lose.

Change of the last version's accuracy, in paired runs. The attacked column has three `min_max` cases with 1,000 sensors.

| Change | Attacked | Attack-free | False alarms of a reverse backdoor from 12 clips |
|---|---|---|---|
| *Seeds 1701 to 1708:* none | | | 59 |
| A prior of 1.5 votes | +0.2 | | |
| Longer steps with few votes (exponent 0.2) | +0.4 | | |
| Trust in proportion to a vote's strength | +0.7 | +0.2 | 76 |
| The square of the redundancy trust | +0.5 | +0.1 | 19 |
| *Seeds 1801 to 1808:* none | | | 78 |
| The square of the redundancy trust | +0.3 | -0.2 | 13 |

Weighing by strength favors a backdoor, and took 84% of the honest weight on `field`. The square seemed to stop the reverse backdoor, but attackers who mislabel 4 clips in place of 12 reach 99% with it and without it.
Its other gain is about as large as its cost, and single runs still lost 7 points. We did not change the gate: [a looser limit](secret-clips-are-trained-on.md) passes harmful versions, and [other statistics](gate-misranks-with-few-clips.md) gained nothing on unused seeds.

**Tests.** `tests/aggregation/test_few_voters.py`, and `tests/benchmarks/test_attack_grid.py`, which marks the open cases as expected failures.
