# The example's recorder skipped a night each spring

**Found by** a design review.

**Cause.** Its systemd timer ran at 02:00, which Central Europe and North America skip when the clocks advance.

**Fix.** It runs at 04:00. The review's 01:00 is skipped in Britain and Portugal, and 03:00 in Eastern Europe.

**Test.** `test_no_time_zone_skips_the_recorders_time`.
