# Statistics just under 1 raise the threshold (open)

**Found by** an independent test of the fixes to learning, in process.

**Symptom.** Attackers vote honestly, and report the threshold statistic 0.99. The fleet has 400 `utility` sensors in 20 districts, no labels, and 400 trusted clips whose leaks are all loud. The gate passed every release. Seeds 4001 to 4003:

| Attackers; sites with a leak; districts that report | Version 0 | Honest statistics | Forged | Points lost |
|---|---|---|---|---|
| The two largest gateways, with 24% of the sensors; a quarter; all | 73.9, 73.5, 75.4 | 76.8, 75.8, 80.6 | 73.9, 74.3, 76.5 | 2.9, 1.5, **4.1** |
| The same; 60% | The same | 77.4, 76.1, 79.8 | 74.3, 73.5, 76.5 | **3.1**, 2.6, **3.3** |
| A tenth of the sensors; a third; 60% | 74.5, 74.3, 75.4 | 77.8, 76.6, 78.2 | 76.4, 74.1, 77.1 | 1.4, 2.5, 1.1 |
| The same, and they vote only in the last five rounds | The same | 78.2, 77.0, 78.6 | 75.8, 73.8, 76.9 | 2.4, **3.2**, 1.7 |

The two runs of a pair can have different masks. With the attacked run's mask and honest statistics, the first row lost 2.2, 2.2 and 2.9. The simulator's attackers report 64, which cost at most 0.7 in such replays, so no benchmark shows this.

**Cause.** [The discount](unlabelled-leaks-raise-threshold.md) leaves values up to 1 their whole weight. The upper limit uses no discount, so where leaks are common, its quantile 0.6 is already a faint leak's score.
The discount did not cause the loss: before it, the second row's attacked releases were the same.

**Attempts.** None yet. One option is to discount the upper limit's weights too, and to raise its level by the attackers' share of the discounted weight. It needs the attack grid, and fleets whose background scores near 1.

**Test.** `test_forged_statistics_among_unlabelled_leaks_raise_the_median_little` is expected to fail for 0.99.
