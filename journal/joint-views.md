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
