# Digests filled slow links between the cloud nodes

**Found by** an independent test of the core.

**Symptom.** With 200,000 sensors, two reports a second and links of 128 kbit/s, every command and read timed out.

**Cause.** Each change announced all 50 kB of a table's digests, at a fixed 32 kB/s per table and without a receipt, on the session that the log uses.

**Fix.** An announcement has only the changed buckets, at most 512, and the next one waits for its receipt. The number of open requests for rows follows their queueing
delay. It changes the messages between cloud nodes.

**Tests.** `test_a_slow_link_holds_one_bounded_announcement`, `test_a_change_announces_only_its_bucket`.
