# An interrupted comparison of the time cost clips their labels for good

**Found by** an independent test of the signed labels, with honest gateways.

**Symptom.** A sensor's clock was 5 days fast. While it waited for its standby's time, it lost power and booted with the right time, or its clock was corrected.
None of its 10 clips ever got its label, although `labels status` counted that as delivered. Before the comparison existed, all did.

**Cause.** Only a later sample with the same offset verifies an offset, and a corrected clock gives none. The offset was stored as unverified before the query, so
a power cut left it so. The standby's time was compared with the wall clock at its arrival, so a step in between looked like a dispute.

**Fix.** An offset is stored as unverified only in a dispute, or if the budget refuses the query. After a power cut, its next sample is compared
as before. The other gateway's time is compared with the sample's wall clock time plus the monotonic time since. Both were first attempts.

**Cost.** If the power is cut between a forged time and the other gateway's answer, that time counts until it is compared again, as if the other gateway were down.

**Open.** A review found that it is never compared again if the sensor then boots with a corrected clock. With a time that was forged by a day, 9 of 10 clips still had a wrong label
after 8 days; before this fix, they had none. The stored samples are the same as after an honest gateway's time, so refusing them brings the bug above back.
The fix stays, since that bug needs no lying gateway. Such an offset now becomes unverified if the next sample has an earlier time, which exposes a time that was forged
forward by more than the time between the two. Nothing contradicts any other, so the backward case of `test_a_time_forged_before_a_power_cut_that_corrects_the_clock_moves_no_label` is expected to fail.

**Tests.** `test_a_power_cut_during_the_comparison_costs_no_label`, `test_a_step_of_the_sensor_clock_during_the_comparison_starts_no_dispute`, and the two tests after them.
