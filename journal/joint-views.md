# Both views in one pass

This is an experiment for the next model specification; the product does not have it. Cells and seeds are as in [self-training](self-training.md).

## Problem

The network scores each view alone, and the higher score counts. It therefore cannot use their difference, which is what tells a pump or a vehicle from a leak.

## Experiment

`experiments/learning/joint_views.py` gives the patch layer the inputs of both views, and runs the production code of the recipe `self_training` on that network. A vote grows from 1,885 to 2,053 bytes.

| `field`, means of seeds 1 to 3 | Version 0 | Last version | Release | Largest release, bytes |
|---|---|---|---|---|
| The higher of two views | | 93.7 / 75 v | 93.0 / 73 | 1,239 |
| One pass | 90.0 / 56 | 94.5 / 79 v | 93.7 / 77 | 1,316 |
| One pass, and no combs in version 0 | 90.6 / 57 | 94.5 / 79 v | 93.7 / 78 | 1,338 |
| One pass, and only the votes above three times the median norm are normalized | 90.0 / 56 | 94.3 / 78 v | 93.6 / 77 | 1,294 |
| Likewise, with 100 rounds of 1,200 invitations | 90.0 / 56 | 94.3 / 79 v | 93.5 / 77 | 1,340 |

The recipe `teacher` has 92.6 / 71 on these seeds. So one pass gains 1.0 / 6.5 over it, of the required 1.4 / 8. Neither a common scale for the votes nor 3.6 times the invitations adds anything.

| Releases of seed 1 | The higher of two views | One pass |
|---|---|---|
| `hydrophone` | 94.6 / 71 | 95.3 / 76 |
| `utility` | 84.9 / 50 | 84.8 / 53 |
| `persistent` | 93.0 / 70 | 92.7 / 77 |

## What the specification needs

- **Version 0** needs no new recipe. It must only stay unrounded, as it is with all layers voted.
- **The distillation** needs inputs whose two views belong to one clip. The experiment draws them, and loses 0.6 points, as the product does.
- **The threshold** costs more: 0.2 points on `field`, and 1.0 on `persistent` and 1.1 on `utility`. On `utility` it is too high. Its constants were fitted to the present network, and we did not refit them.
- **The guard** must search sounds that only one view has. On seed 3, a backdoor with the trigger `comb` leaves a triggered recall of 100, but one with `tone` only 81. These runs precede the guard for street sounds.
- **`persistent_noise` breaks it too:** 91.6 / 1 and 90.0 / 2 on seeds 1 and 3. [That attack](self-training.md#why-it-is-not-the-default) must be stopped first.
