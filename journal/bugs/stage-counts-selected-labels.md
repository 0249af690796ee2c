# A stage counts labels that the deployed release has selected (open)

**Found by** a review of the fix that omits such labels from `evaluate`.

**Symptom.** A night after a repair gets `no_leak` only if the deployed release scores it as quiet. A stage counts it, so only the staged release can be wrong there.

**Cause.** All labels of closures depend on the deployed release. Its alarms select the `leak` labels, which also favors it. Its false alarms select the crews' `no_leak`, which favors the staged release.

**What failed.** The obvious fix omits the inferred labels, as `evaluate` does. That leaves only false alarms as `no_leak` clips, on which any other release looks far better.
We gave `compare_releases` synthetic counts of 1,000 sensors, with no labels but those of closures. 300 had five detected leak clips and about nine quiet ones after the repair, and 200 had three false alarms.
The deployed release was right on 90% of each class, and the two releases' scores had a correlation of 0.8. Each cell has the mean estimate, and the deployments among seeds 4001 to 4010.

| True change, in points | Today | Without the inferred labels |
|---|---|---|
| −4 | +0.7, 0 | +12.0, 9 |
| 0 | +5.9, 9 | +20.4, 10 |
| +3 | +9.7, 10 | +26.8, 10 |

So that fix deploys worse releases, and was not made. The table also shows that the net bias can favor the staged release today. It was not measured on a real model.
A right fix omits or weights all labels of closures together, after which a fleet without surveys would approve each release.

**Test.** `test_a_stage_omits_the_labels_that_the_deployed_release_has_inferred` is an expected failure.
