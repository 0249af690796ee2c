# Attackers in rarely online districts lower one material's recall (open if they vote like honest sensors)

**Found by** the attack suite.

**Symptom**, with 0.2.0. Accuracy stays within its 3 points, but the recall on one pipe material falls by up to 11.

**Cause.** The material loses its weight: it has 0.1 of the tally in place of 0.36. The attackers never miss a round, so its districts seem to take part fully, and the few honest votes get no larger factor.
In many rounds only attackers vote there, so the districts' own reputations fall too, and keep a third of their weight.

We had concluded that [a perfect filter would lose nearly as much](../defenses-beyond-the-rule.md#rarely-online-districts). That filter kept these weights. If the attackers are merely offline, and a district's factor may reach 12, under 2 points are lost.
So a fix exists. Caps and floors alone had failed; see [the attack results](../attack-results.md) and [the availability weights](../availability-weights.md).

**Attempts.** The last version's recall on plastic, for seeds 1 and 2. Version 0 has 77 and 83.

| Change | Recall |
|---|---|
| No attack | 78, 82 |
| None | 68, 72 |
| A quarter of version 0 in the mask | 72, 77 |
| R: a district's trusted voters get the weight of its rejected ones | 69, 70 |
| R, and a sensor weighs the inverse of its turnout | 68, 71 |
| R, and a filter that knows the attackers | 74, 78 |
| P: a district's weight grows exponentially with its votes' benefit | 72, 77 |
| R, squared trust, and D: rejected votes do not change their district's reputation | 74, 73 |
| R, P and D | 75, 77 |
| P and cubed trust | 75, 82 |
| R, P, D and cubed trust | 77, 79 |
| All four, stronger, but only in districts with over 30% of their weight rejected | 77, 79 |

In every district, the four changes cost 0.4 points without attackers, and 2 to 5 if the trusted clips lack a material. The last row is `experiments.aggregation.restored_districts`.
On seeds 3021 to 3023 it loses 3.4, 0.0 and 1.3 points of that recall, where the product loses 10.6, 8.4 and 6.9. Without attackers it changes the accuracy by +0.2 on `builtin` and -0.2 on `field`.

It is not in the product: it supports no sampled rounds, and attackers could sacrifice a third of a district to give the others up to 55 times its weight.

## The cloud votes in place of rejected votes

A round has about 100 votes, and only 2 of them are from honest sensors in the attacked districts. Those can hardly carry a material, but they can point to its trusted clips.
With a newer version 0, the last version's recall on plastic was:

| Design | Relabelling: seeds 1, 2, 911 | `adaptive`, `frame`, `random`: seed 1 |
|---|---|---|
| No attack | 74, 81, 81 | 74 |
| The filter alone | 63, 73, 70 | 64, 64, not run |
| Cubed trust, and the district's weight back, at most 8-fold | 67, 75 | |
| Cubed trust, and the removed weight to all shared clips | 64, 77 | |
| The same, for the leak clips that the rejected votes harm most | 72, 80 | |
| and contested by the district's record, not by one round; trust to the fifth power | 77, not run, 80 | 65, **55**, 68 |
| and trusted voters inherit weight, up to 8-fold | | 70, 67, 72 |
| The clips whose scores have fallen most since version 0 | | 68, 68, 67 |
| The clips that the round's result harms most | | 63, 73, 74 |
| The clips that the district's trusted votes favor more than the fleet's do | 72, 82, 78 | 75, 72, 75 |
| **and only as far as those votes benefit the secret clips** | 72, 81, 78 | 73, 72, 71 |

Letting the rejected votes select the clips was the obvious design, and gave `frame` a new attack. Distrust alone must not contest a district: in an attack-free fleet with an uncovered material,
the replacement made honest votes look harmful, and accuracy fell from 89 to 75. So harm or outliers are required too. Switching it off with a coverage gap failed, since attackers can feign one.

Points of recall lost on seeds 3024 to 3026:

| Attack | The filter alone | With replacement votes |
|---|---|---|
| `relabel_material` | 5.1, 9.9, 1.4 | 1.7, -0.8, -0.1; the release 1.7, 0, 0 |
| `frame` | 2.6, 7.2, 1.0 | 0.5, 0.4, -1.5 |
| `adaptive` | 2.9, 5.3, 1.1 | 1.6, -0.1, -2.4 |

After the last changes to the training, `relabel_material` costs -0.7, 1.6 and -0.3 points, against 3.6, 12.6 and 2.8. Tuning seed 1 loses 4.7, against 12.6.

**Costs.** If the contested material is the only covered one, the others lose weight: `random` then cost 1.8 points of accuracy, where it had cost none.
Tuning seed 911 loses 3.8 points of recall. With a sample of 60 votes it loses 5.7, against 13.6. Attack-free runs had no replacement vote.

## Still open

Attackers who copy honest votes of *another* material are not rejected, and hide their districts' low turnout. That costs 1.2, 8.1 and 2.3 points on those seeds, and 10 on seed 1.

| Attempt, seed 1 | No attack | Attacked |
|---|---|---|
| None | 74 | 64 |
| A vote weighs the invitations since its sensor's last one, at most 3 | 69 | 64 |
| At most 8 | 71 | 65 |
| In every round, a vote on the shared leaks that resemble the misclassified ones | 76 | 68 |
| On those along which the votes vary least | 73 | 64 |
| On those that first-time voters favor | 79 | 71 |

A sensor is invited about five times, too seldom to estimate its own turnout. The last row is the most promising, but raises both figures.

### Extra weight for lagging leaks

The trusted clips show the loss. Leaks with similar single-clip votes are mostly on one material, and on variations of the plastic ones the attack lowers the mean leak probability by about 5 points.
A group *lags* if that probability has fallen since version 0, relative to the other leaks. These are last versions, as accuracy / recall on plastic, and means of seeds 1 to 7. Such a mean is good to about 0.1 / 0.5.

| Design | No attack | Copied votes | No attack, all equally online |
|---|---|---|---|
| The product | 92.8 / 80.1 | 91.8 / 73.3 | 93.3 / 82.0 |
| The cloud votes on the lagging shared leaks | 92.7 / 81.3 | 92.2 / 77.6 | |
| with twice the gain, and the lag of the secret leaks | 92.4 / 80.8 | 92.2 / 78.5 | |
| with an integral term | 92.1 / 81.2 | 91.7 / 78.2 | |
| An oracle gives the honest sensors on plastic their share of the fleet | 92.9 / 81.2 | 92.4 / 77.1 | |
| Sensors' votes that raise the lagging leaks gain weight, up to 9-fold | 92.6 / 81.6 | 92.5 / 80.4 | 92.9 / 83.1 |
| a third of the gain, larger groups, and only votes with a score over 1.5 | | 92.5 / 80.2 | 93.1 / 83.5 |
| and only in the trusted clips' basis | 93.0 / 80.6 | 92.7 / 78.6 | |
| and not by lowering the other leaks (`experiments.aggregation.lagging_leaks`) | 92.9 / 80.5 | 92.6 / 78.1 | |

- **Without the basis, the extra weight is a new attack.** Attackers who add the lag's direction to a backdoor lowered the last version's triggered recall from 64 to 41. With it, 58.
- Version 0 is a biased reference. Without any attack, the plastic group is between 8 points below it and 1 above, by seed. A dead band of 2.5 points did not remove the attack-free cost.
- Applying it only where turnout is uneven failed: the attacked fleet's shortfall (0.08 to 0.16) overlaps an even fleet's (0.06 to 0.11).
- It does not replace the contested districts: without them, `relabel_material` left 78.2 in place of 79.5, and seed 3 lost up to 8 points with or without them.
- Descending the lag after the last round gained 1.6 points against copied votes, and lost 0.7 against relabelling.

Releases on seeds 3031 to 3037, for the product / with the last row. Two earlier rows had run on these seeds, and their backdoor figures led to the last row.

| Case | Accuracy | Recall on plastic | Points lost (worst) | Recall behind a band of noise |
|---|---|---|---|---|
| Plastic is rarely online | 92.1 / 92.2 | 81.5 / 83.0 | | 88.2 / 85.3 |
| and attackers copy votes | 91.4 / 92.0 | 77.4 / 81.6 | 4.1 (7.1) / 1.4 (3.2) | 86.7 / 85.1 |
| and attackers relabel | 91.8 / 92.0 | 80.8 / 81.1 | 0.7 (2.5) / 1.8 (3.5) | 84.8 / 85.0 |
| All are equally online | 92.5 / 92.4 | 83.2 / 83.7 | | 87.7 / 86.6 |
| and a backdoor with that noise | 92.5 / 92.4 | 82.7 / 83.5 | | **83.5 / 79.7** |
| which follows the lag | 92.5 / 92.3 | 82.4 / 83.1 | | 83.9 / 83.5 |

It is not in the product: one of seven seeds still loses over 3 points to each attack, and a backdoor hides 4 more percent of its leaks. Fleets with few labels or an uncovered material were not measured.

**No two histories excuse the loss.** The attackers could be honest sensors on another material, with the same votes. But that history needs only accuracy, which the extra weight keeps, so the two do not conflict.
Nor is it the attackers' own clips that are missing: with the extra weight of the seventh row, attackers who only stay offline cost the release 0.8 points.

**Tests.** `tests/aggregation/test_contested_districts.py` and `tests/benchmarks/test_rarely_online.py`, whose `test_attackers_in_rarely_online_districts_hide_no_materials_leaks` is expected to fail.

**A later attempt.** The review rounds' prior, the shared clips' vote at a quarter of the weight, also in every labelled round. Copied votes then cost 5.3 and 6.5 points of recall, against 7.8 and 6.8 (seeds 1 and 2).
That misses the limit, and lowers fleets with an uncovered material by 0.8 to 2.0 points of accuracy.
