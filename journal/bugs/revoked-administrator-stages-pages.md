# A lone node took a revoked administrator's pages

**Found by** an independent test of credentials.

**Symptom.** A cloud node that had missed a revocation, and ran alone, let that administrator stage any number of a backup's pages, and discard those of others.

**Cause.** A restore's requests need no quorum, so the node trusted its own log.

**Fix.** Without a session to another cloud node, only the root key can stage pages. A restore needs a second node anyway, and that one's log has the revocation unless its disk is lost too.

**Test.** `test_a_lone_node_takes_no_pages_from_an_administrator`.
