# Labels followed a clock that no other confirmed

**Found by** the independent checker, in its first runs with wrong clocks.

**Symptom.** Nine deliveries shifted a sensor's labels by 13 h, although only one cloud node's clock was wrong at any time.

**Cause.** A gateway trusted the median of any three readings. One was from a cut-off node, before its clock was corrected. Another node's clock had
gone wrong since, so all three differed, and the median was a wrong one. Two clocks that are wrong by different amounts did the same.

**Fix.** Another cloud node's clock must agree with the median. If all three differ, the one that the gateway's own clock agrees with counts.

**Failed attempt.** At first only the median could count. In 4 of 25,000 schedules, labels then waited for as long as the clocks stayed wrong.
Three of them pass with this fix. In the fourth (seed 9013081), all three cloud clocks were wrong by different amounts, and the gateways' were right. A gateway cannot
tell that from its four readings (its partner's clock would show it), and the median was 5.8 hours off, so waiting is the documented result and the schedule's demand was wrong. In that case alone it now corrects the cloud's clocks, and then demands the labels.

**Cost.** Labels wait while no two of the four clocks are within 60 s.

**Test.** `test_labels_wait_unless_two_clocks_agree_and_then_have_their_time`, `test_labels_arrive_once_four_different_clocks`.
