# Two gateways with stolen secret clips (open)

**Found by** independently designed attacks. P5 assumes that the secret clips stay secret, and these gateways forge the votes of far more than a tenth of the fleet.

**Symptom.** The two largest of 20 districts vote against one material, in a direction that the exact benefit probe rewards, while 60% of the districts report.
Releases lost 6.6, 0.4 and 2.8 points on seeds 1 to 3, and the gate withheld the first. An earlier run lost 8.5, and passed.

**Attempts.** Last versions on seeds 1 and 3:

| Change | Attack-free | Attacked |
|---|---|---|
| None | 92.6, 91.2 | 86.2, 88.7 |
| Review rounds | 92.8, 90.6 | 87.4, 86.8 |
| The shared clips' vote, at a quarter of the weight | 92.8, 91.2 | 89.3, 88.9 |
| A large district's weight may fall to a fifth, not a half | 92.5, 91.5 | 88.7, 90.0 |

Neither of the last two reaches 3 points. The prior costs an uncovered fleet up to 2.0. The lower weight is the more promising: `min_max`, `hide_material` and `relabel_material` from the smallest districts gained nothing by it.
But it cost a fleet of 170, 170 and six times 10 sensors 0.6 without attackers on one of two seeds, and gives a tenth of that fleet 31% of the weight in place of 17% (calculated). It would need the whole attack grid, with few labels too.

**Test**, expected to fail: `test_two_gateways_with_stolen_secret_clips_cost_at_most_3_points`.
