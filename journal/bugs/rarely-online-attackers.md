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

A sensor is invited about five times, too seldom to estimate its own turnout. The last row is the most promising, but raises both figures. Untried: weighing the votes so that their mix of materials is that of the trusted clips.

**Tests.** `tests/aggregation/test_contested_districts.py` and `tests/benchmarks/test_rarely_online.py`, whose `test_attackers_in_rarely_online_districts_hide_no_materials_leaks` is expected to fail.
