# Statistics just under 1 raise the threshold (partly open)

**Found by** an independent test of the fixes to learning, in process.

**Symptom.** Attackers vote honestly, and report the threshold statistic 0.99. The fleet has 400 `utility` sensors in 20 districts, no labels, and 400 trusted clips whose leaks are all loud. The gate passed every release. Seeds 4001 to 4003:

| Attackers; sites with a leak; districts that report | Version 0 | Honest statistics | Forged | Points lost |
|---|---|---|---|---|
| The two largest gateways, with 24% of the sensors; a quarter; all | 73.9, 73.5, 75.4 | 76.8, 75.8, 80.6 | 73.9, 74.3, 76.5 | 2.9, 1.5, **4.1** |
| The same; 60% | The same | 77.4, 76.1, 79.8 | 74.3, 73.5, 76.5 | **3.1**, 2.6, **3.3** |
| A tenth of the sensors; a third; 60% | 74.5, 74.3, 75.4 | 77.8, 76.6, 78.2 | 76.4, 74.1, 77.1 | 1.4, 2.5, 1.1 |
| The same, and they vote only in the last five rounds | The same | 78.2, 77.0, 78.6 | 75.8, 73.8, 76.9 | 2.4, **3.2**, 1.7 |

The two runs of a pair can have different masks. With the attacked run's mask and honest statistics, the first row lost 2.2, 2.2 and 2.9. The simulator's attackers report 64, which cost at most 0.7 in such replays, so no benchmark shows this.

**Cause.** [The discount](unlabelled-leaks-raise-threshold.md) left values up to 1 their whole weight, and let the leaks keep a quarter of that, so each forged value also added weight to the leaks. The upper limit used no discount, so where leaks are common, its quantile 0.6 was already a faint leak's score.
The discount did not cause the loss: before it, the second row's attacked releases were the same.

**Options.** We recorded each run's statistics, and replayed them against its release. In each round the attackers chose the worst of 14 values. Worst points lost on seeds 1 to 4:

| Option | Gateways; 60% report | Sensors in the last rounds | Tests of attackers who lower the median |
|---|---|---|---|
| Before | 2.9 | 3.5 | Pass |
| The upper limit is discounted too | 2.1 | 3.5 | Pass |
| and the median is at most 0.4 logits above the quantile 0.35 | 2.3 | 1.7 | Nine fail |
| and instead the leaks keep a tenth of the weight | 1.8 | 2.3 | One fails, and one without attackers |
| **and instead they keep a fifth of what attackers cannot have** | 1.9 | 2.3 | Pass |

The first option alone passed the expected failure, but did nothing against the sensors. The last needs [a floor](discount-favors-low-statistics.md).

**Fix.** The last row, with that floor. The replays of seeds 4001 to 4006, of which we saw most while we chose the floor:

| Attackers; sites with a leak; districts that report | Worst loss before | After |
|---|---|---|
| Two gateways; a quarter; all | 2.9 | 2.2 |
| The same; 60% | 4.0 | 2.8 |
| A tenth in the last rounds; a third; 60% | 3.8 | 2.7 |
| Two gateways; 40%; 60% (seeds 4004 to 4006) | 4.7 | **3.9** |
| A tenth in the last rounds; 45%; 60% (the same) | 3.8 | **3.6** |

Whole runs with the value 0.99 on the unused seeds 4007 to 4009 lost 2.3, 1.8 and 1.7 to the gateways of the second row, and 1.6, 1.8 and 1.9 to the sensors of the third.

**Cost.** Without attackers, 400 sensors of `field`, `hydrophone` and `utility` lost at most 0.1 on seeds 4001 to 4006, and the leaking `utility` fleets gained 0.1 to 0.5. On tuning seeds, one `hydrophone` fleet without labels lost 0.2, and one `builtin` fleet with 60 trusted clips 0.4.
Attackers who lower the median cost a leaking `hydrophone` fleet up to 1.1 points, from 0.7.

**Still open.** The last two rows, and 4.2 points on seed 3 of the first of them. The background is then under half of the weight even without the loud leaks, because faint ones score under 1. A least weight of 0.1 for the leaks did not change that seed.

**Tests.** `test_forged_statistics_among_unlabelled_leaks_raise_the_median_little`. The two tests with leaks at half of the sites have the expected failures.
