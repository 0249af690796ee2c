# The simulator: real processes on a logical clock

**Problem.** The simulator must run the production roles on real sockets and disks, give the same masks on any machine, cost no
wall time for simulated losses, hit exact points of a round with faults, and never leave a process behind. Times below are from a
32-core VM that other jobs kept at a load average of 10 to 70.

## Processes

A child of a preloaded parent skips about 2 s of imports and shares their pages: the demo's processes take 0.76 GB together against
2.6 GB of summed resident sets. Nodes restart while the controller has an event loop, so a single-threaded fork server, started
first, does all forking. `multiprocessing`'s own was rejected on reading: it imports the user's `__main__` again, gives no
resource usage, and leaves a stopped child behind. Ours kills its children when its pipe closes, and `PR_SET_PDEATHSIG` covers its
own death.

What went wrong:

- uvloop sets `O_NONBLOCK` on every descriptor that it watches. Control messages above the socket buffer then raised
  `BlockingIOError`, which was taken for a crash. A 100-sensor run passed; the 1,000-sensor demo hung.
- The fork server closed its inherited descriptors. In a second run of one interpreter, libuv's fork handler closed its old pipe by
  number, which by then was a node's control channel. They now point at `/dev/null`.
- `np.unique` imports `numpy.ma` on first use. Every child did so in its first round: 8% of the workers' profile samples.

TCP ports are held by a bound placeholder for the whole run, since a killed node's port would otherwise be free for another run.
UDP cannot share a port that way, so gateways bind port 0 and the radio relay looks the port up.

## Relays

The radio relay lives in the sensor workers and not in a process of its own (reasoned, not measured): that saves two hops per
datagram, and the code that drops a datagram can expire the sensor's timeout at once. A run at 30% loss with 222-byte frames took
6.3 s, against 5 to 8 s for lossless ones of that size. The meter is still independent of the sensor's ledger, since it sees only
datagrams. One race appeared under load: the relay read a gateway's state twice, so a restart in between left a request unsent but
awaited, for a real 24 s.

The backhaul relay carries only the links that a scenario slows or partitions. Its throttle is in wall time, because the nodes'
timeouts are, and whether those suit a slow line is the thing to test.

## Timeouts and faults

With deployed timeouts, a descheduled gateway could be omitted from a round and change the masks. So without faults they are 60 s
or more, and with faults they are the deployed ones. A fault is a breakpoint on one of the node's own events, where the node blocks
until the controller has acted; a timer from outside would miss phases that last 5 ms. `duration_s` alone could not express
"restart C only after A and B have stopped" when rounds take 0.1 s, so faults also have `end_round`.

A sensor first got one wake per round. One that met a gateway in the milliseconds after a partition healed voted on the old version,
was refused, and missed the round, although that gateway had asked it to wake again soon, which a deployed sensor does. The workers
now repeat such wakes.

A paused gateway first received every retry. At full size they filled its socket buffer, so the kernel dropped some of the first
requests after it woke, and a sensor on its fourth attempt then waited over 88 s of real time. The relay now queues only 8.

## Load generator

The plan was a light client without budget or signature checks. The production agent with a store that discards its writes was
tried first, and was fast enough: 190 to 230 CPU seconds for 3 rounds of 200,000 sensors, about as much as the gateways. That keeps
one code path, and makes P2 and P6 meaningful at full size. Votes come from 240 trained sensors, each client with its own public
randomness. The filter sees 240 tight clusters, so its distrust figures in a load test say nothing about a real fleet.

At 1,000,000 sensors the gateways used 10 times the CPU of 200,000, not 5. Each worker keeps 256 requests in flight, and spread them
over 5 times as many gateways, so group commits shrank. On 18,750 sensors, dividing the window by 5 alone raised gateway CPU from
15.3 and 14.8 s to 22.7 and 23.5 s, which explains 1.55 of the factor of 2. Sensors now wake in blocks of 6,250; a repeat of the large run on
an otherwise idle VM still took 1,502 s of gateway CPU (p50 3.1 s, maximum 4.9 s), so that was not the main cause. The two sizes had
been measured under different loads; see [gateway-cpu.md](gateway-cpu.md).

With a cohort of 10,000, the busiest channel was 84% occupied in round 1, 52% in round 2 and 32% from round 4, because all 7,000
sensors of a district made their first contact at once. The simulator now makes that contact before round 1, and a smaller fleet with
two such districts and the same cohort share then stays at or below 27% in every round. This moves the cost
and does not remove it: switching on such a district takes about 1.3 periods of its channel.

## Speed of the demo, first pass

Three alternating runs at a load average of 63 to 74: 45.3 to 46.6 s for the baseline commit, 28.2 to 31.1 s now, so 1.5 times
faster and short of the goal of 2. Part of that is a default schedule of 32 rounds instead of 40. CPU fell from about 136 to 85 s.

| Change | Effect, single runs |
|---|---|
| Recomputing rounds in parallel | The check went from 4.3 to 1.7 s |
| The leader prepares while sensors train | Median commit latency went from 0.18 to 0.10 s; in a deployment that work is idle time too |
| Attackers vote in the same step as the others | Removes one of two voting steps per round; not separable from the noise |
| 13 workers instead of 25 | 44 instead of 63 CPU seconds: each worker decodes every distinct delta once, about 1.5 s a run |

The arithmetic is small: 20,000 votes at 0.5 ms are 0.3 s on 32 cores. The limit is the serial chain of each round (fetch, train,
attack, vote, two passes, commit, publish), whose every step waits for a core on a loaded machine, plus 4 s of
imports and signal generation. On an idle VM with 40 rounds on both sides it is 17.2 to 18.0 s against 21.1 to 27.6 s, or 1.3 times.

## Speed of the demo, second pass

The goal was half the baseline's time for the same 40 rounds; docs/reference/benchmarks.md has the result.
`python -m benchmarks.simulate_timeline` gave this on an idle VM, before the last row of the changes below:

| Step | Seconds |
|---|---|
| Imports | 0.9 |
| Clips and pretraining | 2.0 |
| Starting the processes | 0.4 |
| 40 rounds: fetch 30, train 43, vote 24, waiting for the slowest worker 38, attack 7, both passes 53, commit and publish 19 ms | 8.6 |
| Checking the history, and the results | 1.2 |

The matrix products of 25,500 votes are about 0.15 TFLOP, under 0.2 s on these cores. A tighter floor is the serial chain: 0.5 s of
imports, 0.9 s of pretraining, and 40 times the leader's 141 ms, which is 7 s. A sensor trains in 0.5 to 0.7 ms alone but 1.5 ms
beside 24 other workers, so 32 workers were no faster than 25 (12.8 against 12.1 s; 13.2 s with 16).

| Change | Effect alone | Kept |
|---|---|---|
| glibc keeps freed memory | Clips for 200 sensors: 373,000 → 900 page faults, 5.5 → 4.2 CPU seconds. With one array copy in place of three, the attack went from 33 to 7 ms a round | yes |
| Test accuracy in a process of its own | The controller no longer blocks for 75 ms a round | yes |
| Fork all processes while the clips are generated | Start 1.2 → 0.4 s (busy VM) | yes |
| Pretrain as soon as the trusted clips exist | Provisioning, which would now take 0.9 s, takes 0.03; the clips' step grows from 1.1 to 1.8 s | yes |
| Whiten and rotate all of a worker's votes at once | 0.97 and 1.08 → 0.50 and 0.68 ms per sensor, bit for bit the same. NumPy plans each FFT anew | yes |
| Honest sensors vote while the attack is crafted | Rounds 9.15 → 8.95 s over four alternating runs, for 6 more CPU seconds, which 2 cores would pay in full. It runs at f7e13b8, with `git apply experiments/early_honest_votes.patch` | no |
| Cache each sensor's scaled inputs | Not built: at most 0.5 s by the profile, for 260 MB | no |
| Import the cluster's modules while the clips are generated; fewer garbage collections in the controller | Together 1.97 → 2.07 to 2.23 times the baseline, on different VMs | yes |

The faster mask codec and the batches of [gateway-cpu.md](gateway-cpu.md) also count, and were not timed alone here. On 2 cores only
total CPU matters, and it fell from 106 to 78 s, of which the clips and the sensors' training are about half.

Two surprises: page faults, not arithmetic, were most of the attack's time; and a library caller that had not set
`OPENBLAS_NUM_THREADS=1` before importing NumPy saw 0.5 s more CPU at each node's start. The command sets it.

A third pass gained 5% (12.3 to 13.6 → 11.9 to 12.9 s, three alternating runs), from the polling intervals and the network's passes in
[gateway-cpu.md](gateway-cpu.md) and the leader's shorter decision. What remains, in seconds: imports 0.7, trusted clips 0.3, pretraining
1.1, starting 0.6, rounds 7.8, checking and results 1.3. In a round the workers and the leader's preparation both take about 110 ms, so
only a change that shortens both gains anything. With no polling at all the rounds took 6.5 against 7.0 s, at the gateways' cost.

## Cohorts and delays in the in-process runner

The runner invited each attempt's cohort, and its masks differed from the cluster's once a round was delayed. A gateway also accepts
the previous attempt's cohort, and tells a sensor to sleep as if no round were delayed, so a delay changes who is awake. The runner
now keeps each sensor's wake period and calls the gateway's invitation rule. A test case with both fails without this, and five more
seeds, four of them with delays, gave equal models.
