# The replies of a refused gateway key still counted

**Found by** the test suite, when the sensors' fetch retry changed the order of a seeded schedule. An independent test of the operator's tools traced it.
A review of every phase then found the other two symptoms.

**Symptoms.** In each, the old machine of a replaced gateway answers before the cloud node learns of the replacement.

1. A restore without a quorum said that the leader was recovering entries, not that too few gateways had answered.
2. If the replacement became known after the restore's proposal, the old machine's promise and acceptance counted.
3. An ordinary ballot forked the log. Two old cloud disks held the replacement as an unfinished entry. The candidate finished phase 1 with the old machine and two gateways
   that had missed the later entries, committed the replacement, and became leader. On real processes, the next command got the index of an acknowledged one.

**Cause.** The proposer counts replies by name, and a refusal only ended the session. A change of witnesses started a new ballot, but a new key for the same name did not.

**Fix.** The node remembers each gateway key that has had a session. When one is refused, the ballot discards that gateway's replies, also if the session has already ended.
A restore that has proposed its entry with that gateway's promise starts a new ballot, which skips 2²⁰ indexes, because the first one's header may have replaced later ones.
A candidate whose committed topology changes before it is ready also starts a new ballot.
A leader that itself proposes a replacement keeps its ballot, since the new key cannot have answered an earlier one.

**Rejected.** Discarding the replies alone leaves symptom 3, since phase 1 is over by then. A new ballot at every refusal would not end: a new restore ballot
forgets the header that named the replacement, and accepts the old key again.

**Tests.** `tests/cloud/test_refused_keys.py`, and `test_machine_with_a_replaced_key_does_not_count_toward_a_restore`.
