# The remedy for a lost log that had been restored depends on an unstated order

**Found by** an independent test of [that remedy](genesis-remedy-reuses-versions.md).

**Symptom.** The message said to empty the gateways' state directories "before that restore". The test emptied and started the gateways, and then the cloud nodes.
The restore continued at version 524,288, the sensors held 524,291, and no round closed. The opposite order works.

**Cause.** The leader of the new log admits the empty gateways again, so they are a full quorum of witnesses, and the restore skips no further indexes.

**Fix.** The message says to stop all nodes after the backup, since deleting a running gateway's files has the same effect.

**Test.** `test_remedy_reuses_no_version_if_the_gateways_are_emptied_first`.
