# A release is chosen for its coded size

**Problem.** The release was 0.8 to 1.0 of a sensor's 1.5 radio seconds. Its broadcast object had 1,593 bytes in `metro.toml`: 1,404 of mask, 129 of certificate and 60 of
novelty parameters and headers. The last two are signatures and limits that sensors of 0.4.0 need, and the codec is within 2% of its contexts' entropy ([mask-codec.md](mask-codec.md)). So only the choice of bits was left.

**Method.** The inputs of the release's computation were saved from about 25 runs in one process, with seeds 1 to 5: four families, 200 to 100,000 sensors, 2 to 100% labelled, 40 to 400 trusted clips, and ten backdoors.
A compiled copy of the network distilled them. Tuning tables give changes from the former product. Their accuracy is the mean over 2 to 10% false positives, and their recall that over 0.5 to 1.5%, which have less noise.
Two releases of one version still differ by 0.1 to 0.2 in accuracy, and by up to 30 points in the recall behind a forged comb.

## Options

Six small fleets, one release each. The former bias toward version 0 was 0.1 there, and 0 from 20,000 sensors.

| Design | Bytes | Accuracy | Recall | Triggered recall, three fleets |
|---|---|---|---|---|
| Before | 1,020 | | | |
| Adam on the logits' error, the rounding's variance and the code length, with a target size | 625 | −0.21 | −0.5 | −7 |
| with twice the variance's weight | 643 | −0.08 | −0.8 | −10 |
| The orthogonalized step, plus each context's log-odds, with a target size | 688 | −0.25 | −0.5 | −14 |
| **The same step with a bias of 0.3** | 678 | +0.05 | −0.2 | −5 |

I expected the true rate-distortion objective to win. It did not, and a constant that was already there did as well. A bias is relative to each layer's normalized step, so it needs no price in logits and no target size,
and a run that has learned more gets more bytes. `python -m experiments.learning.variants rate_penalty accuracy` runs the second row.

Nothing else gained beyond the noise: a bias that varies by layer, in time, or other than linearly with the level; a momentum of 0.6, 0.8 or 0.96; a later start of the rounding; larger batches; more plain variations of the trusted clips.
Half the steps cost 0.2 to 0.3. The mean of three students scores only 0.05 above one, so the remaining 0.6 between a version and its release is systematic, and no better search for bits would remove it.

## The constants

| Bias | Learning rate | Weight of the trigger search | Releases | Bytes | Accuracy | Recall | Triggered recall |
|---|---|---|---|---|---|---|---|
| 0.3 | 0.006 | 1 | 17 | 683 | −0.08 | −0.5 | −1.8 ± 2.2 |
| 0.3 | 0.0045 | 1 | 17 | 616 | −0.05 | −0.5 | +1.9 ± 2.8 |
| 0.4 | 0.008 | 1 | 20 | 651 | −0.28 | −0.8 | −0.8 ± 0.9 |
| 0.4 | 0.008 | 1.5 | 20 | 640 | −0.25 | −0.8 | +1.5 ± 1.3 |
| **0.22** | **0.0045** | **1.45** | 10 | 669 | −0.14 | −0.7 | −0.9 ± 0.9 |

A high rate looked best on the first six fleets, because one of their baselines was a bad draw. In pairs it lost 0.2 more. Its noise also flips bits that gain nothing, so a lower rate saves bytes by itself.

A fleet of 40,000 `builtin` sensors has less margin to its target. Each row is the mean of 3 to 5 releases:

| Steps | Bias | Learning rate | Bytes | Accuracy | Recall |
|---|---|---|---|---|---|
| 4,000, as before | 0 | 0.006 | 1,572 | 92.79 | 83.7 |
| 2,000 | 0 | 0.006 | 1,410 | 92.81 | 83.6 |
| 2,000 | 0.3 | 0.0045 | 612 | 92.58 | 82.8 |
| 2,000 | 0.22 | 0.0045 | 690 | 92.63 | 83.1 |
| 3,000 | 0.2 | 0.003 | 672 | 92.75 | 83.3 |

100,000 `field` sensors with 2% labelled lost nothing at 2,000 steps and a bias of 0.3: 592 bytes in place of 1,419.

## Unused seeds

The product before and after, on the same versions: 12 `builtin` fleets of 1,000 sensors and 4 `field` fleets of 400, with seeds 4001 and 4002. Fourteen have a poisoned or forged backdoor. Accuracy is at the release's threshold.

| | Bytes | Accuracy | Recall | Triggered recall; worst run | False alarms with the trigger | CPU seconds |
|---|---|---|---|---|---|---|
| Before | 1,008 | 93.01 | 80.3 | 82.0; 66 | 13.9 | 24.7 |
| After | 670 | 92.99 | 80.3 | 81.4; 53 | 15.7 | 21.1 |
| Standard error of the change | 8 | 0.04 | 0.2 | 2.2 | 1.9 | |

**The first constants for large fleets failed this check,** so seeds 4001 to 4003 became tuning seeds for them, and the chosen row has had no check on further seeds.
Bytes, accuracy and recall are those of 20,000 `builtin` sensors with attackers, as means of 2 to 5 releases. Triggered recall is that of the 14 backdoors, distilled with the same constants.

| Steps | Bias | Learning rate | Weight of the trigger search | Bytes | Accuracy | Recall | Triggered recall |
|---|---|---|---|---|---|---|---|
| 4,000, as before | 0 | 0.006 | 1 | 1,588 | 93.46 | 84.5 | |
| 3,000, the first choice | 0.22 | 0.003 | 1.45 | 654 | 93.17 | 83.5 | |
| 3,000 | 0.13 to 0.14 | 0.003 | 1.45 | 763 | 93.27 | 83.9 | −4.9 ± 1.3 |
| 3,000 | 0.14 | 0.003 | 3 | 753 | 93.16 | 83.5 | −1.1 ± 1.7 |
| **3,000** | **0.19** | **0.0045** | **1.45** | 789 | 93.35 | 84.5 | −1.2 ± 0.8 |

On the 14 smaller fleets, the last row cost 0.19 of accuracy and 0.5 of recall, and had 742 bytes in place of 1,557. One release of the 100,000 `field` sensors had 740 bytes, at its former accuracy. A low rate saves bytes by learning less of the defense.

A larger release wins nothing back: a bias of 0.12 gave 933 bytes and 93.33 there. With 40,000 sensors it gave 909 bytes and 93.00, against 782 and 93.03 with 0.19, and 1,572 and 93.09 before.

Three noises that had hidden 2 to 6 points of a `field` fleet's leaks now hide at most 3, which is within the noise. A comb of three bands hides 10 to 20, before and after, so the test of that known issue now includes it.

## A later release

[Coding against the held release](release-deltas.md) gains nothing by itself, since two roundings are independent. These are second schedules of 1,000 `builtin` sensors, as means of three releases:

| Bias toward version 0; toward the predecessor | Start, as a share of the way to the predecessor | Bytes against it | Against version 0 | Accuracy |
|---|---|---|---|---|
| 0.22; 0 | 0 | 796 | 725 | 92.53 |
| 0.1; 0.2 | 0 | 405 | 784 | 92.45 |
| 0.1; 0.2 | 0.5 | 341 | 801 | 92.50 |
| **0.15; 0.2** | **0.3** | 348 | 764 | 92.45 |

`field` gave 397 and 757 bytes, at an equal accuracy. In a chain of five releases the size against version 0 was 777, 805, 831, 851 and 853 bytes.

Unlike version 0, a predecessor can be poisoned. A clean version that leaned toward the release of a forged comb found 82% of the triggered leaks, against 84% by itself (three releases each, from 74 to 90%).
After a reverse backdoor it had 30% false alarms with the trigger, against 26%. A sound that only the predecessor calls a leak is forgotten, and a new one is learned (`tests/release/test_computation.py`).
A rollback's release does not lean at all. Both biases use only masks that every sensor holds, so the bits reveal no more about the secret clips.

## The plan

The plan's mean radio time now assumes 0.4 bits per weight. Its slots and windows keep 0.8, which a 3-bit mask (1,082 bytes) and a rollback to a release of 0.4.0 still need.
With 0.5 the planned rollout of `full_size.toml` would take 12 minutes in place of 17, and that of `metro.toml` the same.

## Computation time

A step took 13 ms under a profiler: 47% for the student's passes, 29% for the teachers' scores, 5% for the orthogonalization, and the rest mostly for synthetic sounds. Matrix products are about 30%.

| Change | Result |
|---|---|
| **3,000 steps in place of 4,000 in a large fleet** | A quarter less |
| **No backward pass through the patch layer once it is rounded, and no orthogonalization of rounded layers** | About a tenth less per step, with identical bits |
| Blocks of 32 to 128 clips, for the cache | No gain |
| 2 or 4 threads over blocks of clips | At most 12%, on a busy machine. NumPy's calls last about 10 µs, so the threads contend for the interpreter's lock |
| A compiled kernel | About half the time. Not built: the package has no compiled code |

A large fleet's release takes 28 to 36 CPU seconds. It took 42 on the first of those inputs, and 46 to 54 at full size. The limit of 2 s on 32 cores is out of reach, since the steps are sequential and 10 ms each.

## An independent measurement

On unused seeds, fleets of 20,000 to 200,000 labelled sensors lost [0.27 ± 0.03 points](speed-at-full-size.md#attacks), of which the shorter schedule explains 0.07. That is twice the loss on the seeds that chose the constants.
