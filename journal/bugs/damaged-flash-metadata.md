# Damaged metadata brought back a C sensor's earlier records

**Found by** an independent test of the sensors. It affects 0.4.0 and 0.5.0.

**Symptom.** After one flipped bit in an earlier commit of a metadata block, a record had the content from before that commit.

**Cause.** littlefs takes the first commit with a wrong checksum for a torn write, and ignores it and all later ones. If that is the block's first commit, it uses the pair's older block.

**Effect.** That of a restored flash: the gateways' usage corrected the ledger after one contact, a reused batch number started a new journal, and a withdrawn release could score until the next fetch.

**Fix.** A second commit follows each save: a *seal* with a rising number, and the record's name and checksum. The start searches the whole flash for seals that are newer than the one that littlefs reads in their directory,
and deletes each named record whose checksum differs. A seal starts with 4 bytes derived from the sensor's secret, because a gateway chooses the bytes of downloads. Records keep their format.

| Cost | Before | After |
|---|---|---|
| Erases in 30 days of 3 clips and 2 wakes, with program units of 16 bytes | 189 | 208 |
| The same with units of 256 bytes | 234 | 309 |
| Bytes read by a start | the metadata | also the whole file system |

| Option that lost | Result, reasoned from littlefs's source |
|---|---|
| Discard the records after any wrong checksum | A power cut during a write leaves the same bytes as damage to the last commit, and must lose nothing |
| Look for a valid commit after the invalid one | It misses the last commit, and an interrupted erase can look the same |
| A counter in the other directory | Only flash with two directories has one, and it does not say which records are stale |
| A numbered attribute on each record, without a second commit | 14 bytes per record would let littlefs split a directory at 2 KiB blocks, and a deletion has no attribute |

**What remains.** A block that is lost whole takes its seals with it. With directories, none of 3,500 random bit flips brought back earlier content.
A flash without directories gets no seals. We first gave it one, but littlefs splits the root into several pairs, so 4 of 700 flips still did at 512-byte blocks, and every save wore blocks 0 and 1.

**Tests.** `tests/firmware/test_seals.py`.
