# After an outage, a reply that took over a minute never completed

**Found by** an independent test of the reserve for update checks.

**Symptom.** A sensor on a radio of 1,200 bit/s reached no gateway for 90 minutes. Both then worked, and had 2,000 label ranges for it. Five wakes in a row
took 8 kB from each gateway and ended `unreachable`, without labels or a vote. Before the update checks existed, the first wake completed.

**Cause.** An operation leaves a gateway after 60 s while the other one's check is due. No check is made in an outage, so both stayed due. Each gateway
lacks the other's partial download, which therefore began again at each failover, and only a complete reply ends an outage.

**Fix.** An overdue check shortens no operation in an outage. It was the first attempt.

**Cost.** In the wake that ends an outage, a gateway that sends slowly on purpose can hold the sensor for an hour, as it could without update checks.

**Test.** `test_a_reply_that_takes_minutes_completes_in_the_first_wake_after_an_outage`.
