# Serving 200,000 sensors: latency and CPU

**Problem.** At first the full-size load test took 0.5 s from the deadline to the new version (p99 0.6 to 1.2 s), against a bare
transport of about 0.13 s, and a gateway spent about 800 µs per vote. The targets were twice the bare transport, and half of
Flower's CPU per update. Current figures are in docs/reference/benchmarks.md; both machines named here are 32-core AMD EPYC VMs.

## Roofline of one round

120,000 votes of 228 B, 400 gateways, 3,642 weights. Times are from `python -m benchmarks.round_trace`, in ms: before the changes of
"The traced critical path" below (one run), and after them on a quiet host (one run, with gateways at a lower priority than usual).

| Step | Bytes | Round trips | Syncs in series | Before | After | What bounds it now |
|---|---|---|---|---|---|---|
| Ingest and replication, before the deadline | 2 exchanges and 403 B per vote | 3 | 2, shared | | | [gateway-cpu.md](gateway-cpu.md) |
| First pass | 0.4 MB up | 1 | 0 | 53 | 29 | 400 wake-ups |
| Fitting the probes | | | | 31 | 23 | Leader: about 14 passes over 7 MB |
| Second pass | 6 MB down, 2.4 MB up | 1 | 0 | 106 | 71 | 1.5 s of gateway CPU on shared cores |
| Deciding the round | | | | 56 | 40 | Leader: a flat profile, no function above 20% |
| Replicating the entry | 1.1 MB to each follower | 1, local | 1 | 29 | 11 | Hash, TLS, sync |
| Witnesses and co-signature | 300 B each | 1, and 1 local | 3 | 44 | 35 | 400 signature checks and syncs on one disk |
| Fan-out | 4.6 MB | ½ | 1 | 70 | 49 | 800 signature checks and 400 syncs |

The bare transport with syncs takes 70 to 100 ms at the median. The leader's arithmetic added 60 ms in series, and the gateways' 2.3 s
of CPU another 70 ms when they share 32 cores. "Using the waits" below cut the leader's part to 40 ms. That is a floor of 180 to 210 ms
for this design on one machine, and the median is at 180 to 220. Twice the bare transport's p99 is 200 ms, so the target needs the
worst of 20 rounds at the floor. It is missed, and only less arithmetic or more cores would meet it.
A gateway's second pass takes 1.1 ms in a loop and 3.5 ms in the cluster; cold caches and shared cores are the likely cause.

## The traced critical path

Each gain is that of the change's own step in the trace. The hosts' speed varied by about 20% between runs, so small ones are uncertain.

| Change | Effect alone | Kept |
|---|---|---|
| The entry carries the round's scores, and the sensor table is staged earlier ([state-as-parts.md](state-as-parts.md)) | Proposal 12 → 3 ms; the history update (5 ms) leaves the path | yes |
| Followers sync a staged part at once | Wait for the follower 15 → 7 ms. At first the part stayed unsynced until the entry came | yes |
| Followers relay ([relayed-fan-out.md](relayed-fan-out.md)) | Median 317, 317, 290 → 276, 287, 233 ms | yes |
| Exact float32 products in place of float64 | Second pass in a loop 800 → 570 ms, both under the profiler; in the cluster only 1,660 → about 1,400 | yes |
| Votes decoded on the fly, twice | As fast as stored values for two passes; with a third pass 1,160 and 1,080 ms against 640 and 800, on a busy machine | no |
| Audit by small matrix products in chunks, not `reduceat` | 18 → 14 ms on random bits, where half of the tallies are clipped; 4 ms on real votes | yes |
| Each district gets only its own sample's terms | Request 25 → 15 kB; the leader's sends 40 → 33 ms | yes |
| Inventories and the followers' status wait for the preparation | About 200 ms less gateway CPU and 4,000 fewer messages during the fan-out | yes |
| Cached views of the state, and one shared update | Building 400 updates 10 → 5 ms | yes |
| Keep freed memory in the allocator | Second pass 2,320 → 1,580 ms of gateway CPU, one run each | yes |
| Touch the round's memory before the first deadline | Page faults in round 1: gateways 136,000 → 31,000, leader 6,500 → under 300. Round 1 had set the p99 | yes |
| Followers of a large fleet prepare the round | Removes 180 ms from a failover; leader killed 0.62 → 0.48 s, paused 1.76 → 1.32 s, one run each | yes |
| Space the leadership checks at boot | Not measured alone; cloud CPU with start-up now grows 4.3 to 4.8 times for 5 times the fleet | yes |
| Two threads for the two weight groups | Probes 18 → 17 to 21 ms, audit 4 → 6 to 9 ms: the operations are too short for the GIL | no |
| `SCHED_BATCH`, `SCHED_IDLE` or reserved cores for the simulated gateways | Medians of 283 to 307 against 353 ms once, 274 and 329 against 279 and 300 in a repeat | no; the harness stays as the baseline had it |

I expected the arithmetic to dominate. The trace showed the leader's sends and reads as half of the round, at about twice their cost in
the bare transport.

## Using the waits

The trace showed the leader idle during the second pass and then busy for 50 ms, and the gateways idle while it fitted the probes.
All changes below leave every report and mask the same, bit for bit: I compared digests of the plan, probes, tallies and state over
five rounds. The host's load moved a whole run by up to 50 ms, more than any one change. So gains are those of the change's own step,
from one traced run each, and two variants were switched by round number within one run.

| Change | Effect alone | Kept |
|---|---|---|
| The leader does the part of the decision that needs no tally first, and decodes tallies as they arrive | Deciding 38 to 50 → 19 ms. But the leader then lagged 30 ms behind the last tally, because it was still sending | yes |
| Followers relay the whole second pass, and a batch carries the probe directions once | The leader's sends 31 → 10 ms. The pass ended no earlier: followers sent everything before they read a reply | yes |
| A follower sends one batch per loop iteration, and batches precede the leader's own share | From the last tally to the decision 35 → 12 ms; fan-out 47 → 34 ms | yes |
| A gateway deletes the old votes with the next round's first, and keeps counted rounds as an array | Handling an update 1.25 → 1.05 ms. The last round's rows stayed, which a test of the tables' sizes caught | yes |
| Encode the deltas after the witnesses' requests, and split the counted rounds while a follower signs | About 2 ms each | yes |
| Gateways decode their votes between the passes, 15, 30 or 45 ms after their summary | Second pass 84 → 71 ms, but the leader's fit beside them 21 → 31 ms. Whole rounds: 242 ms without, 247 at 30 ms, 247 at 45 ms (8 rounds each) | no |
| Decode per pass in place of storing values, with the energies in the projection's pass | No gain: second pass 95 against 91 ms (medians of 9 and 8 rounds). The largest gateway 132 → 121 MB | yes, for the memory |
| Warm up with blank probes, and reserve heap beyond what the first sessions take | Gateways' page faults in round 1: 68 → 35 each, measured with 40 gateways | yes |
| The load generator packs its history rows during a step | 55 → 6 ms in each of 32 workers, just after the deadline. Round 1 had been 50 to 100 ms above the median round; in the final runs it is 20 to 85 ms above, and still sets the p99 in two of three | yes |
| libsodium for Ed25519 | A check 143 → 78 µs; calculated 5 ms a round, for a second cryptography library | no |
| Other operand orders and chunk sizes for the projection; SciPy's FFT | No gain, or not the same bits | no |

The packing is the simulator's bookkeeping and no part of a sensor, and the bare transport has no such neighbor. It took as much CPU as
all second passes together, and I found it last, because the trace covers only the nodes. The baseline commit keeps its own generator.

One figure got worse: with the largest gateway paused a round takes 0.62 to 0.68 s, against 0.52 to 0.54 s on another VM before. The
cause is not traced. A candidate is that every second-pass request can now wait for a relay timeout.

Two wrong guesses. I took the second pass for memory-bound, at 440 MB of decoded votes, but not storing them changed nothing. And I took
32 idle cores for free: the leader's arithmetic runs about 1.5 times slower while they work, probably because they share physical cores.
On one machine, moving work into a wait gains only if the work leaves the leader's serial chain.

## The default timeouts at 20 kbit/s

Every earlier slow-backhaul run had used the simulator's long timeouts. With the default ones, five districts of 500 went through 7
ballots and had not finished two rounds after 400 s. There were two causes.

- TLS delivers whole records, and one of 16 kB takes longer than `link_timeout_s` when a gateway's sessions share the line. Records
  to and from gateways are now 4 kB.
- The new reachability check took a report that was still arriving for silence, and its ping queued behind that report. A partial
  frame now ends the silence.

The same run now takes 240 s with one ballot. A 7,000-sensor district was still omitted from round 1; that is in
[slow-backhaul.md](slow-backhaul.md).

## Earlier attempts

Single changes were measured on a machine that other jobs kept busy, so only large differences mean anything.

| Change | Effect alone | Kept |
|---|---|---|
| Decoded votes as int16, converted in chunks that fit the cache | Largest district's second pass 80 to 120 ms → 26 to 48 ms; its gateway 185 → 120 MB | yes |
| The leader encodes the deltas once, while the entry syncs | Removes 2 ms per base and gateway (calculated: 300 µs per vote with 20 gateways); adds 13 ms to a small cluster's commit | yes |
| Leave the socket unread after a batch of votes: 0, 10, 30 ms | 418, 363, 290 µs per vote with 50 gateways; 415, 385, 386 with 20 gateways of 50 sensors. Measured with a pause after every batch | replaced; see [gateway-cpu.md](gateway-cpu.md) |
| 32 kB pages and no secure delete in the cloud | A synced 2.5 MB part 19 → 10 ms | yes |
| Ask the largest districts first | Not separable from the noise | yes; it is free |
| Import `numpy.ma` at start, and a sample sized for half the fleet in round 1 | Together, round 1 went from about twice the other rounds to equal them | yes |
| Anchors from one batched pass | 170 → 50 ms per round at the leader | yes |
| SQLite's exclusive locking mode | 225 → 244 µs per sync | no |

A first pass on a sample is in [first-pass-sample.md](first-pass-sample.md), the OSCORE path in
[oscore-fast-path.md](oscore-fast-path.md), and the transport in [backhaul-transport.md](backhaul-transport.md).

A wrong guess was that syncs dominate a gateway. Its profile is flat: 52% interpreter, 24% kernel, 4% SQLite, with no function
above 5% apart from the bytecode loop. Only a native ingest path would change that, and installing must need no compiler.

## Not tried

- Fitting the probes before the deadline saves 36 ms and a round trip, but attackers who vote last would stay out of the fit.
- A follower could fit one weight group's probes, for about 10 ms. It needs a new exchange and its failure handling.
- Staging the voters' scores before the district filter runs, and sending updates while the rest are built, could save 4 ms each.
- A native kernel for decoding and projecting votes is the only large step left, and installing must need no compiler.

## A district dropped at failover

A leader is elected by 60% of the gateways. One that had just restarted closed a round at once, while both gateways of a district
were still in their redial delay, so that district's saved votes ended as late. A new leader now waits up to 1.5 s, but only while
some district has neither gateway connected.
