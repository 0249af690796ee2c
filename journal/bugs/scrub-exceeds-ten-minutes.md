# Damage on a large node was found after 13 minutes

**Found by** an independent test of the system's limits.

**Symptom.** With 1,000,000 sensors, a flipped bit was reported after 791 s, against the 600 s of P9.

**Cause.** The scrubber waited 600 s after each pass, and a pass over 735 MB takes minutes.

**Fix.** The wait is 600 s less two and a half passes, since damage can follow its read in one pass and be verified at the end of the next.
A large node therefore reads its file more often.

That left a pass of over 300 s, from about 2 GB on, since its rate was fixed. A pass now has a deadline of 240 s. It spreads the previous pass's number of batches over that time, and stops
pausing if it is late, as a large node's first pass is. A node of 10 GB thus reads 42 MB/s from its disk, all the time.

**Test.** `test_damage_is_found_within_the_interval_however_long_a_pass_takes`.
