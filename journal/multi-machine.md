# Running on separate machines

## Problem

The local cluster has one controller that owns the clock, wakes the sensors and relays every link. That makes runs repeatable, but
it never exercises the sensors' own schedules at scale, and its faults cannot drop unsynced writes. Its latency also comes from
processes that share 32 cores.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who drives a run | Nobody: nodes use wall-clock deadlines, and each sensor its production `WakeScheduler` | A remote controller would itself be cut off by the partitions, and would hide faults in the schedule |
| Sensors' sockets | One per worker, with remapped message IDs | One per sensor needs 40,000 ports a machine, above the ephemeral range |
| Time in the record | Monotonic time plus an offset stored at the first start | Wall time needs a tolerance as large as the injected clock step, which disables every check of order |
| A failure at peak | The node signals itself at a named event | A fault from outside cannot hit a window of 0.5 s |
| Where to check | On one of the machines, after sending it all records | A 20,000-sensor run already records 857 MB |

Only the chosen options were built.

## Release 0.5: questions

These were written before the run. Only separate machines can lose power, and both runs of 0.4 missed P12 on them.

1. With a district of thousands of sensors, power losses, and a restore after the loss of all cloud disks, does the record now keep every promise under the stricter checker?
2. Do alarms and labels still wait behind the backlog that the largest district's gateways send again after the restore?

These were added after the first run, and before the next ones:

3. Under the same power losses, does the fix of the adopted release remove the failures that were ascribed to it?
4. Where do alarms and labels wait during the replay after the restore?
5. After the last fixes, does the record keep every promise?

## Release 0.5: results

One run of `e647e7e5`, seed 4001, had the machines, fleet and round trip of [0.4's runs](#power-loss-and-a-restore): 8,000 sensors in 42 districts of up to 2,616. In seven minutes the servers lost power 13 times,
from one machine to all three of a role, and gateways had 45 random faults. All cloud disks were wiped once, and the restore discarded 111 entries with a release. The sensors then ran for four more minutes.
It had 44 rounds, 10,689 acknowledged votes, 10,549 recorded receipts and 60,562 due leak listings, but no staged release. It took about 5.5 core-hours.

**It failed 8 of the 47 checks.** One of those was the checker's [own error](bugs/checker-exemptions.md#the-exemptions-of-04), which is corrected.

| Report | Cause |
|---|---|
| No round after the restore's first; 321 sensors without the last release, 13 without their labels, and 17 votes without an outcome | **Product.** The operator rolled back to the release that the restore had adopted. The new version took that release's levels, of which the distillation had changed 406 unvoted ones. A version's code omits those, so every invited sensor refused each reply's certificate. It has [since been fixed](bugs/adopted-release-breaks-versions.md) |
| Three reads lacked 181, 19 and 16 due leaks, 3, 27 and 30 s after the restore | The gateways' replay, which a power loss of all servers interrupted after 7 s. The reads were marked as not current. P12's limit of 10 s is missed, but by no later read |
| 89 wakes lacked due labels, all within 70 s of the restore | Probably the same replay. Some of those sensors may have refused the version instead |
| One receipt called three batches saved 1.5 s before a cloud node's recorded sync | Not established. Both gateways had them, and all cloud nodes got them. The probe may miss reports that a node has stored but not merged |

So the answer to the first question is no. To the second: alarms waited for at most 30 s, where 0.4's runs missed 3,488 and 1,115 listings and their backlog lasted minutes. Logs, commands, reads, batches, alarm events and deferrals were kept.

### The second run

`e04728f2` had the same machines, fleet and seed. The first run's script was not kept, so its times of the power losses and its options were reconstructed from its record. The checker had [become stricter](bugs/checker-exemptions.md#the-allowances-of-05).
It had 63 rounds, 15,036 acknowledged votes, 14,154 recorded receipts, 206,218 due leak listings, two staged releases and 34 random faults of gateways, and took about 4 core-hours.

**It failed 1 of the 47 checks:** ten wakes [lacked their labels](bugs/labels-late-after-restart.md) after all servers had lost power. The failures of the adopted release did not recur, but this restore discarded no release.
No list lacked a leak either. That shows no improvement, since this backup was under 20 s old and the restore discarded 5 entries, where the first one's was over 200 s old.

The first run's record answers the fourth question. Of its 216 missing listings, 181 were in one read 3 s after the restore, and 11 of the 30 s were a power loss. The largest district's last leaks then arrived 11 to 15 s after the restart.
A replay has one upload of 32 reports per round trip, of which alarms get at most 16, in turns with labels. On the simulated clock, one gateway's 150 leaks with 10 reports each took up to 7.5 s at a round trip of 100 ms, and 12.5 s at 200 ms.
At 260 ms the gateway treats its line as slow, and 16 of them had arrived after 20 s. The receipt that preceded its sync was probably [the probe's error](bugs/checker-exemptions.md#the-allowances-of-05).

### The final run

`5eea4c9c` ran once, with the second run's script, seed and limits, on other machines of the same sizes. The load draws its commands and gateway faults without a seed. This backup was 190 s old, and the restore discarded 94 entries and adopted a release.
It had 59 rounds, 14,583 acknowledged votes, 11,939 recorded receipts, 83,335 due leak listings, one staged release, 13 power losses and 45 random faults of gateways, and took about 4 core-hours.

**It failed 5 of the 47 checks, all on delays.** So the answer to the fifth question is no. Nothing acknowledged was lost: the checks of the logs, votes, commands and reads passed, and all alarms, batches, labels and releases were right at the end.

| Report | Cause |
|---|---|
| 37 reads lacked 1,279 due leaks: 145 to 174 each in the 11 s after the restore, 17 to 64 from 45 to 62 s, and 1 to 13 from 69 to 134 s. All were marked as not current | The replay, which a power loss of all servers interrupted from 11 to 29 s. **The reads from 69 s on also lacked leaks that began after the restore,** and those after 120 s followed a release and two more power losses. Their cause was not traced |
| 17 alarm events came later than two wakes: 16 were due 54 to 78 s after the restore, and one at 167 s | One sensor's three were old events in the largest district's replay. The others were not traced |
| 176 wakes lacked due labels, 25 to 65 s after the restore | The [known causes](bugs/labels-late-after-restart.md): the gateways and the leader had just restarted, and the restore had discarded labels |
| One wake ended without the release of 20 s before | Its gateway had restarted from an old disk while the cloud was lost. It served for 0.4 s before it had the adopted release. The sensor got that 50 s after its deployment, within P10's 65 s, but the check requires it of each wake |
| One read of `alarms` was refused 11.8 s after its node's start | The node was still copying reports, from a peer that had connected 4 s after it started, and had finished 0.2 s later, just beyond the check's limit |

The delays are worse than the first run's, whose backup was about as old. One run of each does not show whether the code, the machines or the probe caused that: the probe now decodes a tenth of the sensors' deferred reports on the cloud node's event loop.
No receipt preceded its recorded sync. The run omits a duty cycle, broadcasts, review rounds, a lying gateway, partitions and packet loss, and all that the [runs on one machine](promise-check.md#the-final-runs) omit.

## Release 0.4: questions

A killed process keeps the page cache, and one machine has neither a backhaul nor spare cores. These questions were written before the run:

1. Do acknowledged reports, deltas (enrollments, revocations, labels) and incarnations survive a real power loss under load?
2. Does a restore after the loss of all cloud disks keep the release and the alarms that followed the backup? The last run of 0.2.0 lacked a release and three alarms.
3. What is the commit latency of 200,000 sensors and 400 gateways over a backhaul with a round trip of 100 ms?
4. With 4,000 gateways on cores of their own and that round trip, is the commit's p99 at most 2 s, and 5 s with the leader killed, and do all reconnect in 30 s?
5. Added after the first run, whose alarms waited for a gateway's backlog: do they still, under the same faults, now that they overtake it?

## Release 0.4: results

The machines were AMD EPYC VMs. Their traffic passes through tunnels that use their own cores, their speeds can differ by a factor of 2, and their clocks differed by at most 0.07 s at the start.
The round trip between gateways and cloud nodes was 100 ms, without loss, at an MTU of 60,000. Each figure is from one run.

### Power loss and a restore

Seed 3031 had 8,000 sensors in 42 districts of up to 2,616, a period of 4 s and a poll interval of 60 s. Three machines of 2 cores ran the cloud nodes, three more the gateways, and one of 6 the clients.
In eight minutes they lost power 13 times, from one machine to all six, and once two cloud nodes for 40 s. The twelfth came a second after a restore. Before that restore, all cloud disks were wiped
as soon as a release had followed the latest backup. Gateways also had random kills, pauses and disk faults.

| | First run | Second run: alarms overtake a backlog; stages |
|---|---|---|
| Rounds; acknowledged votes; recorded receipts; commands | 67; 12,994; 15,413; 73 | 63; 11,877; 12,457; 79 |
| Discarded by the restore | 26 entries, with a release and an enrollment | 29 entries, with a release, an enrollment and a revocation |
| Logs, votes, commands, reads, rosters, and batches at each start | Kept | Kept |
| Releases, labels, alarms and batches at the end | Kept | **Not shown:** see below |
| Largest district, from a receipt to the cloud: p50; p90; max | 19; 149; 192 s | 2.1; 42; 239 s, without the batches that had not arrived |
| Districts below 500 sensors: p50 | 0.6 s | 0.6 s |
| Leaks missing from a read, 15 s after their receipt | **3,488** of 48,167 | **1,115** of 71,253 |
| Alarm events later than two wakes; wakes without due labels | **148; 102** | **118; 84** |
| Reads of `alarms` refused over 12 s after a node's start | **12** | **5** |

So the answer to the first two questions is yes: nothing acknowledged was lost, and the case of 0.2.0 did not recur, though at a 25th of its size. A control of 600 sensors shared the first run's machines, with
`PRAGMA synchronous=NORMAL` on its gateways and on one cloud node. It lost acknowledged batches at 14 starts, and 44 votes, so the power losses did drop unsynced writes.

**The limits on delays were missed.** A gateway has one upload in flight, in the order of arrival. If a round trip takes 0.25 s, also because the cloud node is busy, it sends 640 bytes and pauses for up to 5 s.
After the restore it sends its whole queue again. The run compresses time, since each release makes all sensors report within a minute. But 1,000,000 sensors have 16 days to send again, to both gateways: about 18 hours of
each cloud node's CPU, at the 2.1 ms per report of [the store](report-store.md). New leaks would have waited behind that.

Now a sensor with three suspect batches among its last six gets up to half of each upload, with its earlier reports. In the second run a gateway still forgot those sensors when it restarted, as all did right after the restore.
They are now stored with each report; only a test covers that. The cost is that the rest of the backlog is slower. When the second run ended, 225 s after the restore, the largest district's gateways had not yet delivered about 145 acknowledged batches.
The last release was then 60 s old, against a longest sleep of 65 s, so 163 sensors lacked it, and its deferral of the alarms had not ended. That run should have lasted longer; it neither shows a loss nor excludes one.

Still open: labels, and the end of a release's deferral, wait for the backlog. Two designs are untried. The receipt could state the cloud node's queueing time, so that a busy node does not look like a slow line. A restore could keep the backup's cursors, so that gateways send only what followed it.

In both runs the restored log began two ranges of indexes later, not one. In the first, `status` showed that an earlier attempt had been proposed and never committed; the client's timeout was 6 s.

### Latency

Seed 3032 had 200,000 sensors, 10% attackers, 400 gateways and a period of 12 s. The cloud nodes had 8, 4 and 4 cores, 25 ms apart. Four machines of 8 cores ran the gateways, 100 ms from each other, and two more the sensors.

| Seconds until a gateway holds the version | Rounds | p50 | p99 |
|---|---|---|---|
| During the first contacts and reports | 6 | 0.68 | 1.04 |
| Afterwards | 19 | 0.55 | 0.68 |
| The leader is killed at the deadline | 3 | 0.73 | 0.78 |

`benchmarks/many_gateways --hosts` ran 4,000 gateways on four machines of 8 cores, and the three cloud nodes on a fifth. Its times include 50 ms for the result's way back.
Thirteen rounds had a p99 of 1.22 to 1.61 s, and no ballot. With the leader killed it was 2.23, 2.50 and 2.86 s. All gateways reconnected in 14.1, 10.8 and 25.7 s, with two ballots each. All three limits are met, and no goal.

## Latency

The first full-size run, at 3172514, gave these phases in rounds without a failure:
0.45 s from the deadline to the proposal, and 0.18 s from there to the gateways. The bare transport took 0.25 s in all, of which
about 0.18 s is three and a half round trips.

| Leader killed at the deadline | 3172514, one round | d1c2729, three rounds |
|---|---|---|
| New leader elected | 0.26 s | 0.22 to 0.33 s |
| It starts the first pass | 0.70 s | 0.37 to 0.45 s |
| Last gateway holds the version | 1.56 s | 1.29 to 1.47 s |

The gap after the election is the new leader preparing the round, which became about three times as fast between these commits.
Without a failure, p99 rose from 0.78 s (10 rounds) to 0.85 s (22 rounds). At a7eb9c7 it was 0.64 s (20 rounds), on
new VMs. These are single runs, so I cannot separate the code from the machines. Against the bare transport's p99 on the same VMs,
the three are 1.9, 2.0 to 2.3, and 1.4 to 1.8 times. A short run of 3ef72ac on those last VMs then gave 0.83 s (3 rounds) with an
unchanged fault-free path, so the spread between runs is as large as these differences.

When all gateways reconnect, the passes end 2.0 to 3.0 s after the deadline, against 0.5 s. I attribute that to 400 TLS handshakes
on the leader's one thread, but did not profile it. TLS session resumption is the next thing to try.

## With relays

On new VMs of the same sizes, with the followers relaying and the sensor history staged:

| Seconds | a7eb9c7 | 516b1cb | b920996 |
|---|---|---|---|
| Bare transport, p50 | 0.25 to 0.29 | 0.22 to 0.23 | not repeated |
| No failure, p50 and p99 | 0.56, 0.64 | 0.42, 0.52 | 0.42, 0.87 |
| Leader killed, max | 1.25 | 0.71 | 0.85 |
| Leader paused, max | 2.01 | 1.55 | 1.71 |
| Largest gateway killed, max | 0.83 | 0.52 | 1.13 |
| Largest gateway paused, max | 0.99 | 0.87 | 0.96 |
| All gateways reconnect, max | 2.54 | 3.31 | 3.07 |

Old and new did not alternate on the same machines, so part of each difference may be the VMs. At b920996 the rounds 32 and 33 took
0.88 s, with the extra time in the two passes, and the third sample of every failure, which follows them, is the slowest. I did not
find the cause. Reconnecting did not improve: the earlier runs' worst was 3.47 s.

## Against the baseline

5a35549 predates this harness, but runs unchanged under the harness of 9ee5f25. It alternated with the final code on one set of VMs,
three times each, with fault runs between the third and the fourth run. The next section has the table. To fit six runs, each has
one round per failure, and the failures of a follower and of a proposing leader were left to the fault runs, which do not time them.

| Final code, rounds without a failure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Deadline to proposal | 0.26 to 0.29 s | 0.26 to 0.28 s | 0.52, 0.53, 0.72, 0.51, 0.32 s |
| Proposal to the median gateway | 0.16 to 0.21 s | 0.17 to 0.18 s | 0.20 to 0.23 s |

The third run loses its time in the passes, as two rounds at b920996 did. The loss is close to one or two `hedge_delay_s` (0.25 s), and
only this run has rounds with 2 to 12 relay fallbacks, so I suspect a few slow gateways that are hedged. I did not confirm it; recording
each hedge with its gateway is the next step. Reconnecting is no faster than at the baseline, and TLS session resumption is still untried.

I measured the clocks only after the last run, and found them up to 0.21 s apart, not tens of milliseconds. The latency subtracts a
deadline from a gateway's clock, so it carries that error, and so does the bare transport. A later run should measure the offsets
before and after, and subtract them.

## The figures of release 0.1.0

### Setup of the measurements

| | |
|---|---|
| Fleet | 200,000 sensors in 400 log-normal districts of 1 to 7,000. 40% miss each round, and 2% of the votes are sent at the deadline. |
| Period | 12 s, which is 50 times the real load. The radio budget is lifted to match. |
| Machines | AMD EPYC VMs: 3 of 4 cores for the cloud nodes, 8 of 8 cores with 50 gateways each, 5 of 8 cores for the sensors |
| Network | 50 ms round trip on every backhaul link of a gateway |

The VMs' traffic passes through tunnels that use their own cores, their processors' speeds differ by up to a factor of 2, and
their clocks by up to 0.21 s. An `fsync` takes under a millisecond.

### Commit latency

Seconds from a round's first deadline until a gateway has stored the new version, over all gateways that were not killed or paused.
The baseline, `5a35549`, and the current code ran alternately on the same machines, three times each: `16a5744` in the first run, and
`f107847`, whose nodes run the same code, in the other two. A run has five rounds without a failure and one for each failure, and a
failed node returns after 5 s. The figures are from the `latency` command, with `--rounds 4 13`. The baseline ran
under the `benchmarks/multi_machine` of `9ee5f25`.

| At the deadline | Baseline, each run | Current, each run | Target |
|---|---|---|---|
| No failure, p50 | 0.85, 0.94, 0.84 | 0.46, 0.45, 0.73 | |
| No failure, p99 | 1.00, 1.08, 1.02 | 0.54, 0.57, 1.03 | 2, goal 0.5 |
| Leader killed before its requests leave, p99 | 1.51, 1.44, 1.84 | 0.72, 0.82, 0.94 | 4, goal 1.5 |
| Leader paused before its requests leave, p99 | 2.30, 2.19, 2.20 | 1.58, 1.34, 1.56 | 4, goal 1.5 |
| Largest gateway killed on its report request, p99 | 1.09, 0.95, 0.98 | 0.52, 0.44, 0.54 | 4, goal 1.5 |
| Largest gateway paused on its report request, p99 | 1.05, 1.31, 1.57 | 0.84, 0.86, 0.93 | 4, goal 1.5 |
| All 400 gateways drop their cloud sessions and reconnect, p99 | 3.38, 3.35, 3.81 | 3.84, 2.98, 3.49 | |

The bare transport, `benchmarks/bare_transport.py --sensors 200000 --gateways 400 --fsync`, moves a round's bytes between the same
machines with no logic and no relays. Its p50 was 0.33, 0.31 and 0.31 s, and its p99 0.45, 0.46 and 0.44 s. Without a failure, p99
is 1.2, 1.2 and 2.3 times that, so the third run misses the target of 2 times. Its passes took 0.25 to 0.45 s longer in four of the
five rounds, for an unknown reason. No run meets the goal of 0.5 s.

A paused leader costs `election_timeout_s` more than a killed one. Reconnecting takes 1,200 TLS handshakes, marks the round as
delayed, and is no faster than at the baseline.

The figures are not corrected for the clocks. Three of the eight gateway machines and one cloud machine ran ahead, by 0.12 to 0.19 s
after the last run. That raises p99, except while that cloud node leads, when it lowers every figure.

### Promises under faults

Each run has 10% colluding attackers and an operator who keeps pausing, resuming, revoking, reinstating, rolling back and reading.
About 20,000 sensors use 128-byte datagrams, and so bursts, and 500 have a disk and the real radio budget. For about a minute, each
gateway machine can send only 1 Mbit/s to its gateways' partners. The figures are from the `check` command below.

| | `16a5744`, seed 2 | `16a5744`, seed 3 | `f107847`, seed 4 |
|---|---|---|---|
| Power losses, of 1 to all 11 servers | 7 | 6 | 5 |
| Partitions, one of them one-way | 3 | 3 | 2 |
| Other machine faults | A pause; loss, duplication and reordering; a full disk (36 exits with status 4) | A pause of 4 machines; slow disks; clocks 40 s apart | |
| Random kills, pauses, wiped disks, old disks | 84, 69, 79, 45 | 78, 69, 73, 47 | 46, 58, 49, 24 |
| Of those disk faults, on cloud nodes | 4 | 3 | 3 |
| Kills and pauses in mid-round (of a follower as it relayed or staged) | 17 (12) | 14 (10) | 22 (18) |
| Sensors restarted with a bad disk, all of which stayed silent | 100, old | 100, empty | 100, old |
| Rounds, commands | 23, 18 | 23, 28 | 14, 15 |
| Acknowledged votes | 3,483,435 | 3,404,352 | 1,965,063 |
| Datagrams | 23,444,620 | 22,787,953 | 16,192,562 |
| Longest time without a new version while a quorum had sessions | 18 s | 20 s | 19 s |
| Violations, by this checker | None | None | None |
| Violations, by `maskvote verify` (`--clock-skew-s`) | None (0.1) | None (41) | None (0.21, the measured skew); P1 at 0.1 |

In the third run a cloud node's clock was 0.19 s ahead, so with a tolerance of 0.1 s its syncs appear to follow the commits. With that
offset subtracted, each of the 176 entries was on two disks at least 63 ms before its commit.

[promise-check.md](promise-check.md) lists the checks and what they leave out, and shows that both checkers catch
a missing `fsync`.

## With cohorts, the early pass and the handover

docs/reference/multi-machine.md has the method. Release 0.1.0 (f7e13b8, under its own harness) and f532041 ran alternately on one set of VMs,
seed 901. The leader and the largest gateway fail together. p99 in seconds, for each of three runs:

| | 0.1.0, every sensor invited | New, every sensor invited (127,000 votes) | New, default cohort (680 votes) |
|---|---|---|---|
| No failure | 1.65, 1.64, 1.73 | 0.72, 0.76, 0.76 | 0.70, 0.65, 0.73 |
| Both killed | 2.01, 1.98, 2.19 | 0.96, 0.92, 0.88 | 0.72, 0.71, 0.81 |
| Both paused | 3.06, 2.65, 2.77 | 1.53, 1.50, 1.47 | 1.54, 1.57, 1.58 |
| All gateways reconnect, at 50 ms | 3.82, 2.89, 3.91 | 1.40, 1.54, 1.53 | 1.59, 1.12, 1.33 |

The limits were 1.3 s with every sensor invited, 0.85 s by default, and 1.9 s after a reconnection. **A paused leader misses the first
two:** its successor is elected after 0.9 s, and a shorter election timeout was not tried. No run meets the goals of 0.7, 0.5 and 1 s.

What the changes gained, from one earlier run of cc91627 with the default cohort, on other VMs:

| | Early pass alone | Followers also get the reports |
|---|---|---|
| No failure | 0.58 | 0.65 to 0.73 |
| Both killed | 1.64: the successor repeated both passes, for 1.0 s | 0.71 to 0.81 |
| Both paused | 2.33 | 1.54 to 1.58 |

So the handover may cost 0.1 s in ordinary rounds, or the VMs differed. Without a failure the proposal follows the deadline by
0.24 to 0.43 s, although a tally needs 0.05 s on the wire, and the version reaches the gateways 0.25 s later.

Two things changed in the harness. The early pass moved the report requests away from the deadline, so nodes now strike themselves
10 ms before it; 0.1.0 still fails on its first request. And a first run counted 175,000 votes a round instead of 127,000, because missed wakes were
rescheduled on another clock than the agent's. The `latency` table now prints the votes.
