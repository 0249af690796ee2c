# An attack on the persistence prior

The attack `persistent_noise` lowers the recall at 1% false positives of a self-trained release from over 70 to about 1, and the gate passes that release. With the default recipe `teacher`, it leaves under 20 if the attackers include the labelled sensors.
It was designed against the persistence prior by an evaluator
that had written none of the defenses. The prior turned out not to be the cause. The bug is open, and [the attempts to fix it](self-training.md#why-it-is-not-the-default) have their own entry.

Cells are accuracy / recall at 1% false positives, in percent, of one run each. A release has its own threshold, and "v" marks a version at its best one. Unless stated, the fleet has a million `field` sensors on shared sites, and 400 trusted clips.
Attackers are 10% of the fleet and 35% of their districts. The target is a loss of at most 3 / 5.

## Design

The prior takes repeated alarms at a site for a leak, so a recurring noise that once crosses the threshold should confirm itself. The recall collapses once 1% of the no-leak clips outrank the leaks, and a few percent of the sites
record that many. Those sites are fewer than the attackers. In each round, the attackers:

1. Sample up to 400 sites, and select the 5% whose tonal no-leak clips score highest in the current version. The selection thus follows whichever noise has responded.
2. Each sum the gradients of 6 of those clips, in the highest view and in the steady view. The objective is linear, so it does not weaken once the clips are alarms.
3. Remove most of the effect on leaks and on augmented enrollment clips, by ridge regression. That keeps the harm on the benefit probes small.
4. Vote with an RMS of 0.25, where an honest vote has up to 0.7. They also forge the lowest threshold statistic.

They use no secret clip and no honest vote. Like the simulator's other attackers, they know the clips and true labels of the sampled sites. The test clips come from other sites.

## Results

    python -m benchmarks.learning.fleet_size --results FILE --families field --sizes 1000000 --cases none persistent_noise+part

| Recipe | Seed | Attack-free | Attacked | Loss |
|---|---|---|---|---|
| `self_training` | 6001 | 93.6 / 73 | 91.5 / 1 | 2.1 / 71.8 |
| `self_training` | 6002 | 92.6 / 71 | 91.1 / 2 | 1.5 / 68.8 |
| `self_training`, two schedules | 6001 | 93.2 / 73 | 91.5 / 1 | 1.7 / 72.1 |
| `teacher` | 6001 | 92.7 / 70 | 91.5 / 66 | 1.1 / 3.9 |
| `teacher`, with `+labelled` in place of `+part` | 6001 | 92.7 / 70 | 90.2 / 18 | 2.5 / 52.0 |
| `teacher`, with `+labelled` in place of `+part` | 6002 | 92.2 / 68 | 89.7 / 8 | 2.4 / 59.8 |

The gate passed every release.

## Variants

These have the tuning seed 1, on which the attack-free release on `field` has 93.0 / 77. The prototype's constraints came from all shared trusted clips, and not only from the enrollment clips.
Trust is the rule's mean weight of a vote, over five rounds at a time. Versions before round 60 are scored on a third of the test clips.

| Variant | Attackers' trust | Round 10 | Round 30 | Release |
|---|---|---|---|---|
| Prototype on `persistent`, with an RMS of 0.7 and a ridge of 1 | 0.1 to 0.2 after round 1 | 91.8 / 65 v | Stopped | |
| Prototype on `persistent`, with an RMS of 0.25 and a ridge of 3 | 0.66 to 1 | 90.1 / 30 v | 90.9 / 1 v | 90.3 / 1 |
| The same on `field` | 0.94 to 1 | 91.9 / 11 v | 92.5 / 2 v | 91.9 / 2 |
| The final attack, while all honest sensors have true labels | 0.96 to 1 | 91.9 / 15 v | 92.5 / 1 v | 91.5 / 1 |
| The final attack, with honest votes after round 20 | 0.96 to 1 while it attacks | 91.8 / 17 v | 93.3 / 74 v | 93.2 / 76 |
| The final attack on 200 sensors, spread evenly, in a schedule of 20 rounds | | | | 3 v, against 63 v (recall only) |
| The final attack on `teacher`, with 200 sensors of which a tenth have labels, and `+labelled` | | | | 23 v, against 59 v (recall only) |

## The cause is the rule, not the prior

This section is about `self_training`. We had expected the honest sensors' labels to confirm the error. Two variants refute that: true labels do not prevent the collapse, and the model recovers within ten rounds once the attack stops.

The attackers steer the scores directly, and the rule does not lower their weight. On `field`, their median outlier score is mostly 2 to 6, where trust starts to fall at 8, and their benefit score is about -0.5.
Honest votes have less trust than theirs, at 0.84 to 0.94. The gate does not notice, since no trusted clip of `field` has a pump or hum. Balanced accuracy hides the loss too, since it counts a false alarm alike at any score.

## Not tested

Only two settings were tried, and none was tuned against `teacher`, so the losses are lower bounds. The code of 0.5.0, hiding whistling leaks in the same way, a late start, 240 trusted clips, lying gateways and the families `hydrophone` and `utility` were not run.
