# A shorter default period made an idle fleet poll more often

**Found by** an unrecorded check; this entry was written from the commit, 0c9bbf83. No release has the bug.

**Symptom.** A fleet of 200,000 sensors with few labels polled every 4.6 h in place of 6 h.

**Cause.** The default poll interval was 44 periods, and the [default period](../round-period.md) had become shorter.

**Fix.** A period that the channels have shortened no longer shortens that interval.

**Test.** `test_a_period_that_the_channels_have_shortened_adds_no_idle_polls`.
