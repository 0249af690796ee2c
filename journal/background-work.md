# Background work waits for a commit

## Problem

With 200,000 sensors and 400 gateways, the commit's p99 had [doubled to 0.6 s](missed-speed-limits.md#commit-latency). Copies of contacts, uploads and time tokens
shared the event loop with the commit, on the leader and on the followers. Rounds now also overlap with first contacts, so that work never pauses by itself.

## Options

| Option | |
|---|---|
| Each kind of work checks the round's phase | Not built. Followers do not know the phase, and each kind would need its own bound |
| Followers suspend by a timer at the deadline, and resume a fixed time after the commit | Not built. They do not see the fan-out end, so a fast schedule would wait for nothing |
| A thread or process for the reports | Not built. They share the store and its transactions with the log |
| **One scheduler, `host.background`, which the leader suspends on all nodes** | From the deadline or the first tally, until every gateway has confirmed or the next round is prepared |

A token bucket bounds the suspensions: one lasts at most 1 s, and together they take half of any longer interval. So a failed leader, a stalled round
or a fast schedule delays an alarm by a second at most, and halves the reports' throughput at worst. Delayed rounds and slow backhauls suspend nothing.
Messages that copy reports wait in the same queue, in their order. A session that ends loses its waiting messages, as it may lose any suffix.

## Each change

The traces are from `python -m benchmarks.round_trace --scenario scenarios/load/full_size_cohort.toml`, with about 800 votes per round, on 32-core VMs.
Each is one run, and the hosts' load differed, so a gain is that of the change's own step.

| Change | Its step, before and after |
|---|---|
| Copies, uploads and tokens wait | 51 to 68 ms of the leader's CPU, and 58 to 94 of the followers', to under 10 each |
| The followers prepare the round when the leader does, and never during a commit | A stall of 230 ms in four of seven rounds, to none in 21 |
| Waiting callbacks run for 4 ms per iteration; tokens go to 64 gateways at a time | Work that began before the deadline's timer: 38 ms in one round, to at most 9 at once |
| The second fit reuses the first pass's rows, projects on all directions at once, and multiplies in chunks | `combine_tallies` from 95 to 46 ms. In a loop on one core, `complete_round` from 116 to 59 ms |
| The updates leave in steps, from 40 on | From the commit to the first update at a gateway, 16 to 31 ms, to 8. Equal steps made the leader read confirmations before its last update, so they double; that was not timed alone |
| The last round plans the next cohort before its deadline | It took 22 ms of that commit |
| Gateways and the leader checkpoint while the round is open | 200 simultaneous syncs take 22 ms if they extend their files, and 17 if they overwrite them. In the trace it was not separable |

## Results

The same command with 10 rounds and `cohort_size = 800`, alternately with 0.3.0 on one VM. Other tenants used its host, so the table has the time for which the VM's CPUs waited.

| | 0.3.0 | Now |
|---|---|---|
| p99, s | 0.73 / 0.46 / 0.22 | 0.33 / 0.20 / 0.55 |
| Median, s | 0.52 / 0.19 / 0.19 | 0.17 / 0.16 / 0.32 |
| Waiting for the host, CPU s | 1,055 / 21 / 368 | 53 / 1 / 911 |
| `build_change`, CPU ms | 138 / 90 / 87 | 47 / 48 / 71 |

An earlier pair of 12 rounds gave 0.66 and 0.27 s, both on a busy host. The host's load moves p99 by more than the two releases differ, so only the aggregation's gain is beyond doubt.

The final code, commit bf2cc593, ran all 20 rounds alternately with each release, on seeds 4001 to 4003 and a quieter host:

| | 0.3.0 | Now | 0.4.0 | Now |
|---|---|---|---|---|
| p99, s | 0.43 / 0.23 / 0.30 | 0.24 / 0.25 / 0.20 | 0.73 / 0.70 / 0.55 | 0.31 / 0.23 / 0.20 |
| Median, s | 0.23 / 0.19 / 0.21 | 0.18 / 0.17 / 0.16 | 0.23 / 0.35 / 0.28 | 0.24 / 0.17 / 0.15 |
| Waiting for the host, CPU s | 91 / 3 / 11 | 4 / 11 / 5 | 16 / 46 / 2 | 106 / 3 / 1 |

Its p99 is a third of 0.4.0's, and within the range of 0.3.0's. The cloud nodes take three times the CPU time of 0.3.0's.

## The second fit

A late vote makes the leader fit the probes again, on a matrix of 14 MB. The rule is the same as before: on equal inputs, its outputs differ by at most 2e-5 of their norm.

A mask must not depend on which votes were late, so a reused row must have the same bits in any batch. Matrix products in float32 do not give that.
Chunks of a fixed shape did with OpenBLAS's SkylakeX kernels, but not with its Haswell ones, and were 70% slower. So the coordinates in the basis are computed in float64 against a
fixed-point basis, where every sum is exact. That costs twice as much, but replaces two products, and the deadline needs it only for the late votes.
Keeping the Gram matrix would remove six more passes. It costs the first pass 31 to 52 ms and the late rows an estimated 6, and was not built.

## A wrong guess

I expected the reports to explain the slow rounds. Without them, four of seven rounds still took 0.45 to 0.53 s. The trace showed nothing on the leader, because it was waiting:
both followers prepared the round one second after each commit, which is where a load test's next deadline falls. Release 0.3.0 has the same stall in some runs.

## What stands in the way

The goal of 0.15 s is missed. A median round of 241 ms, on a contended host:

| Step | ms | Bound by |
|---|---|---|
| 318 tallies arrive | 50 | The leader decrypts and checks each, in about 0.1 ms. Tallies sent early, and only confirmed at the deadline, could halve that |
| Aggregation | 64 | One core: the second fit 26, the audit 10, scoring the trusted clips 12 |
| The entry and its first copy | 12 | Finding the patches of its parts |
| Witnesses | 46 | 400 signature checks and syncs, on shared cores and one disk |
| Fan-out | 69 | The same, and 35 ms of the leader for building updates and reading confirmations |

Gateways with their own disks and cores would shorten the last two. Where attackers could cast over 18% of the votes, the second fit also computes the Gram matrix.
