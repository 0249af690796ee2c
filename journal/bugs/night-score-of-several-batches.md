# A night of several batches got the wrong score

**Found by** an independent test of the sensors.

**Symptom.** With eleven hourly clips a night, which the sensor splits into two batches, eight leak clips raised no alarm, and four raised one.

**Cause.** `summarize_scores` took the weighted median of the batches' medians, so the larger batch decided alone.

**Fix.** Each batch already reports how many of its clips are above the release's threshold. Those counts now decide the night's sign exactly.
The level is the matching quantile of the medians on that side. It is exact if the leak and the background have one level each, or each batch has one.
A batch reports no count of uncertain clips, so a night is still uncertain if most of its clips are in uncertain batches. No format changed.

**Rejected.** Counting a batch's minority at the threshold gives the right sign, but turns the eight loud clips into a faint night, which takes up to 14 nights to alarm.

**Test.** `tests/field/test_night_scores.py`.
