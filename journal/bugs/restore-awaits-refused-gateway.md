# A restore waited for a gateway without saying that it refused its key

**Found by** the fault simulation, in seeds 11003251 and 11024417, and then shown on real processes.

**Symptom.** All cloud disks are lost while a replaced gateway's old machine still runs, and under 60% of the others have a header of the log. The restore never committed, and said only that
the running gateway may know later entries. It advised `nodes override-quorum`, which was refused because that gateway was connected. No safety check failed.

**Cause.** In both seeds the replacement never committed, but witnesses held its header, so the restore refused the old key. That is right: no node can tell this from a committed replacement
whose new machine is down and has the only copy of a later revocation. But the wait reason did not distinguish a refused gateway from one that is down. The other two cloud nodes
know nothing of the replacement and accept the old key, so they report it as connected.

**Fix.** The restore records the gateways whose keys it refuses. If it waits for one, its reason names it and the remedies: stop the old process, then start the new bundle or override the gateway, and
repeat a `nodes replace` that gave no result. No quorum changes. The simulated operator starts the new bundle only if a wait reason says so.

**Rejected.** Counting the old machine, even as blank, or not waiting for that gateway, would lose such a revocation. The restore cannot enroll a provisional key either, since the header
names only its generation, which an abandoned bundle can share.

**Tests.** `test_restore_does_not_await_a_refused_gateway`, `test_restore_reports_a_refused_key_only_for_a_gateway_that_presents_it`, and, on real processes,
`test_restore_names_a_refused_gateway_and_remedies_that_work`.
