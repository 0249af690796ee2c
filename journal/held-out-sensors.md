# A trial tests on sensors that did not train

## Problem

`simulate --recordings` reported 97.5% on recordings without any leak sound. Each sensor had its own background and one arbitrary label, and the
clips were split at random, so the model recognized sensors. On 30 other sensors it scored 60%.

## Options for a manifest whose test clips come from training sensors

| Option | Why not |
|---|---|
| Refuse it | Testing later clips of the same fleet is a valid question, and such manifests work today |
| Remove some of those sensors from training | Test rows would change the model and the fleet |
| Print a warning beside the figure | The figure is what gets quoted |
| **Compute the headline only from the other sensors; without any, it is unknown** | Chosen. `balanced_accuracy` stays that of the whole test split, and `held_out` is new |

Validation rows and unlabelled rows count as training, since version 0 and the votes learn from them. Without a `split` column, the product splits by sensor.

## The interval

A sensor's clips are right or wrong together, so the unit is the sensor. An ordinary bootstrap over sensors gives 100% to 100% for four perfect ones, and can draw a
sample without a leak. A Bayesian bootstrap keeps every sensor, and takes Jeffreys' prior as half a right and half a wrong sensor per label.

How often a 95% interval contains the true 80%, in 1,000 draws (seed 3001) of sensors with 20 clips and an accuracy from Beta(1.6, 0.4):

| Sensors | Over clips | Over sensors | Its mean width |
|---|---|---|---|
| 4 | 47% | 94% | 48 points |
| 10 | 53% | 93% | 32 points |
| 60 | 49% | 95% | 13 points |
