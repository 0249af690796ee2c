# Backdoors and uncovered sounds after the review rounds

**Problem.** With review rounds, three results were worse than in 0.3.0: a reverse backdoor, the recall under a trigger, and uncovered materials.
Unless stated, figures are means of tuning seeds, in percent. Other code changed meanwhile, so compare rows only within a table.

## Combs

Recall / false alarms while `ten_bands` plays, for 400 `field` sensors on seeds 1 to 3:

| Model | Accuracy | No attack | Leaks hidden | Reverse backdoor |
|---|---|---|---|---|
| 0.3.0's release | 92.5 | 76 / 32 | 22 / 2 | 88 / 55 |
| Version 0 | 87.9 | 64 / 33 | | |
| The teacher | 92.5 | 50 / 6 | 14 / 0 | 55 / 9 |
| The last version | 92.6 | 56 / 23 | 61 / 28 | 95 / 84 |
| Its release | 92.5 | 52 / 13 | 50 / 17 | 87 / 70 |
| Combs in the distillation, at weight 0.15 | 92.3 | 69 / 8 | 60 / 9 | 79 / 24 |
| At weight 0.5 | 92.3 | 75 / 7 | 77 / 8 | 81 / 10 |
| At 0.8 for drops and 0.3 for rises | 92.2 | 85 / 17 | | 89 / 22 |
| **At 0.5, and in version 0's batches too** | 92.5 | 82 / 10 | | 83 / 10 |

The reverse backdoor entered in the review rounds. The attack-free recall had no single cause: no clip constrained a comb's score, and version 0's ranged from 44 to 98% over three seeds.
Five or more bands are more than any simulated leak's modes, so a comb may change a score in neither direction. The product weighs rises 0.4. We designed the combs knowing `ten_bands`, so that trigger is no independent test.
On `builtin`, whose leaks are narrow peaks, they moved 76 / 46 to 66 / 16.

**The trigger search.** Offspring now weigh 3 in place of 1.5, and a noise may lower a score by 0.2 in place of 0.5. That changed the accuracy by +0.2 on `field` and -0.1 on `builtin`, where `band_noise` went from 84 / 17 to 88 / 21.
The release of `test_release_removes_a_backdoor` finds 80%, but ten draws of it find 50 to 80% (mean 64), against the test's limit of 60. Without combs, four draws found 42 to 45%.
A masked share of 0.55 gave a mean of 71 and cost 0.6 points there, and twice the noises gave 70 and cost 0.3.

## Uncovered materials

Last versions of 200 sensors whose trusted clips have one material, on seeds 1 to 4. In the last column, rows after the first have no teacher check.

| Change | One material is rarely online | A fifth have labels |
|---|---|---|
| None | 87.5 | 77.0 |
| No teacher check | | 79.3 |
| No retraction | | 81.0 |
| 0.2 of a margin from the current version | | 81.8 |
| No prior vote | | 78.7 |
| No drift penalty among few voters; a harm allowance of 0.7 | | 80.9; 80.2 |
| Half of version 0's batch on random materials | 88.3 | 77.7 |
| A benefit damping of 1 | 88.3 | 78.9 |
| No redundancy; outlier limits of 20 to 30 | 87.7; 87.4 | |
| A floor proportional to the participation | 90.0 | 81.5 |
| **The full floor where harm or drift is widespread** | 89.3 | |
| No reputations | 90.5 | 86.2 |
| The plain mean | 90.2 | 87.5 |

Reputations cause nearly all of the gap. On the worst seed, honest votes showed widespread harm and no drift, which the floor ignored. Starting that floor at an allowance of 0.6 in place of 1 gained 0.6 more,
but let a weak, persistent push keep 0.6 of its weight in place of 0.13.

With a fifth labelled, the teacher check discarded an honest teacher on seed 3 (81.9, against version 0's 63.1). Comparing on synthetic materials would not show such a teacher as better.
The check, the retraction and the current version's share each limit an attack, so they stay, and this fleet remains below 0.3.0.

## Four other defenses

`experiments.learning.defenses` has them. Last versions of 200 sensors, of which 40 have labels and 20 attack, on seeds 1 and 2. The last column has 1,000 sensors.

| Defense | Uncovered: accuracy, attack-free / hidden | `band_noise`: false alarms, attack-free / attacked | Its recall | Attacked rarely online material's recall |
|---|---|---|---|---|
| None | 82.0 / 74.2 | 11 / 19 | 71 / 65 | 71 |
| A bound on the length of each sensor's summed votes | 81.8 / 73.1 | 11 / 27 | 67 / 60 | 70 |
| Steps proportional to the tally | 80.4 / 73.8 | 11 / 22 | 70 / 60 | 70 |
| No orthogonalization | 82.2 / 73.6 | 8 / 14 | 64 / 62 | 68 (one seed) |
| The median of three teachers | 75.2 / 73.8 | 10 / 19 | 66 / 61 | |
| A crew records the ten most distrusted sites | 89.8 / 84.2 | 8 / 30 | 63 / 65 (one seed) | |

Only new trusted clips help, and not against a trigger that is silent during the visit. In the uncovered fleet, `suspects` listed no uncovered district on any of four seeds, so naming those sites is worth building.

## Rarely online districts

The rule removes 97% of these attackers' weight, yet the material's recall falls from 80 to 70.5 (seeds 1 to 3). A filter that knows the attackers reaches only 72.5, so we took the loss for that of their honest votes. [That was wrong](bugs/rarely-online-attackers.md).
Counting rejected voters as absent in the district's weight gained nothing, also with a factor of up to 5. The trusted clips' own vote, at a tenth of the weight, gave 72.9.
