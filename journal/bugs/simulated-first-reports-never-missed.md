# Simulated sensors never missed the wake of their first report

**Found by** an independent test of the first contact. The bug was never released.

**Symptom.** A labelled sensor's first fetch ignored the scenario's miss rate, even a rate of 1, which made the simulator kinder than the field.

**Cause.** When the reports moved [into the first fetches](../first-contact.md), they kept the exemption of the separate pass of reports.

**Fix.** The exemption is deleted. The wait for labels copes: with 6,000 labelled sensors, a largest district of 3,000 and a miss rate of 40%, the first four rounds had the same numbers of votes, and of attackers' votes,
with and without it (seeds 4001 and 4002). Over 99.8% of that district made contact in round 1.

**Test.** `test_a_first_report_misses_its_wake_like_any_other`.
