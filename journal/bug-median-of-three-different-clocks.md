# Labels followed a clock that no other confirmed

**Found by** the independent checker, in its first runs with wrong clocks.

**Symptom.** Nine deliveries shifted a sensor's labels by 13 h, although only one cloud node's clock was wrong at any time.

**Cause.** A gateway trusted the median of any three readings. One was from a cut-off node, before its clock was corrected. Another node's clock had
gone wrong since, so all three differed, and the median was a wrong one. Two clocks that are wrong by different amounts did the same.

**Fix.** Another cloud node's clock, or the gateway's own, must agree with the median. Alarms are dated as before.

**Cost.** Labels wait while no clock is within 60 s of the median.

**Test.** `test_labels_wait_while_no_clock_agrees_with_the_median`.
