# One cloud node's wrong time dated reports for good

**Found by** an independent test of the core.

**Symptom.** A node that started alone among gateways 10 days behind raised no alarm from three loud nights. A node that had been suspended gave a clip the label from before a repair, on all nodes.

**Cause.** Arrivals merged by minimum, whoever had read the time. A suspended node's clock agreed with its own earlier readings.

**Fix.** An arrival is flagged unless another machine has agreed since the report came, and a confirmed one replaces it ([design](../report-dates.md)). An upload waits up to 2 s for a reading if its gateway's clock is wrong.

**Test.** `tests/reports/test_unconfirmed_time.py`.
