# A log starts only under a root-signed incarnation

**Problem.** Three empty cloud nodes could not tell a new cluster from one that had lost every disk, so they started a log from the genesis.
A later restore then had to infer which of two histories was true, and how many version numbers sensors might have seen. That took 52 fixes, and
left six known issues. Each fix added an inference: lineages, the adoption of a fork's revocations, four lists per gateway, a minimum index of 2¹⁹, a skip
of 2²⁰, and one index per second of the cluster's age.

**Decision.** Empty nodes wait. The authority signs (number, base entry, boot IDs) and counts what it signs. Incarnation n starts at (n − 1) · 2²⁴, plus twice the cluster's age in seconds.

## Options

Those marked "reasoned" were not built.

| Option | Result |
|---|---|
| Keep inferring | No disk knows how many restores were lost. Two skips followed by a total loss reused version numbers |
| `number << 24` for every incarnation | Reasoned: each version number on the radio would take 4 bytes instead of 1 or 2, in every cluster. Incarnation 1 therefore starts at 0, and has no entry of its own |
| The first ballot's promise marks a started log | Reasoned: a restore that times out leaves promises too. The mark is its own row, and spreads only from nodes without an entry |
| A certificate without boot IDs | spin: the first certificate starts a second log after a total loss (33 states) |
| Numbers from the witnesses alone | spin: an index is committed twice once gateways are wiped (17,517 states) or overridden (784) |
| Numbers from the authority alone | spin: the same, with an old copy of the authority (1,206 states) |
| Both. Chosen | No violation, unless both are lost together |
| Sign before the request | Reasoned: the boot IDs are unknown until a moved node is found, which needs the backup, and a timeout could use up one of 255 numbers. The node asks for the certificate once it could propose, and retains the backup |
| Gateways verify the certificate | Reasoned: cloud nodes are trusted, and the index already carries the number. No node stores a certificate, so a new root key has none to reissue |
| Install the backup without a ballot | Reasoned: phase 1 is still what shows that the log is lost, and finds the latest revocations, so the witness sets of the headers stay |

A restore now runs phase 1 twice, which adds 1.5 s, and always needs the root key.

## An outdated authority

A copy of the authority that lacked one restore signed the same number again after a total loss. The options were reasoned, except the last.

| First index | Result |
|---|---|
| The clock alone | A clock that is behind repeats numbers although the authority is current |
| The higher of the count's range and the age | The range wins for 97 days after each restore, and the clock has no effect then |
| The range plus the age in minutes | Rounds of under a minute outrun it |
| The range plus the age, with n derived from the backup's index | That index includes an age, which each restore adds again: at 10 years, 38 of 256 ranges |
| The range plus the age, with n stored in the log. Chosen | Rises with the count and with the clock. The age takes up to half of the ranges |

## Size

The first version had 178 more lines than the inference that it replaced. Three things showed the application a state other than the committed one: a context manager on the log,
a wrapper around the entry's builder, and a proxy with amended parts. A copy of the reader now does all three. Dropping the hashes of enrollments would save about 70 more,
but sensors that 0.3.0 enrolled after the backup would then need new bundles.

## Wrong guesses

- The rule that two empty nodes suffice for a new cluster looked like part of the inference. Without it, three tests of a node that fails right after
  the start waited for that node. It stays, behind the bootstrap.
- Refusing a restore over a contradicting log seemed to end all handling of forks. A backup that lacks two adjacent entries cannot see a fork at the first.
  The restore gives such an index a hash that no entry has.

## Sensors that were enrolled after the backup

A repeated enrollment in another order gives an index to another sensor. The revocation list describes 257 enrollments, and none after a total loss.

| Option, all reasoned | Result |
|---|---|
| A new key generation unless the list proves the same sensor | Safe, but after a total loss every such sensor needs a visit |
| The first key generation is a hash of the ID | 16 bits: 3% of 1,000 swaps include a collision, and the list no longer compresses |
| The secret also derives from the ID. Chosen | Needs no record. Two keys can then share one AES-CTR counter, which reveals one only to a holder of the other and of the lost log |

## The fleet's release

A backup without a release to deploy adopts the one that gateways hold. The first offer used to win, so a gateway that had lost its disk could take
a release older than one that it had held. The leader now waits up to 60 s for any later release that a connected gateway reports, and never serves the one that a
restored rollback withdraws. Renumbering the adopted release would keep the numbers rising in every case, but lets one gateway put a withdrawn release back on every sensor.

## When version numbers can repeat

All cloud disks and the answering gateways' disks are lost, and neither the backup nor the authority's copy has the last restore. Only the clock can then raise the version numbers, at a rate that must fit 32 bits: 2 a second.
The numbers can repeat, and sensors refuse them, in three cases. If the clock returns to that restore's time, the inputs are that restore's, and so is the answer. If the lost log was faster than the rate, no input differs from a slow one's.
If both lack two restores, the second has skipped a whole range, since it could not trust the clock. The history without either has the same inputs, so covering this costs a range in each period that allows two restores,
and exhausts the numbers after 256 such periods. Either a backup or a copy of the authority from after the last restore prevents all three.

A second reader has checked this. It holds for the restore itself, whose inputs are the backup, the authority, the clock and empty disks. It does not cover a repair afterwards: the sensors still hold the higher number.
Learning it from them was not built. It needs a new radio message from both kinds of sensor, a proof that a tampered one cannot forge, and an entry that skips indexes outside a restore.
It could end the sensors' refusal, but not undo a number that was used again before the first sensor woke.

A [later review](review-of-changed-tests.md#arguments-that-no-fix-exists) accepted only the first case, and only for the repetition. The rest are known issues.
