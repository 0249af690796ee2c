# A restore with a full quorum reused the version numbers of a longer fork

**Found by** an independent test of the operator's tools.

**Symptom.** At version 1, the cloud nodes and 3 of 5 gateways started with empty disks, and that new log reached version 35. One gateway got its disk back, the cloud disks were emptied again,
and a backup was restored as version 2. The sensors held later numbers and did not vote, so the cluster stalled.

**Cause.** A restore skipped numbers only if the gateways might have missed entries of the backup's log. A full quorum bounds that log, but not another one.

**Fix.** It also skips them if a gateway answers with another lineage's header. That header's index is no bound, since the gateway may have missed the fork's last entries.

**Cost.** 2²⁰ version numbers for such a restore.

**Test.** `test_full_quorum_reuses_no_version_of_a_longer_fork`.

**Second fix.** That missed two cases, which an independent test of the restore showed on real processes. If every gateway of the fork got its earlier disk back, no node knew the fork: version 13 was followed by 1.
A backup that has only the genesis has no lineage, so a gateway's early header of the fork was taken as a bound: version 14 was followed by 6.
Every restore after disk loss now continues at index 2¹⁹ or above, which a log that started again reaches after 6 days at the shortest round period, or 10 years at 10 minutes.

A skip of 2²⁰ in every restore was rejected. Skips add up, and a restore without the gateways' disks covers only one that its backup lacks, so two ordinary restores would have made it repeat numbers.
The minimum does not add up, and that restore counts its own skip from it.

**Cost.** After the first restore after disk loss, version numbers have at least six digits.

**Tests.** The case `0` of the test above, `test_backup_of_the_genesis_reuses_no_version_that_a_forked_gateway_has_missed` and
`test_backup_from_before_a_full_and_a_partial_restore_reuses_none_of_their_versions`.
