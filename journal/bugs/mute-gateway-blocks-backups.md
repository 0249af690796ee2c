# A gateway that never uploaded blocked backups, and nothing named it

**Found by** an independent test of the report path's fixes.

**Symptom.** A gateway ignored upload requests and reconnected every 8 s. `backup` and `status --wait` waited, for up to an hour, and `status --wait` blamed the cloud nodes.

**Cause.** Each connection renewed the 15 s for which a gateway is awaited. `status` named only the gateways whose upload had announced a replay.

**Fix.** A request renews the timeout only if an upload has followed the previous one. `status`, the timeout of `status --wait` and the backup's 503 name the awaited gateways. A first upload that is awaited does not degrade the health, since each connection begins so.

**Cost.** A gateway that was lost before it answered is awaited again only from its next upload on. A liar that does upload can still delay backups for an hour, but it is named.

**Test.** `test_a_gateway_that_reconnects_without_an_upload_is_named_and_prevents_no_backup`.
