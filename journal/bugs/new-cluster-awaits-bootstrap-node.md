# A new cluster needed the node that had accepted its bootstrap

**Found by** an unrecorded check; this entry was written from the commit, fc702493. No release has the bug.

**Symptom.** If that node failed right after `bootstrap`, the other two did not become current.

**Cause.** An empty node [needs evidence](../catching-up.md) that its copy of the reports is complete, and only the node that accepted `bootstrap` had it.

**Fix.** That node tells its peers that the cluster is new, until it is first current. A peer believes this only before the first entry. A pass's request also has a unique ID, so that an answer from an earlier session completes none.

**Test.** `test_a_new_cluster_starts_without_the_node_that_accepted_the_bootstrap`.
