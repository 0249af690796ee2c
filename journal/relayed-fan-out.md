# Relaying the leader's exchanges through the followers

**Problem.** After the logic was trimmed, a trace of a full-size round (`python -m benchmarks.round_trace`) showed the leader's one
core in 1,600 sends for about 115 ms and in their reads for about 50 ms, of 290 ms in all. A send costs 40 to 130 µs,
mostly in the kernel, and most when it must wake an idle core. The two followers were idle.

**Options.**

| Option | Result |
|---|---|
| Send from several threads, on plain TLS sockets | 400 sends of 15 kB took 13.1, 8.3, 10.3 and 18.3 ms with 1, 2, 4 and 8 threads; reads did not gain. Handing over the GIL costs about as much as the system call. At best 25 ms, for a rewritten transport |
| Gateways send the first pass on their own timers | Saves one of four fan-outs, but the deadline would no longer be the leader's alone. Not built |
| Send the header to only 60% of the witnesses at first | About 10 ms by calculation, and fewer copies of the header for a while. Not built |
| A multipath transport with sequence numbers below the state machines | Keeps every ordering, but the deterministic simulation has its own transport and would not test it. Not built |
| Followers relay four idempotent requests, and the leader repeats directly what is not answered | Chosen |

**Result.** Five full-size rounds a run, with relaying off (`relay_min_gateway_count` above the fleet) and on, alternately:

| | Off | On |
|---|---|---|
| Median, ms | 317, 317, 290 | 276, 287, 233 |
| p99, ms | 537, 390, 344 | 324, 336, 263 |

I had estimated a gain of 85 ms and got about 40. On one machine the 400 gateways share the 32 cores, and their own CPU time
now bounds the second pass and the fan-out; they also preempt the relaying followers. The gain on separate machines is not measured.

The bare transport gains too, from a median of 73 ms to 58 ms. docs/reference/benchmarks.md therefore gives both forms.

**What had to stay true.**

- *Order.* A session delivers in order, and two paths do not. Headers and report requests name their ballot or collection, so
  they may arrive at any time. An update is relayed only if it is a new version and no other is in transit, and any later direct
  message is preceded by a direct copy of it. A gateway ignores a relayed update that is not newer than its own.
- *A failed follower costs little.* It is one timeout of 125 ms, below the hedge delay, so no district falls to its standby.
- *Slow backhauls.* A repeat would double their bytes, so they are never relayed.
- *Lying gateways.* An exception in a cloud node's message stops the leader, and one in a gateway's only ends that session. Relayed
  replies are handled as the gateway's. A follower passes on one reply of at most 1 MiB per request, so a gateway cannot fill
  the link between cloud nodes. Replies carry the key generation, because a follower's registry may be old.

Even seeds of the deterministic simulation relay. One directed scenario failed at first: it cut the leader off to keep a header from
the witnesses, and the follower delivered it. The scenario now cuts both off, and still catches its mutant.
