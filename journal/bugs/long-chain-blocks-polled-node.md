# A long chain of alarms made a polled node fall behind

**Found by** the [benchmark of a million sensors' morning](../report-storm.md). This entry was written from the commit ab646148.

**Symptom.** From about 28,000 leaks on, the p99 of a leak's delay rose from under 5 s to 32 s, and the polled node ended 2,000 events behind its peers.

**Cause.** The alarms had joined into one chain. Dividing it into groups held the GIL for most of each poll, and the node took its peers' late replies for a slow link.

**Fix.** A process divides long chains, the events keep a wide window, and the collector and the sweeps run less often.

**Test.** `test_a_process_divides_a_long_chain_like_the_thread`. Only the benchmark shows the delay.
