# `verify` did not time the release

**Found by** a comparison of the checks with the promises.

**Symptom.** P10 promises 12 h, but `verify` called it kept if a release took longer.

**Cause.** Its limit was 24 h. It also looked only at sensors that never got the release, so even a delivery after 30 h passed. The history had
neither the time of a delivery nor the wakes that a sensor missed, and without those a shorter limit blames the product for an absent sensor.

**Fix.** The history has each wake from the schedule's end to the delivery, with its result. A sensor's wait is the time until the delivery, less
the time from each missed or unanswered wake to the next. It may be 12 h. An independent review showed that the first version excused a sensor
that never woke again, so each such gap now counts for at most 12 h, or one period if that is longer.

**Cost.** 13 bytes of history per such wake.

**Test.** `tests/simulation/history/test_checker.py` plants seven late or missing deliveries, and one that absence explains.
