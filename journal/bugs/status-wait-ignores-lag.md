# `status --wait` passed while a cloud node lacked entries

**Found by** an independent test of the operator's commands.

**Symptom.** After a partition, it returned 28 s before the follower had the log, and said `healthy`. A rolling restart relies on it.

**Cause.** `is_caught_up` means that the node has caught up once since its boot.

**Fix.** The wait compares commit indexes, and also requires the link between the two followers. The leader shows a peer as `catching_up`, and
the cluster as `degraded`, if that peer lacks an entry older than 5 s. That peer's own status, `/healthz` and `maskvote_is_caught_up` say so too. It costs nothing.

**Test.** `test_cloud_node_that_lacks_old_entries_is_not_ready`.
