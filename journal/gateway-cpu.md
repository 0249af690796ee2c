# Server CPU per vote with small districts

**Problem.** With 1,000 clients on 20 gateways, all servers together took 455 to 491 µs per vote. The target is half of Flower's
595 to 697 µs, so about 300. It is still missed; docs/reference/benchmarks.md has the current figures. With 2 gateways the same code took
300 µs, so the cost had to be per gateway and round.

All figures are from 32-core AMD EPYC VMs, with the cluster on 6 cores. Runs of one commit on idle VMs differ by up to 20%.

## Where it goes

`python -m benchmarks.server_cpu_profile SCENARIO.toml`, 30 rounds on an idle VM, in µs per vote. The gateway total includes the
instrumentation, and is 209 to 222 without it.

| Gateways: 243 | | Cloud nodes: 171 | |
|---|---|---|---|
| Two requests: read, decrypt, decide | 64 | Preparing the round: anchors, curvature, trigger search | 104 |
| Two replies: encrypt, send | 39 | Fitting the probes | 20 |
| Both filter passes, and the round's layout | 45 | Updating the mask | 17 |
| 15 frames out and 11 in per round | 22 | Frames, syncs and the rest | 30 |
| Three signatures, and storing the version | 21 | | |
| 4.5 syncs per round | 16 | | |
| Log and the simulator's history | 9 | | |
| Copies, TLS reads, event loop | 27 | | |

Idle timers and keepalives are not measurable. The interpreter has 47% of a gateway's samples and the kernel 24%, and no function
but the bytecode loop has 3%.

## Roofline

Two exchanges take 25 to 30 µs in a warm loop without sockets, of which AES-CCM is 5. Adding about 12 for four system calls, 13 for
4.5 syncs of 140 µs and 8 for three signatures per 50 votes, and 15 for the filter, a gateway in Python needs about 75 µs. It takes
nearly three times that. The likely reason is that it wakes about 20 times a round, on a core whose caches the other 25 processes
have replaced: the same two exchanges take 103 µs in the cluster. The VM exposes no hardware counters to confirm this.

The leader's 141 µs are arithmetic that does not depend on the number of votes: 141 ms per round. The whole cloud takes 5 or 6 µs
per vote with 200,000 sensors. During this work its preparation grew from 48 to 104 ms, for the curvature factors and the trigger
search, which cancelled part of the gain below. Attack loss ranks above this target, so they stayed. Without them the total
would be about 330 µs.

## Attempts

| Change | Effect alone | Kept |
|---|---|---|
| Collect a burst until the socket is idle for 2 ms, for at most 25 ms | Gateways 290 → 222 and 209 µs, against reading at once | yes |
| A fixed wait of 25 ms, or one of 8 and then 16 ms | 216 and 237 µs: no gain, and it delays every exchange | no |
| One row and one event per group commit, not per vote | Storing copies 11 → 2.5 µs, events 10 → 3.4 µs (busy VM) | yes |
| No second answer when both partners open a round at once | 2 frames fewer per gateway and round | yes |
| No deadline wake-ups between the simulator and the gateways | 5.3 → 0.7 µs (busy VM) | yes |
| A WAL of 128 pages, not 1,000 | 187 to 231 → 127 to 156 µs per sync over a store's first 300 syncs. A WAL that has reached its size gains nothing. A gateway's disk went from 4.4 to 0.8 MB | yes |
| SQLite's exclusive locking, or 16 kB pages, on top of that | 130 to 139 and 148 to 161 µs | no |
| One nonce and AAD per exchange, cached fetch requests, no `Counter` | 173 → about 140 calls per vote; the time is within the noise | yes |
| Public randomness in place | A round's layout 300 → 223 µs | yes |

Together the gateways went from 338 to 209 to 222 µs on the same VM. Part of that is the faster tally in
[serving-performance.md](serving-performance.md).

Later attempts changed little, and the target stays missed:

| Change | Effect alone | Kept |
|---|---|---|
| Polling at 2, 2, 2, 2, 2, 4, 4 and 7 ms in place of 2, 2, 5 and 16 | Gateways 234 and 252 µs against 217 and 254, within the VM's drift; the simulator's rounds 6.6 against 6.9 to 7.1 s | yes |
| Polling only twice | 228 and 270 µs; rounds 6.7 s | no |
| One trainer per mask, whatever its threshold; fewer temporary arrays in the network's passes | `prepare_round` 69 → 65 ms and 120 sensors' votes 57 → 51 ms in a loop, with the same bits | yes |
| Copying channels as opaque elements in the convolutions | The views cost what the copies saved | no |

The preparation's profile is flat: the trigger search has 40%, in 40 passes of 24 clips, the anchors 37% and the curvature 11%. Half of
Flower needs about 60 µs less, which no change with the same results gives. Searching one trigger limit per round in place of three
would give about 25, and would need the attack suite again.

The earlier pause of 25 ms came after a batch, so a burst's first datagram was processed alone and the rest waited. Waiting for an
idle socket gives larger batches and less delay. On a 20 kbit/s channel datagrams arrive at least 20 ms apart, so a deployed gateway
rarely has a batch; this helps where one gateway has a faster link, and in this benchmark.

Not tried: a native ingest path, since installing must need no compiler; `sendmmsg`, since `sendto` has only 4.5% of the samples;
and dropping the inventories' replies, which would save about 4 µs and needs a new argument about merging.

## Growth with the fleet: a measurement error

Gateway CPU seemed to grow 10 times for 5 times the fleet: 156 against 1,570 s over 3 rounds. The small run had only been measured
on a fully loaded VM. Measured in sequence on one idle VM, one run each:

| | 200,000 sensors, 400 gateways | 1,000,000 sensors, 2,000 gateways | Ratio |
|---|---|---|---|
| Before these changes, CPU seconds during the rounds | 237 | 1,206 | 5.1 |
| After them, instrumented, µs per vote | 542 | 523 | 4.8 |

So nothing in a gateway's round grows with the fleet: syncs per round were 60 and 66. The two old figures were not comparable; a
gateway that waits for a core probably just gets larger batches, and the window experiment in [simulator.md](simulator.md) shows how
much those matter. The wrong guess was a fleet-wide structure in each gateway; there is none.

One thing did grow faster, at start-up: each gateway answered 117 leadership checks with 400 gateways and 340 with 2,000, since
every check goes to all witnesses. The leader now spaces them.

Later runs gave 4.7 to 5.8 times the gateway CPU, and the latest 5.4 to 5.9, so the ratio of 4.8 above was a good run. The excess is not
explained. With 2,000 processes on 32 cores, each wake-up probably finds colder caches. The test would be 400 gateways on a fifth of the
cores against 2,000 on all of them, with the same number of load generators per core.
