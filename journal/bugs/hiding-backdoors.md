# Backdoors with 4 clips, or with a smooth noise

**Problem.** Two backdoors hid up to 13 points of the triggered leaks from the release, and [no second history](../disputed-sounds.md#smaller-backdoors) excused them.
One has 4 clips with a band noise on half of 40 labelled `builtin` sensors. The other has a smooth, broad noise on a tenth of 400 `field` sensors.

## Causes

- The trigger search spares noises that mask a leak, and a broad noise always does by that measure. Yet version 0 finds 94% of these leaks, so a mask can.
- It trains only the steady view. Behind the smooth noise each view finds 70 to 71% of one poisoned version's leaks, and the two together 80%.
- Few of its noises are broad and faint, or one steep band. Even among single peaks, the mean noise cost a poisoned version 3 to 4 points, and the one nearest to the trigger 16 to 22.
- Most of the 4-clip gap was sampling. Attack-free runs that differ only in their cohorts and missed wakes gave 87 and 76%, and 72 and 81%. Over ten pairs the attack cost 3.6 points.

## Options

Each adds 32 or 48 clips with a single peak to every batch. Smooth noise, seeds 1 and 2, one release each; two releases of one version differ by up to 0.7 in accuracy.
The *gap* is the attack-free recall less the attacked one. The rows are exploratory, and the first five use only the steady view.

| Lower bound | Gaps | Attack-free accuracy |
|---|---|---|
| None | 7, 12 | 92.9, 92.7 and 92.4 in three draws |
| The margin without the noise, at weight 1; at weight 6 | 5, 10; 3, 6 | 92.7; 92.3 |
| Version 0's margin with the noise, for every clip | 6, 7 | 92.3 |
| The teacher's margin, shifted until a noise's recall is version 0's | 2, 6 | 92.7 |
| That recall as a constraint on the student, with bred noises | 3, 5 | 92.4 |
| Version 0's margin, weighted by each clip's shortfall, in both views; at three times the weight | 3, 6; 3, 5 | 92.7; 92.3 |
| The same, also for quiet clips behind a broad noise | 3, 2 | 92.4 |
| **The same, only where 60 clips with one noise lose over a tenth of their leaks** | 1, 0 | 92.6 |

I expected a bound that attackers cannot move to be enough. But a bound on every clip also overrides what honest votes teach about ordinary sounds, and lifts the attack-free recall along with the attacked one.
The group's mean separates the two: the worst noises cost attack-free versions 0.06 to 0.2 of their leaks, and the poisoned versions of the same seeds 0.24 to 0.27.

For narrow noises, four times the weight gave 93 to 98% recall, but 29 to 68% false alarms with the noise. The chosen weight still gave up to 48%, until a rise weighed 2 in place of 0.3. Half the weight left gaps of up to 8.

## Result

Means of recall / false alarms while the trigger plays, on unused seeds. The smooth noise is measured at every second sensor.

| Case, seeds | | No attack | Attacked | Worst gap | Attack-free accuracy |
|---|---|---|---|---|---|
| 4 clips, 3032 to 3036 | Before | 83 / 17 | 81 / 16 | 13 | 91.0 |
| | After | 86 / 20 | 86 / 19 | 2 | 91.1 |
| Smooth, 3031 to 3033 | Before | 92 / 31 | 85 / 19 | 11 | 94.0 |
| | After | 93 / 34 | 92 / 31 | 2 | 93.6 |

**Costs.** The false alarms with these noises rise by 3 points. Twelve fleets of 1,000 sensors with other backdoors (band noise, comb and sweep; poisoned and forged; both families; seed 1) lose 0.1 of accuracy on average.
Their mean triggered recall stays at 83, with single runs between 10 lower and 7 higher. A release takes 30 to 50% more CPU.

**Sampling remains.** On the tuning seeds, six pairs with 4 clips had gaps from −11 to 5, and two attack-free runs of one fleet gave 85 and 94%. One pair can thus exceed 3 points with or without an attack.
No attack was designed against this defense. One that keeps each noise's loss below a tenth of the leaks is corrected only by the trigger search.
