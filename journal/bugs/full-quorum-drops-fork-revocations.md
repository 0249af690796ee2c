# A restore with a full quorum dropped the revocations of a log that had started again

**Found by** an independent test of the operator's tools.

**Symptom.** The cloud nodes and 3 of 5 gateways started with empty disks, and a sensor was revoked in that new log. One gateway got its disk back, the cloud disks were emptied
again, and a backup was restored. The sensor was active, and the command said that revocations were kept, although two connected gateways held the new log's list.

**Cause.** Every restore recorded the other lineages' lists as examined, but only a partial one applied any. Even that applied only one fork, so the revocations of a second one were lost too.

**Fix.** A restore is partial if some gateway's latest list is another lineage's, as it already was if the cloud disks held the fork. It applies the list of each lineage.
Applying such lists in every restore was rejected: if the true log has continued since, the gateways have its list last, and an abandoned fork's rotation would lock sensors out.

**Cost.** After such a restore, the other operators must be issued again.

**Tests.** `test_full_quorum_applies_the_list_of_a_fork_unless_the_log_has_continued` and `test_lists_of_two_forks_both_add_their_revocations`.

**Second fix.** A later independent test showed that only a new list displaced the fork's at a gateway. If the true log continued without a change of credentials, the next restore still applied the abandoned fork's
revocations, and the other operators had to be issued again. A gateway now stores the lineage whose entries it has witnessed since its latest list, and tells a restore. That takes two successive headers, the second
of a proposal other than a restore, so neither a deposed leader, nor an old disk without a quorum, nor an interrupted restore hides a list. One gateway that has not seen the log continue still makes the fork's revocations apply.

Two other fixes could each lose a revocation again. Requiring a fork's header misses a gateway that kept its disk and stored only the fork's list. Letting a repeated list displace the fork's would let an old cloud disk do so without a quorum.

**Cost.** One more backhaul message and gateway row, both only after a fork.

**Tests.** `test_abandoned_fork_is_ignored_without_a_later_list` and `test_only_a_later_proposal_of_the_restored_log_supersedes_the_list_of_a_fork`.
