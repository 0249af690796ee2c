# Replacing a cloud node invalidated its time tokens (partly open)

**Found by** an independent test of the operator's tools.

**Symptom.** After a rolling `nodes replace` of the cloud nodes, each stamped sensor lost the label of its last clip before it.
If all cloud disks were then lost, and the backup preceded the replacement, 0 of 12 replayed clips got their one-day labels, although `labels status` showed them as arrived. Nights and alarms stayed right.

**Cause.** A node's token key derives from its node key, and its peers overwrote their copy. A token that a sensor or a gateway still held then dated nothing, so the clip's bounds were wider than its label.

**Fix.** A node keeps the last six replaced keys, each with the earliest time at which any node learned of the replacement. It sends them to its peers, since a new node has an empty disk.
Such a key may be stolen, so it dates only the minutes up to that time, and proves no arrival.

**Cost.** `TokenKey` has an optional field, and the table `token_keys` one more row. Neither exists before a replacement.

**Still open.** The replaced keys are only on the cloud nodes' disks. After the loss of all three, the reports since the backup lose a replaced node's tokens and arrival proofs.
Putting the keys in a backup would break its promise of no readable key, and an earlier backup would need every key sealed in advance. That was not tried.
A backup that follows the replacement has the earlier reports with their times, so only the tokens that sensors still hold are lost.

**Tests.** `tests/reports/test_replaced_token_keys.py`, whose last test is the expected failure.
