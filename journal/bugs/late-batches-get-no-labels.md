# Batches that arrived after later ones could miss their labels

**Found by** an independent test of sensors and the radio, as a lead from reading the code.

**Symptom.** If a sensor's first batches reached the cloud late, and had the same label as the earliest ones there, the label page grew but kept its cursor. The sensor never fetched it again.

**Cause.** The cursor hashed only where each run of labels ends, since the first run's start moves when a full archive drops a batch.

**Fix.** It also hashes that start, unless the archive is full. A page that starts at batch 0 keeps its cursor, so the upgrade makes few sensors fetch again.

**Test.** `test_earlier_batches_within_the_first_labelled_range_change_the_cursor`.
