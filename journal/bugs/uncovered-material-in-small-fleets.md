# A small fleet hardly learned a material that the trusted clips lack

**Found by** the attack-free benchmarks.

**Symptom.** With 200 honest sensors and trusted clips from one of eight districts, the rule ended 6 points below the plain mean, and 12 if one material was rarely online.

**Cause.** The floor on a vote's trust, and the allowance for what a quarter of the fleet shares, fall with the fourth power of the participation. A small fleet invites every sensor in every
round, so its participation is 0.6 and its floor 0.13. Up to 60% of the voters had a low reputation, although attackers could cast at most a quarter of the votes.

**Fix.** The floor rises to the share of those voters that must be honest, where a quarter of the fleet drifts strongly. Last versions, three tuning seeds:

| Rule | Uncovered | and rarely online | Worst loss to relabelling in an outage |
|---|---|---|---|
| Before | 83.5 | 77.5 | 1.5 |
| That floor in every fleet | 88.1 | | 2.6 |
| **That floor with widespread drift** | 87.7 | 85.1 | Its drift allowance stays under 0.5, so the floor is unchanged |
| Plain mean | 89.4 | 89.2 | |

**Failed.** A basis of twice the size, and a larger allowance for harm, gained under 0.5. A benefit probe on synthetic materials alone gained 2.8, but nothing beside the floor.

**Cost.** Attackers who make a quarter of the districts drift, and honest voters distrusted, can earn that floor. No attack of the benchmarks aims at it.

**Still open.** Single runs trail the plain mean by up to 8 points. A kind of leak that the trusted clips lack gains only a point of recall: whistles have 13, 21 with a floor of 0.99, and 30 with the plain mean.
A vote that teaches a whistle equals that of a reverse backdoor with a tone, so the rule cannot admit one without the other.

**Tests.** `test_votes_teach_most_of_the_materials_that_the_trusted_clips_lack`.
