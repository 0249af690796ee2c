# The release gate uses held-out trusted clips

## Problem

The first gate compared each version with the best one so far, on all trusted clips. Then the first mask became
pretrained on those clips. Their accuracy was 98% in round 2 and 84% in round 8 while test accuracy rose, so the gate
withheld every later version, and a rehearsal cluster stayed on version 1 for good.

## Options

| Option | Why not, or what it costs |
|---|---|
| Ignore the first 8 steps | Memorization fades more slowly in a small fleet, whose steps are smaller; an attack in those steps sets a low reference |
| Allow a fixed drop at first | The drop depends on how hard the recordings are |
| No pretraining | About 0.4 points |
| **Pretrain and harden on alternate clips of each class; gate on the rest** | The gate has 200 clips |

Only the last was built; the others were rejected by reasoning.

With 200 clips, two equally good versions differ by about 2.3 points, so the tolerance is twice that, and it scales
with the clip count. The reference is the peak of a moving average, because the best single version is the luckiest
one. The gate therefore catches a broken run, not a loss of one or two points; the filter has to prevent those.
The gate's clips still set the decision threshold and take part in the filter's trusted vote, but the cloud never
trains on them.

## References that survive a change of the trusted clips

The gate stored its reference as two numbers. They meant nothing on other clips, so `retrain` had to forget them, and a trusted
set with swapped labels then released a model with 21% accuracy. The gate now stores the best *mask*, and scores it, the deployed release
and the unrounded version again on the current clips. With one release per schedule there are too few for a moving average. Swapped labels are
refused when they are offered: the current model is then worse than chance in both classes together, which a new kind of leak does not cause.

The tolerance now follows each class's clip count. With the total alone, one error among 10 leaks in 2,000 clips withheld a release.
