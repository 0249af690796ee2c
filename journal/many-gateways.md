# Thousands of gateways: nothing quadratic, and an overload that ends

**Problem.** Release 0.3.0 lost its quorum at 4,000 gateways without any fault. Its worst cause, a median of all gateways' clocks for each status, went away with the redesign of the reports.
`python -m benchmarks.many_gateways` then showed what remained. On a shared machine, with 4 cores for the three cloud nodes, one run each:

| Before this work | 400 | 2,000 | 4,000 |
|---|---|---|---|
| Leader's CPU s for the first start | 4.8 | 13.3 | 38.9 |
| Longest stall of an event loop, CPU s | 0.5 | 0.8 | 2.7 |
| One revocation, MB to the gateways | 2.2 | 34 | 126 |
| All gateways reconnect, s | 2.9 | 8.9 | 30.5 |
| Sessions that timed out again meanwhile | 0 | 0 | 2,141 |
| Elections without a fault | none | none | several |

## Finding the quadratic costs

Profiles show a square only once it is large. Counting each function's executed lines, and each message type's bytes, in the deterministic simulation at two sizes finds it at 144 gateways.
`tests/cloud/test_gateway_scaling.py` does that. Counting calls was not enough: a comprehension over all gateways is one call.

| Cost | Before | Fix |
|---|---|---|
| The revocation list had every gateway's record | 31 kB for each of 4,000 | Only records that differ from the genesis; sensor arrays in sparse chunks. The first list costs 2.2 kB, mostly the shared clips' summaries. Later ones are patches: a whole command went from 131 to 2.6 MB |
| Each header had two bitmaps of all witnesses | 1 kB more per gateway and entry | The absent indexes, if that is shorter: 4 bytes each without revoked gateways |
| Each new session encoded the bitmap of connected witnesses again | 2.4 CPU s of the first start; 0.3 at 2,000 | One bit changes |
| Measuring the lines filtered all gateways for each batch of 8 | 0.17 CPU s at 2,000 | An iterator |
| Each refused gateway listed all enrolled ones | 1.5 million lines at 320 gateways with a quarter revoked | Only cloud keys are attested |
| Each promise to a restore listed all witnesses' key sets | 1.1 million lines at 320 | Only for a header above the last |
| Each step of the sensors' sweep listed all districts | 0.13 CPU s per 15 s at 2,000 | A cached array |
| Each step of an update, and each offer of a lost release, scanned all gateways | By reading | Steps of 512; one adoption per release |

Patches alone would still send the whole list once to each gateway, and a restore collects 4,000 of them. Omitting the default records alone fails after a storm's override, which changes a thousand.
Omitting records by a rule, such as generation 0, is wrong for a gateway that 0.1.0 added, so the genesis file is the base.

## Elections during a burst

One iteration of the event loop reads or writes all 4,000 sessions, and no timer runs meanwhile. The followers then suspected the leader, and its successor repeated the burst.

| Option | Result |
|---|---|
| A longer timeout | Delays every failover |
| Queues with a budget for all reads and writes | Not built. Timeouts would fire while the replies wait in the queue, and writes would wait behind the aggregation |
| **Keepalives to the other cloud nodes from within the burst** | Ten lines. A hung node still sends nothing |

Updates, keepalives and the followers' encoding also run in steps. A relay no longer times out, and the next round's preparation no longer starts, while a backlog shrinks.

## Handshakes

All handshake steps shared one FIFO, so with 4,000 at once nearly every first step ran before any second one. Gateways had finished their side, heard nothing for 10 s, and dialed again.
Now half-finished handshakes and cloud nodes go first, an abandoned one costs nothing, and one that has waited 10 s is refused with a TLS alert. Limiting the open handshakes instead would let silent peers hold every slot.

Neither asyncio nor uvloop takes a session to resume, so the client also runs on `wrap_bio`. With OpenSSL 3.0 and Python 3.11, 300 handshakes in memory:

| Server | CPU ms | Bytes |
|---|---|---|
| Full handshake | 2.9 | 2,850 |
| Resumed, with the session inside the ticket | 2.5 | 2,020 |
| **Resumed from the server's cache** | 2.2 | 980 |

Resumption saves bytes, and little CPU. Python can neither extend a ticket's two hours nor issue another, so only a session that is younger resumes, as in an overload.
A resumed session reports the original certificate, which each end authorizes again.

## Result

On an idle 32-core VM, alternately, three runs each. The later commit also has other changes, such as assignments on followers, and the gains were not measured one by one.

| 4,000 gateways | Before | After |
|---|---|---|
| Longest stall, CPU s | 2.6 / 3.2 / 1.5 | 0.8 / 1.1 / 0.7 |
| Worst commit p99 of three rounds, s | 8.8 / 1.3 / 2.3 | 1.3 / 1.4 / 1.8 |
| Leader killed, s | 10.1 / 5.7 / 3.5 | 3.2 / 3.4 / 3.4 |
| All reconnect, s | 13.4 / 12.1 / 11.3 | 13.7 / 13.9 / 13.5 |
| After a stall of 15 s, s | 12.7 / 12.7 / 13.3 | 13.3 / 11.6 / 11.9 |
| All cloud nodes restart, s | 16.1 / 17.1 / 17.3 | 19.4 / 19.8 / 18.0 |
| Peak memory of a cloud node, GB | 1.4 | 1.8 |

These latencies count from the gateways' earliest deadline, which is late by an update's delay, so they are too low, most of all those from before. The benchmark now uses the leader's deadline.
With that, in three more runs of one round each:

| 4,000 gateways | Before | After |
|---|---|---|
| Commit p99, s | 1.2 / 0.9 / 1.0 | 3.3 / 0.8 / 1.1 |
| Leader killed, s | 2.9 / 4.4 / 6.0 | 4.6 / 3.7 / 3.1 |
| One cloud node restarts, s | 9.5 / 9.2 / 9.5 | 15.7 / 13.0 / 11.0 |

So an ordinary commit is no faster: the leader's one core is busy throughout it. The round of 3.3 s had three ballots without a fault, after a stall of 1.0 CPU s in the run whose host was busiest.
Keepalives cover bursts of messages, but not one long computation, such as fitting the probes or planning the round. I have not found which stall that was.

I expected resumption to shorten a reconnect, and it did not: with enough cores nothing timed out before either, and a session costs the cloud 5 to 6 CPU ms in all. At 400 gateways on the shared machine, all 1,200 sessions resumed, and a node took 1.4 CPU s, or 1.9 in another run, against 1.9 before. A restart became slower, for a reason that I have not found.
A reconnect now also causes up to three ballots, probably because a follower, which does less per session, regains 60% before the leader.
