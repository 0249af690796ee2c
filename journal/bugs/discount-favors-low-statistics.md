# The discount for leaks gave the median to attackers with low statistics

**Found by** the developer, in synthetic cohorts, while testing [a stronger discount](statistics-below-the-discount.md). No release had this bug.

**Symptom.** All honest statistics were above 1, and 40% of the honest sensors voted. A tenth of the fleet reported -64, and set the median in four of five layouts, in three of them without any risk.

**Cause.** The honest statistics kept a quarter of their weight, so a fifth of a round's weight became half. The risk uses the weights before the discount.

**Fix.** The discount cannot lower the result below the undiscounted quantile that is 0.05 above the attackers' expected share, and at most 0.3.

| Floor | Result |
|---|---|
| None | With the upper limit discounted, attackers in small districts also owned it where only 35% of the sites leaked |
| At the attackers' share | They have exactly that share if all sensors are invited, and still set the median |
| One for the median, and one for the upper limit at an equal turnout | Attackers who voted more often than others owned the limit where 60% of the sites leaked |
| 0.05 above their share | The full-size fleet's bound on that share is near a half, which disabled the discount: forged values raised the median by 3.0 deviations, from 1.4 |
| **The same, but at most 0.3** | 0.6 deviations there. No layout's median falls by over 1.7 |

**Cost.** Two gateways that forge high values cost up to 1.3 points more than without a floor. We preferred the floor, because P5 names the sensors.

**Two gateways.** An independent test of this fix found that the floor holds only against a tenth of the sensors. Two gateways with a quarter of a leaking `hydrophone` fleet reported -64, and the discount gave them the upper limit, which overrode the lower one.
The lower limit now wins over a discounted upper limit. Worst points lost in replays of seeds 4001, 4002, 4003 and 4005, where 60% of the districts report:

| Attack; sites with a leak | No discount of the upper limit | With it | And the lower limit wins |
|---|---|---|---|
| Two gateways report -64; 45% of `hydrophone` | 0.1 | 2.5 | 0.1 |
| Two gateways report high values; a quarter of `utility` | 3.7 | 2.9 | 2.9 |
| A tenth in the last rounds do; a third | 3.7 | 2.8 | 2.8 |
| Two gateways do; 40% | 4.4 | 3.9 | 3.9 |

Without attackers, the last two columns gave the same accuracy in all 16 fleets.

**Tests.** `test_discount_does_not_give_attackers_the_median_if_most_statistics_are_high` and `test_discount_does_not_give_two_gateways_the_median_if_leaks_are_common`.
