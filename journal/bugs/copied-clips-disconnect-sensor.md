# Copying labelled clips disconnected a sensor for good

**Found by** an independent test of sensors and the radio.

**Symptom.** A night's labelled clips were copied within the recordings directory. Both gateways then refused every fetch with 4.00, so the sensor got no rollback and raised no alarm. Its log blamed the secret.

**Cause.** Three faults met. The sensor counted each copy in its batch's outcomes, which then exceeded the clip count. The decoder refused such a report. And the gateway refused the whole fetch
for one malformed section, although a sensor repeats its sections until they are accepted.

**Fix.** Each of the three:

- A [clip counts once](../clip-identity.md), and `score_batch` never counts more outcomes than clips. A start clears the excess outcomes of stored batches.
- The decoder keeps the scores of such a batch and drops its outcomes, so a sensor of 0.4.0 gets its receipt and recovers without an upgrade.
- A gateway ignores any section with malformed content, counts it in `rejected_malformed_section`, and serves the rest.

Ignoring the section alone was not enough: a report without a receipt stays at the sensor's cursor, and blocks all later batches. Answering it with a conflict would make the sensor start a new journal,
but a sensor believes only one conflict in 30 days, and takes the others as acknowledgments of up to 64 batches that nobody has stored.

**Cost.** A client whose reply limit is below 256 now gets an unlimited reply instead of 4.00.

**Tests.** `tests/gateway/test_malformed_sections.py`, `tests/firmware/test_request_limits.py` and `test_copies_count_once_in_scores_outcomes_and_votes`.
