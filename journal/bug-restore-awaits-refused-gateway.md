# A restore waits for a gateway whose key it refuses (open)

**Found by** the fault simulation, in seed 11003251; seed 11024417 ends in the same way. It has not been shown on real processes.

**Symptom.** All cloud disks are lost while `nodes replace` of gateway 1 has no answer yet, and gateway 3 is wiped. The restore never commits, and says that
gateway 1 may know later entries. No safety check fails.

**Cause.** Two of the four gateways have a disk and a valid key, so the restore waits for all four. The cloud refuses gateway 1's old key (`rejected_stale_gateway`), and the
simulated operator installs a bundle only for a committed command. The wait reason does not distinguish a refused gateway from one that is down.

**Fix.** None tried. Counting the old machine would undo [another fix](bug-refused-gateway-stays-acceptor.md), and leaving it out unasked would be an override. The documented remedy for lost gateways,
`nodes override-quorum`, was not run in this case.

**Test.** `test_restore_does_not_await_a_refused_gateway` is an expected failure. Any other violation in that schedule fails it outright.
