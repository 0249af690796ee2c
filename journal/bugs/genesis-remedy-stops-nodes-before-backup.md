# The remedy for a lost log that had been restored can be read in an order that reuses versions

**Found by** an independent test of [that remedy's wording](genesis-remedy-depends-on-order.md).

**Symptom.** The message's steps start with a new backup, and it added "stop all nodes first". The test stopped them, emptied the gateways, started all nodes
for the backup, and followed the other steps. The restore continued at version 524,288, although the lost log had reached 524,289. With the backup first, it continued at 1,572,884.

**Cause.** While the cluster runs for the backup, its leader admits the empty gateways again, so the restore skips no further indexes.

**Fix.** The message says that the backup precedes the stop.

**Test.** `test_remedy_reuses_no_version_in_its_stated_order` fails without it.
