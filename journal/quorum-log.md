# A witnessed Paxos log, not etcd

**Problem.** No committed round may be lost, any two cloud nodes must continue without an operator, and a node may come
back with an old or empty disk. Raft and Paxos assume that a disk never forgets, and a node cannot detect that its own has.

**Options.** The first two were measured with the prototype, in this test: stop C, commit on A and B, stop both, restore
B's old disk, start B and C.

| Option | Result |
|---|---|
| etcd 3.4.16 | Lost committed writes in 6 of 6 runs, and forked silently in 2. A leader kill cost 1 s. It is also a second program to install |
| pysyncobj 0.3.17 | Lost and forked too; it does not call fsync |
| After any restart, wait for both peers | Safe, but two nodes could never resume alone. Rejected by reasoning |
| Gateways as witnesses in both phases | B and C wait and say why; all three agree once A returns |

**Choice.** Witnesses. A round already needs 60% of the gateways, so they cost no availability, and they are many disks
that do not roll back together. The price is our own consensus code, about 1,200 lines, hence the model and the simulation.

## Decisions inside the log

- **One witness message for both phases.** Phase 1 sends the header of the last committed entry, which is always safe to
  propose again. So a witness has one rule, a broadcast has one signature, and the same message restores a wiped witness.
  A witness must then keep its highest (index, ballot), not its latest header: otherwise a stale candidate's phase 1 erases
  the evidence. The model needs 2.8 million states to find that fork, more than for any other rule.
- **One state message between cloud nodes.** `Status` is the prepare, promise, receipt, commit and heartbeat. Nothing is
  queued or retransmitted, and a promise counts only while its sender is live, so a candidate never waits for an entry that
  only a dead peer named.
- **A new ballot when the witnesses change.** Reusing the ballot would also be safe, and costs the same round trip, but it
  needs rules for replies and leadership checks that straddle the change.
- **Timeouts in ticks.** A node whose own event loop stalls counts one tick, not the elapsed time, and so suspects nobody.
- **Back-off that a commit resets.** Doubling on each false suspicion and decaying with time would make the second of two
  real pauses take twice as long. Counting ballots since the last commit reacts only when elections stop progress.
- **Parts addressed by hash.** Each is hashed once, on the leader, and written once per node. Followers rely on TLS, and
  verify hashes at boot and during catch-up.

## A leader that silently loses its gateways

Its peers still hear it, and its sessions look open until `link_timeout_s`, so the next version came 11 s after such a partition.

| Option | Why not, or result |
|---|---|
| A shorter `link_timeout_s` | At 20 kbit/s one TLS record takes 6.5 s, and nothing is delivered in between |
| TCP's time since the last acknowledgment | Linux only, blind behind a proxy, and absent from the deterministic simulation |
| Resign after a fixed silence | With the gateways themselves down, leaders would take turns resigning; at 20 kbit/s the second pass is silent for 8 s |
| After a silence, all three nodes ping the witnesses, and the existing rule compares who reaches a quorum | Chosen. Under 3 s in all 18 simulated cases of `tests/cloud/test_gateway_watchdog.py`, which differ in phase, direction and extent |

The silence must last 6 times as long as a quorum took to confirm the last update, which measures the backhaul in every round.
Part of a frame also ends it ([serving-performance.md](serving-performance.md#the-default-timeouts-at-20-kbits)).
A backhaul that suddenly slows can cost one needless failover. An idle leader still waits for `link_timeout_s`, which delays nothing.

The first version waited for a missing *quorum* of confirmations. Once followers relayed, a cut-off leader could get that quorum
while the fifth that it serves itself had no version. It now starts the pings if a tenth is missing.

## What the model showed

Each of ten rules has a counterexample without it, including those that the prototype had only argued: witnesses from the
previous entry, a new phase 1 after they change, and waiting for a named entry. Sending a header before the second copy
exists does not fork the log, but lets one crash stop it. The tolerance formula is tight: with 4 witnesses and an empty
cloud disk, one wiped witness is safe and two fork.

The first search with 3 ballots, 4 witnesses, a wipe and a roll-back did not finish in 100 s. Treating sibling entries as
interchangeable cut the main case from 19.3 to 13.5 million states, and the cases with more faults use 2 ballots.

## Commit latency

With a 50 ms round trip the floor is 50 ms plus one hash, one transfer and one synced write of the changed parts: an
estimated 8 ms for 2.5 MB (a raw write and fdatasync takes 3.8 ms). The first version took 88 ms with 20 witnesses. All figures here are from a
32-core AMD EPYC VM that other work kept busy.

| Change | Gain alone, 2.5 MB part | 12 MB part |
|---|---|---|
| SQLite `secure_delete=OFF` (this build defaults to on): one synced write | 19 to 14 ms | 80 to 60 ms |
| The same, deleting the previous part | 9 to 2 ms | 53 to 6 ms |
| 32 kB pages on cloud nodes: one synced write | 14 to 10 ms | 60 to 22 ms |
| `Accept` sent before the leader's own sync: commit, median of three alternating runs | 78 to 72 ms | 168 to 158 ms |

Turning off automatic checkpoints gave no consistent gain with large pages, and moved the cost to the deletion. I expected the early
`Accept` to hide a whole write. It hides less, presumably because the socket takes only part of the frame before the
leader's loop blocks in SQLite. The log is therefore still 14 ms over its floor at 2.5 MB, and about 75 ms at 12 MB. A writer
thread could recover some of that, but would end the single-threaded determinism that the simulation relies on.

## The log alone, in release 0.1

`python -m benchmarks.quorum_log`: the log alone, with 400 witness processes behind a 50 ms round trip, TLS, SQLite and a
2.5 MB part, on a 32-core AMD EPYC VM. Other work kept its load average above 70, so these are upper bounds.

| Measure | First run | Second run |
|---|---|---|
| Commit: median, maximum | 101 ms, 137 ms | 138 ms, 243 ms |
| Commit with a paused follower: median, maximum | 104 ms, 129 ms | 116 ms, 144 ms |
| Leader CPU per commit | 35 ms | 35 ms |
| Leader killed, until the next is ready: median, maximum | 0.17 s, 1.73 s | 0.20 s, 0.49 s |
| Leader paused, until the next is ready: median, maximum | 1.29 s, 1.56 s | 0.92 s, 0.95 s |

The runs have 8 and 5 failovers of each kind; during the first, the load average rose to 570.

## Partial partitions

An independent check cut every subset of the links between the three cloud nodes and the gateways. Two kinds of case stalled.

- The leader and its only peer had lost the gateways, and the node that still had them reached only that peer. The leader compared
  itself with its live peers alone. Each status now also carries the best count of the sender's peers, which covers three nodes.
- The leader reached exactly a witness quorum, and one of those districts was silent. The log was healthy, so nothing made it give way.

| Option for the second | Why not, or result |
|---|---|
| Resign when a round is delayed and a peer reaches more gateways | A leader without 35% of the gateways delays nothing, and those districts never get a release |
| Route through a follower to every gateway that the leader lacks | Needs a second path for every message and session state. Not built |
| Always prefer the node with the most sessions | Among 400 gateways one link is nearly always down, and each election costs a round trip or more |
| Give way once the missing share, summed over time, exceeds a bound | Chosen: 6 s for 2 of 5, 15 minutes for 1 of 400 |

My first draft made only the resigning leader abstain. With two badly connected nodes they would have alternated, so every node keeps
the sum. All cut sets with a connected quorum are now tests, two-way and one-way, and each must also stop electing.

## Reads

A node that had caught up once answered reads forever, also when it was cut off. The schedules had no reader, and the documentation
described the staleness instead of promising against it.

| Option | Why not, or result |
|---|---|
| A leader's lease | Depends on clocks, and a paused leader does not notice that it has expired |
| Read only at the leader | It needs the same leadership check, and a backup or scan then loads the busiest node |
| A read index, on any node | Chosen. A booting node already asked for one, so its boot became read number 1 |

## The certificate and staged parts

A follower signed a version after it learned of the commit, which put a round trip between cloud nodes and two syncs before every
publication. It now signs when the entry is proposed, for the leader alone. With a simulated 100 ms round trip, the time from commit to
certificate falls from over 100 ms to under 10 (`tests/cloud/test_certifier.py`). Such a signature proves no less than before, since a
follower takes the commit on the leader's word. It is kept apart from the current version's signatures, because its entry may never commit.

The log's remaining share is one round trip between cloud nodes and one to 60% of the gateways. Overlapping the two lets a single crash
stop the log (see above), and [skipping the witnesses](log-fast-path.md) breaks P1. Staging a part ahead of its entry was removed once no
part of a round grew with the fleet.
