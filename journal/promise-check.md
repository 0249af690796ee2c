# The independent promise check

## Problem

The product, its simulator and `maskvote verify` were written together, so they can share a blind spot. The local fault tests also
kill processes, which keeps the page cache: they cannot show that a write was synced. This check starts from the documented promises alone:
`benchmarks/multi_machine/{checks,vote_checks}.py` share nothing with the checks of `verify`.

## What is promised, and what the record can show

| Promise | Source | Check |
|---|---|---|
| Committed on two cloud nodes, never lost | P1 | Two nodes had synced the entry before any gateway held the version. The three final logs are equal. |
| Only committed, increasing versions | P2 | Every version that a sensor, gateway or operator saw is in the final log. None went back, across restarts and old disks. |
| A vote counts at most once | P3 | Only sent votes are counted, each sent with one payload. Recomputing the mask is left to `verify`. |
| No silent drop | P3 | Each acknowledged vote has an outcome in the final log, and the sensor and the operator were told nothing else. |
| Late and lost are told only once logged | architecture.md | The log has the outcome that the sensor was told, and two cloud nodes had synced an entry that lists the vote before then. |
| `received` and `saved` are durable | protocol.md | A holder counts the vote or reports it late, unless a disk fault destroyed every copy. |
| A saved vote survives its gateway | architecture.md | Saved before the first pass, and its district reported from an intact disk: it is counted. |
| 60% of the gateways | P4 | Distinct reporters with counted votes, each for its own district |
| Radio budget | P6 | Every datagram, metered at the socket, over a sliding hour, against each sensor's own budget and datagram limit |
| A sensor with an old or empty disk is silent | P6 | No datagram from a sensor whose disk lost a charge, and no such report from an intact disk |
| No nonce repeats | protocol.md | The sensors' (context, sequence number) pairs |
| Commands apply once and take effect | operations.md | Each answered ID is in exactly its entry. No round in a pause, no revoked voter, and a rollback has the old mask. |
| Commits resume by themselves | P7, operations.md | Never 4 periods without a version while a cloud node has a peer and 60% of the gateways. No node exits with an exception. |
| A cut-off leader costs under 3 s | quorum-log.md | Timed by partitioning the leader from all gateways 3 s before a deadline |
| Accuracy under attack, no skew, no audio | P5, P7, P6 | Not checkable from one record; see docs/promises.md |

The reference is the log that the cloud nodes' disks hold at the end, not their own commit events. It is stricter than `verify` in
one more way: an outcome must be in the log, and telling the sensor is not enough.

## Can it fail?

- `tests/benchmarks/test_multi_machine_checks.py` plants 32 violations, at least one for each of the 19 checks.
- A second cluster ran on the same machines through the second run's faults, with one change on its gateways:
  `PRAGMA synchronous=NORMAL`. The checker found 453 acknowledged votes that had disappeared from intact disks, and 447 saved votes
  that were not counted. This also shows that the power losses dropped unsynced writes.
- That was repeated at 80245f0, after the gateways had begun to batch their writes, on two clusters of 8,000 sensors and 16 gateways
  under four power losses. Both checkers exited with status 1 on both.

  | No `fsync` on | This checker | `maskvote verify` |
  |---|---|---|
  | Gateways | 167 votes disappeared from intact disks; 203 saved votes were not counted | P2 and P3 broken |
  | All nodes | Gateways held versions that the final log lacks; 2,992 votes were told "counted" and are not; 86 were told an outcome that is not logged; no progress | P1, P2 and P3 broken |

  The second cluster did not fork. It stopped with "the witnesses name entry 20, which no reachable cloud node holds".

## Runs

| Commit | Sensors, gateways | Machine faults | Process and disk faults | Rounds | Acknowledged votes | Violations |
|---|---|---|---|---|---|---|
| 8a7bd96 | 20,000, 40 | 48 | 181 | 96 | 1,433,588 | 0 |
| f1ab520 | 20,000, 40 | 43 | 160 | 68 | 1,015,191 | 0 |
| 4c944ef | 200,000, 400 | 13 | 265 | 27 | 3,603,961 | 0 |
| a7eb9c7 | 200,000, 400 | 18 | 270 | 23 | 3,232,815 | 0 |
| 3ef72ac | 200,000, 400 | 6 | 160 | 10 | 1,386,501 | 0 |
| 80245f0 | 200,000, 400 | 8 | 151 | 17 | 2,287,149 | 0 |
| 6f40f6d | 200,000, 400 | 16 | 319 | 26 | 3,580,836 | 0 |
| b920996, the latency run | 200,000, 400 | 3 | 27 | 50 | 6,041,870 | 0, but see finding 5 |
| 95fb32f, with the watchdog of c166c06 | 200,000, 400 | 11 | 109 | 21 | 2,880,630 | 0 |
| d6ca88b | 200,000, 400 | 13 | not counted | none in 10 minutes | not counted | Stalled: findings 6 and 7 |
| dc5c972 | 200,000, 400 | 13 | 261 | 24 | 3,424,658 | 0; for `verify` see the mistakes |
| 16a5744, seed 2 | 200,000, 400 | 14 | 277 | 23 | 3,483,435 | 0 |
| 16a5744, seed 3 | 200,000, 400 | 15 | 267 | 23 | 3,404,352 | 0 |
| f107847, seed 4 | 200,000, 400 | 8 | 177 | 14 | 1,965,063 | 0; for `verify` see the mistakes |

The last five runs were made by a third model that had written none of the product before the fix for findings 6 and 7, which another
model then read. They add a throttled link between partner gateways, for the queue of vote copies, and from dc5c972 on, old and empty
sensor disks. The seed sets the districts, the data and the settings; the process faults are drawn without one. The stalled run's
record was not checked for safety.

The four runs from 80245f0 were made by a second model that had written none of the product. They added faults for what had changed: a
follower is killed or paused right after it relays a batch or receives a staged part, and a tenth of the sensors use bursts (neither
bursts nor attackers in the latency run).

Not covered on real machines: lying gateways, sensors that send two different votes, key rotation, backups, overrides, cohorts, a 20 kbit/s backhaul,
the end of a sensor's two silent hours, the end of a training schedule, and the gateways' nonces. The records have no closing
record, so `verify` cannot notice a missing file. The
sensors on the real budget used at most 14 s of their 30 s, because the ledger charges each datagram twice and pacing delays them.

## Findings

None was a broken safety promise. Findings 6 and 7 broke the promise that commits resume without an operator.

1. **`verify` could not see a missing fsync.** It passed the `synchronous=NORMAL` cluster, because the vanished votes were duly
   reported as lost. It now compares each start's disk with what the previous process had synced.
2. **Lost votes flooded the log.** While sensors declared lost votes one by one, the leader committed an entry for them every
   0.25 s: 439 entries for 48 versions. Each is kept forever and costs every gateway an fsync and a header. The delay now doubles up
   to a tenth of the period.
3. **The docs promised one outcome per vote.** A `received` vote whose holder is only down is logged as lost by the partner, and
   later as late by the holder: 6,781 of 8,113 lost votes in the first run. Both mean uncounted, so the docs were corrected.
4. **A leader that loses only its gateways is replaced slowly.** It still answers its peers, so nothing happens until
   `link_timeout_s`; the next version came 11 s after one such partition began. It was left at first, and is now under 3 s (quorum-log.md).
5. **Relays hid a cut-off leader from its watchdog.** The docs promised under 3 s; the last gateway got the version 4.49 s after
   the deadline (one sample, b920996). The followers relayed four fifths of the replies, which reset the watchdog, and a pass with a
   quorum did not count as waiting. The leader was therefore replaced only 1.9 s after its commit. Now only a reply on the leader's own
   sessions ends a silence, and the leader waits until both passes are complete: 1.68, 2.08 and 1.78 s. The two changes were measured
   only together, and do not explain the whole gain: the passes took 2.4 s in the first sample and 0.6 s in these, for an unknown
   reason. `test_relayed_replies_do_not_hide_that_the_leader_is_cut_off` fails without the fix.
6. **A round of late votes stopped the cluster.** Since 0ced496 the leader looked up a round's bitmap once per gateway, not once per
   entry, and each lookup decoded several whole entries. After one entry with about 120,000 uncounted votes (850 kB), a proposal
   blocked the leader for 40 to 140 s. It was replaced, and its successor did the same: no version for 10 minutes. A stack dump of
   two blocked leaders showed it. The simulator has no CPU time, so its schedules cannot. Now there is one lookup per round, and the
   bisection decodes only the version number.
7. **That fix alone left a livelock.** On the same stalled cluster, the backlog made entries of 2.6 MB, about 400,000 votes, and the
   leader needed 2 s to select and sort them. It was replaced before it sent the receipts, so the gateways gave its successor the same
   votes: a new leader every 2 s, and the same votes logged every 4 s. Now an entry has at most 16,384 uncounted votes, and a message
   512 instead of 4,096, since a new leader decodes one from every gateway (0.4 s before). With both limits, measured only together,
   the same cluster logged its backlog at three entries a second without an election.

   The cost is that one gateway logs at most 512 votes per entry, so its backlog of thousands takes several of the doubling delays.
   Not fixed, and not measured: a lying gateway's message can name 512 different rounds, each of which is a lookup.

## Mistakes in the check itself

- The first run reported 331 unknown versions in the operator's reads. `mask_sha256` had changed from a hash of the levels to one
  of the binary mask. With that definition, the same record passed.
- In the first run a cloud node stayed paused for 4 minutes, and looked like a hang. The fault injector had blocked while waiting
  for an already stopped process to stop. That run also replaced no cloud disk, because nearly every such draw fell outside the
  node's turn. The later runs have both corrected.
- Pausing the cluster at the end left the open round's votes without an outcome. A run now ends that round with a rollback.
- The fault for a relaying follower did not fire in one round, probably because it waited for the deadline on the follower's own
  clock. Only the header's fault, which must skip other entries, does so now.
- A follower's fault can strike more than once for a round: `part_staged` 10 times for 2 rounds, and `summary_relayed` 6 times for 3
  in the latency run. A restarted process forgets that it was struck.
- At dc5c972 a power loss killed the command that was to stop 400 sensors. They voted in the round after the closing rollback, which
  never ends, and `verify` rightly reported 360 votes without an outcome. The independent checker skips the open round.
- At f107847 `verify --clock-skew-s 0.1` reported at least 20 entries as committed on one disk. I had assumed that tolerance, and never
  measured the clocks. A UDP echo then showed cloud-1 0.19 s ahead, and other machines up to 0.18 s; its sync and its commit were both
  0.175 s after the leader's. A tolerance of 0.21 s passes, but is longer than a commit, so I also subtracted each node's offset,
  assuming a linear drift, and used no tolerance: all 176 entries had a second copy at least 63 ms before the first commit.
