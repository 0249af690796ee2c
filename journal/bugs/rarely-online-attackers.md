# Attackers in rarely online districts lower one material's recall (open)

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

In every district, the four changes cost 0.4 points without attackers, and 2 to 5 if the trusted clips lack a material. The last row is `experiments.aggregation.contested_districts`.
On seeds 3021 to 3023 it loses 3.4, 0.0 and 1.3 points of that recall, where the product loses 10.6, 8.4 and 6.9. Without attackers it changes the accuracy by +0.2 on `builtin` and -0.2 on `field`.

It is not in the product. One run still misses the limit, and it supports no sampled rounds. Above all, attackers could sacrifice a third of a district to give the others up to 55 times its weight, and no attack has tried that.

**Test**, expected to fail: `test_attackers_in_rarely_online_districts_hide_no_materials_leaks` in `tests/model/test_known_limits.py`.
