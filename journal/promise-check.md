# The independent promise check

## Problem

The product, its simulator and `maskvote verify` were written together, so they can share a blind spot. The local fault tests also
kill processes, which keeps the page cache: they cannot show that a write was synced. This check starts from the documented promises alone:
`benchmarks/multi_machine/{checks,vote_checks}.py` share nothing with the checks of `verify`.

## Release 0.5: a stricter checker, and the metered hour

The [exemptions of 0.4](bugs/checker-exemptions.md#the-exemptions-of-04) are removed or bounded. The operator now closes alarms with labels, corrects and reopens them, and the sensors rescore 16 nights with each release.
With one rescored batch, the first run had reported alarms that never ended, probably because a staged release had scored their quiet nights; no later run did. There are 47 checks, each with a planted violation.

### On one machine

Each run had 600 sensors, 10 gateways, 10% attackers, staged releases, closures, kills, pauses and disk faults for about four minutes, on three busy cores. Each was the first attempt with its seed.

| Commit, seed | Also | Rounds | Acknowledged votes | Due leak listings | Reports |
|---|---|---|---|---|---|
| `191f6274`, 4001 | Full disks, compaction, new keys, `retrain`, a restore on the running cluster, changes of the topology, a stopped stage | 70 | 9,406 | 12,486 | None |
| `e647e7e5`, 4002 | Partitions, a lying gateway, wrong clocks on nodes and sensors | 73 | 9,443 | 8,587 | None |
| `74066f37`, 4003 | Review rounds, enrollments, 46 receptions by broadcast, a flood | 50 | 5,740 | 6,630 | A documented wait after a rollback, which the checker then learned |

An earlier run with partitions found that a cloud node which heard its peers, but was not heard, refused `alarms`. `e647e7e5` fixed that.
The [run on separate machines](multi-machine.md#release-05-results) failed. No run covered a second stage, closures with repairs, the forwarder, unattended retraining, P5's accuracy or P7's skew.

### The final runs

Four runs of `5eea4c9c` had the same fleet and kinds of fault as above, on two or three cores each, under the [stricter checker](bugs/checker-exemptions.md#the-allowances-of-05). Each ran once, and **each kept all 47 checks,** also after the checker's correction of deadlines.

| Seed | Also | Rounds | Acknowledged votes | Due leak listings |
|---|---|---|---|---|
| 4001 | Full disks, compaction, new keys, `retrain`, a restore on the running cluster, changes of the topology, a stopped stage | 64 | 8,738 | 12,467 |
| 4002 | Partitions, a lying gateway, wrong clocks on nodes and sensors | 71 | 9,444 | 11,507 |
| 4003 | 18 review rounds, enrollments, 2 receptions by broadcast, a flood | 50 | 5,779 | 17,826 |
| 4004 | The loss of all cloud disks, and a restore that discarded 31 entries with a release; three minutes | 55 | 7,464 | 6,627 |

Before those, 21 runs of that day's earlier commits tested the checker, three of them with seeds 4001 to 4003. A seed fixes only the fleet, and not the commands or faults. Six had reports: two for [late labels](bugs/labels-late-after-restart.md) after a restore, which is open,
one for a wait that the documents then stated, and three for errors of the checker. So a run with a restore does not always pass.

The [final run on separate machines](multi-machine.md#the-final-run) failed five checks. No run covered a second stage, a stage's duration, a release that a verdict deployed, closures with repairs, stamped clips, C sensors, the sensors' disk faults, a real radio budget, the forwarder, unattended retraining, P5's accuracy or P7's skew.

### The metered hour

`benchmarks/metered_fleet` runs 16 Python and 32 C sensors and six nodes as unchanged processes, with 3% loss, broadcasts, and 40 forged hellos a second at one gateway. A node and a sensor are killed every 150 s.
The radio has 100 kbit/s and 6 s an hour, so the budget has the default number of bytes. The longest sleep is 262 s. The first run used a draft of that program, which killed the flooded gateway at random, seven times; the second killed it once.

| | `2c0e5eab`, 63 minutes | `2ef0f18e`, 40 minutes |
|---|---|---|
| Deployed releases; staged ones; receptions by broadcast | 5; 2; 59 | 3; 1; 60 |
| P2: accepted versions and releases, all committed and increasing | 453 | 326 |
| P6: the worst sensor's hour, with listening | 2.3 s | 1.8 s |
| **P10: sensors with a late release; the longest wait** | **27; over 2,115 s** | **10; 339 s** |
| P12: from a third stamped or C clip to its alarm, for 6 leaks | 23 to 100 s | 17 to 93 s |
| P13: the flooded gateway's worst hour; its worst 10 minutes | 6.5%; 9.1% | 5.0%; 9.1% |

**Both runs broke P10.** In the first, 24 of the 27 sensors had logged `over_budget`, and the two that were traced had [lost their budget to the flood](bugs/flood-spends-budgets.md). Five releases and three schedules in an hour also use much of it,
and no run without the flood separates the two. In the second, [restarted gateways announced late windows](bugs/restarted-gateway-passes-deadline.md).

Two limits of this checker were set after the first run had begun. An alarm had 80 s, which overlooked the random delay of an urgent report; it now has a scan, a longest sleep and 20 s. A flooded gateway had to reach 9% over an hour, which restarts prevent; it must now reach 8.5% over 10 minutes.
The runs omit the real rate of 20 kbit/s, a shared channel's collisions, the C sensor on a board, labels, and a stage that ends without approval.

#### After the fixes to floods and windows

Three runs of 63 minutes used the committed runner, its limits and seed 4001. They overlapped on three cores, which also ran tests. The middle one had a draft of the fixes, with the same radio code. There was no other run.

| | Before, `e04728f2` | Draft | After, `56584dcc` |
|---|---|---|---|
| Deployed releases; staged ones; receptions by broadcast | 5; 2; 53 | 5; 2; 56 | 5; 2; 60 |
| P2: accepted versions and releases, all committed and increasing | 434 | 445 | 442 |
| P6: the worst sensor's hour, with listening | 1.9 s | 2.2 s | 2.1 s |
| **P10: late deliveries of the first three releases; the longest wait** | **6; 381 s** | 0 | 0 |
| **P10: sensors that never got the fourth; its age at the end** | **6; 394 s** | **1; 422 s** | **3; 415 s** |
| Sensors that logged `over_budget`, at one gateway or both | 35 | 25 | 24 |
| P12: from a third clip to its alarm, for 6 leaks | 4 to 81 s | 16 to 57 s | 16 to 96 s |
| P13: the flooded gateway's worst hour; its worst 10 minutes | 8.2%; 9.2% | 8.2%; 9.2% | 8.2%; 9.2% |

**The hour still breaks P10.** Each sensor that lacked the fourth release logged `over_budget` at least four times while it waited. That fits [three schedules in an hour](bugs/schedules-spend-budget-of-release.md), which is open:
the one that was traced had voted in the third schedule, and was then refused by its own ledger at every wake. There is still no run without the flood.
The fifth release came about 100 s before the end, so no run tests its deadline.

## Release 0.4: reports, broadcasts, reviews, stages, P12 and P13

The checker had stopped working: its sensors read a private field that label pages had removed, and the event loop only logged the exception. Such an exception now ends the worker.

### What is promised

The brief promises P1 to P5: durable rounds, committed and increasing versions, one count per vote, the 60% rule, and accuracy under attack. It also requires the radio budget (P6) and no skew from missed deadlines (P7).
The documents add P8 to P13, the durability of labels, reports and revocations, commits that resume, unique nonces, and a safe stop on a full disk. The tables further down have the older checks. These are new:

| Promise | Workload | Check | Planted in the deterministic simulation |
|---|---|---|---|
| Reports | Each tenth sensor's batches and receipts | At each start, an intact disk has what it acknowledged or synced. "Saved" follows a cloud node's sync. In the end all cloud nodes have each batch once, as sent | An unforwarded report is confirmed; no backlog is sent |
| P12 | Leaks start and end; a gateway confirms and drops reports; each node is read directly | A node lists a leak 10 s after an honest gateway that it reaches took it, and none that no sensor heard. It answers without a quorum | No alarm is derived |
| P13 | A duty cycle of 10%, and a flood of hellos | Metered at the socket: any hour, and any time from a start | A limiter that boots with credit |
| Broadcasts: P2, P6, P10 | Real sockets, losses and altered frames | Only committed releases. Listening counts as airtime. The windows or the next wake deliver | An unverified broadcast |
| Review rounds | 70% of the sensors lack labels | Only committed teachers. A round has the latest one, and so have its votes | New: a forged teacher; a repeated tally in a review |
| Stages | A third of the masks make the sensors' clips suspect | Only a sample gets a staged release. It needs any required approval. A verdict deploys the right mask | |
| Deltas | Enrollments; revocations that last | With each version, a gateway's roster is the log's. A restore undoes no revocation | |
| Closures: P11 | Acknowledge, assign, close as `unknown` | A current read has each alarm's status | |

Each of the 45 checks has a planted violation in `tests/benchmarks/`. Each new exemption has a test of its cause, and of a similar one that must not count.

### Five runs of 0.3.0 that all exited with 1

Their records were not kept, so the causes come from their descriptions and the code.

| Report | Cause | Change |
|---|---|---|
| Stalls of 8 to 10 s during a gateway's silent partition | **Product.** The standby was asked only after a quorum. If the turnout needed the silent primary's votes, the round waited for its session's timeout | An overdue quorum also asks the standbys |
| An alarm 7 s late | Not established. Alarms no longer pass through the log | None |
| A stall with low turnout | Check | Excused only after a fault, and if the sensors' own acknowledgments are below a third of the invitations |
| Stalls while gateways were paused | The check counted their open sessions | It subtracts paused peers |
| A wake without the release | The sensor was revoked | A wake during its revocation is not a delivery |
| Wakes without labels | A gateway without a leader delivers only the release | Excused only for such a reply, from a gateway without a recent version |

Two older checks changed for the new design. A rollback that ends or restarts a review may wait for sleeping sensors. An alarm's history may lack a leak whose batches reached the cloud after those of its end; the batches and the final state are still required.

### Runs on one machine

Each had 10% attackers, commands, alarms, kills, pauses, disk faults and partitions for about four minutes, at a period of 2 s. The first five repeat those of 0.3.0, with a poll interval of 16 or 30 s in the last four. The seeds do not fix the faults.

| Seed | Sensors, gateways | Also | Faults | Acknowledged votes | Reports |
|---|---|---|---|---|---|
| 77101 | 600, 10 | Changes of the topology | 75 | 10,967 | None |
| 77102 | 400, 10 | Full disks, compaction, new keys, restores | 79 | 10,090 | None |
| 77103 | 1,000, 34 | Wrong clocks | 157 | 9,088 | None |
| 77104 | 600, 10 | A lying gateway | 79 | 10,821 | None |
| 77105 | 600, 15 | 128-byte datagrams | 127 | 9,939 | None |
| 3034 | 600, 10 | 17 review rounds, enrollments, 32 receptions by broadcast, a flood; the busiest gateway sent for 4.4% of the time | 53 | 7,894 | The wait after a rollback in a review |

These are not the first attempts. With a load of 150 on 32 cores, the runs of 77101, 77102 and 77104 had stalls of up to 14 s, and alarms and labels up to a minute late, so later ones ran at a higher priority. Those attempts showed a second product fault:
a restarted cloud node waited for an instant in which no bucket differed from its peers', and listed no alarms while reports kept arriving. It now waits only for what they had announced.
The next attempts ended with all alarms deferred, because the workload had no recent night from which to derive a rule. My first limit for a listing, 5 s, overlooked that uploads may pause for that long. The runs below were checked with 15 s. The limit is now the required 10 s, which the records of 3041 to 3044 also keep.
The first two runs with stages, on busy cores, had late alarms again, and one stall of 9 s. A silent gateway may hold a pass without any vote for a session's timeout of 10 s, which exceeds the limit of four such periods.
[Separate machines](multi-machine.md#release-04-results) showed why the alarms were late.

### The last record

Four runs of `c43fedf6`, each the first attempt, kept all 45 checks. Each had 600 sensors, 10 gateways and staged releases, at a higher priority than the machine's other load.

| Seed | Also | Faults | Rounds | Acknowledged votes | Due leak listings |
|---|---|---|---|---|---|
| 3041 | A lying gateway; wrong clocks on nodes and sensors; 5 stopped stages | 73 | 92 | 12,993 | 7,678 |
| 3042 | 13 review rounds, enrollments, 18 receptions by broadcast, and a flood; the busiest gateway sent for 6.6% of the time | 53 | 71 | 7,884 | 6,678 |
| 3043 | Full disks, compaction, maintenance and changes of the topology | 87 | 83 | 11,685 | 7,430 |
| 3044 | No partitions; all cloud disks lost, and the restore discarded a release | 23 | 41 | 6,118 | 4,104 |

They omit power loss, a backhaul's delay, sensors' disk faults, a second stage, the real radio budget, and districts large enough for the backlog that separate machines showed.

No run covered stamped clips and real nights, and so most of P12's "whatever the clocks say"; a whole hour of P13; closures with labels, reopening and the forwarder; the C sensor; unattended retraining; P5's accuracy and P7's skew; and broadcasts on separate machines.

A second reader found two gaps in the checker. It excuses a deferred alarm for as long as the product says that it defers, and three of the four last runs deferred none, so an endless deferral is not covered.
Its exemption for late batches is broader than that known issue; the four records also pass without it, and with a listing limit of 10 s.

## Partitions, wrong clocks and a changing topology

The checker's model now follows added gateways, reassigned districts and moved sensors, whose agents restart with their new bundles. A node's process withholds the bytes of a cut link,
steps its wall clock by hours, or limits its database's size. Each run had 10% attackers, commands, labels and alarms, and took 2 to 5 minutes on a machine with more load than cores.
All but the last three had partitions, wrong clocks and changes of the topology, and all but the first had kills, pauses and old, empty and damaged disks.

| Seed | Sensors, gateways | Also | Acknowledged votes | Reports |
|---|---|---|---|---|
| 912 | 600, 10 | | 6,071 | None |
| 921, 922 | 600, 10 | A lying gateway | 9,691; 10,227 | None |
| 923 | 600, 10 | The same | 8,865 | Stalls, and votes in the last, open round |
| 923 | 600, 10 | The same, with the sensors' disk in memory | 10,817 | None |
| 924, 925 | 600, 10 | Every sensor invited; replaced keys, `retrain`, restores, new plans | 9,612; 6,084 | None |
| 926 | 600, 10 | Full disks, compaction, sensors' clocks 26 h ahead | 11,032 | Labels waited for one wake |
| 926 | 600, 10 | The same | 11,485 | [Shifted labels](bugs/median-of-three-different-clocks.md); [a stall](bugs/cut-off-candidate-stalls-log.md) |
| 926 | 600, 10 | The same, after the labels' fix. A refused `sensors bundle` ended the changes of the topology early | 10,281 | None |
| 927 | 1,200, 34 | Full disks, sensors' clocks 13 h behind | 8,133 | None |
| 931 | 2,000, 10 | All cloud disks lost | 7,085 | None |
| 933 | 2,000, 10 | The same; the restore discarded a release, and the time of 20 acknowledged alarms | 5,470 | None |
| 932 | 50,000, 400 | The same; it discarded the time of 14 acknowledged alarms, but no release | 15,952 | None |

In the first run of 923, the one process of all sensors started 20 s late. Near the end it sent a fifth of its usual datagrams and handled its stop signal seconds late, probably
while it waited for its disk. The time before the first datagram is now no stall. In the first run of 926, a restarted gateway reached only one right and one wrong cloud clock,
so its labels waited as documented. The checker now excuses a wake within a second of such a conflict.

Not covered: power loss, 200,000 sensors, a backup that is timed to hold a pending rollback, clock errors below an hour, clocks that step on sensors or that TLS reads, forged labels or acknowledgments,
and P7's skew. A cut link still completes a TLS handshake.

## On one machine, without the exemptions

After [the exemptions were removed](bugs/checker-exemptions.md), clusters of 600 sensors and 10 gateways ran for 3 to 5 minutes each, with periods of 2 or 3 s.
All had random kills, pauses, old, empty and damaged disks, 10% attackers, a lying gateway, commands, label imports and alarms.

| Seed | Also | Acknowledged votes | Reports |
|---|---|---|---|
| 901 | All cloud disks lost | 5,555 | None |
| 902 | Every sensor invited | 16,479 | None |
| 903 | Replaced keys, `retrain`, restores on the running cluster, faster plans | 5,337 | [Missing labels](bugs/labels-missing-for-a-wake.md); a repeated delivery; 11 s without a round |
| 904 | Compaction after 24 entries | 8,302 | 143 counted votes were `unknown` |
| 905 | Old and empty sensor disks | 13,777 | [Missing labels](bugs/labels-missing-for-a-wake.md) |
| After the fixes: | | | |
| 906 | As 903, and compaction after 64 entries | 8,728 | None |
| 901 | All cloud disks lost, and a second liar at the largest district | 8,843 | None |
| 907 | As 905 | 20,913 | None |
| 908 | As 903, with 2,000 sensors and 34 gateways, so that requests are relayed | 5,905 | None |
| 909 | All cloud disks lost | 8,803 | None |

The other three reports were of cases that the checker had never met, and it now allows exactly those. A sensor fetches its labels again after a gateway's replacement, and
a compacted round's votes are `unknown`; both are documented. A round that waits for sleeping sensors waits again if a command ends it, because sensors that
have voted in it sleep again. With a command every few seconds, that run had no round for over two longest sleeps.

A load test of 200 sensors on a 20 kbit/s backhaul, with five faults, passed `verify`.

## Release 0.2: P1 to P11

The checks of 0.1, [below](#release-01), found no violation, yet that release forked its log after a refused override, let attackers
decide rounds after an outage, served stale reads and damaged models, and left sensors with a withdrawn model. Its workload had
no override, restore, credential, damaged row or release. It read only through a client that prefers the leader, its outages were
shorter than a sensor's backoff, and it never measured accuracy. A checker finds nothing in what the workload omits.

`log_model.py` now replays the commands, as the operator sent them, in the log's order. The new checks compare the record with that model:

| Promise | Workload | Check |
|---|---|---|
| P1, P8: recovery | An override and a restore are attempted every 6 s, whatever the cluster's state | A refused one is never in the log. A restore discards entries only after every copy of the last one is lost |
| P4: cohorts | `configure` shrinks the cohort and lengthens the period | A third of the invited answered. Invitations and votes fit the configured size. No revoked gateway reports |
| P5 | The simulator's attacks; gateways that invert tallies and forge models | No round has a majority of attackers, and no honest gateway fails the audit. Accuracy is compared with an attack-free cluster under the same faults |
| P8 | Commands are repeated after their answer, or abandoned in flight | Each is in at most one entry, the one that every answer names |
| P9 | A bit flips in a random row of a killed node | Every downloaded model and backup equals the log. No row is damaged at the end |
| P10 | Rollbacks, approvals, a release every 3 to 8 rounds | Each answered wake delivers any release older than 10 s and two periods. No sleep exceeds 48 periods. Every sensor ends with the last release |
| P11 | Each cloud node is read directly, also while it is cut off, with valid, revoked and unlisted credentials | The answer is the model's state at or after every command that was answered before the read began |
| Labels, alarms | Overlapping imports; alarms that start and end | A sensor holds only imported labels, and ends with the last. An acknowledged alarm is stored once, and the final states agree |

`tests/benchmarks/test_multi_machine_checks.py` plants at least one violation for each of the 32 checks.

### Runs

Nine clusters shared 19 machines, with a period of 5 s: one of full size, one that invites every sensor, one that 0.1 ran until
the first power loss, and six of 2,000 sensors that each train one schedule under a different attack. In seven minutes they had
eight power losses, from one machine to all servers, including two cloud nodes for 13 periods and half of the gateways for 35 s.
They also had two partitions, one of them one-way; a paused cloud machine; packet loss, duplication and reordering; and clock steps of
+26 h and −13 h on three machines. The first three clusters also got the commands, random process and disk faults, and lost all cloud disks once.

| Commit | Seed | Acknowledged votes in the first three clusters | Accuracy without attack; worst attack | Product faults |
|---|---|---|---|---|
| 5b83ace | 911 | 831,944 | 92.5; 92.5 | Finding 1 |
| ae5100b | 921 | 828,963 | 93.5; 92.8 | Finding 1 again; a 21 s stall, which was [fixed later](#fixed-later) |
| f521a15 | 921 | 776,933 | 93.3; 92.9 | None; the same stall took 18 s |
| 63ba267 | 931 | 870,371 | 93.4; 92.2 | Two checks broken after the loss of all cloud disks, [explained later](#two-violations-in-the-fourth-run); the stall took 12 s |

The attacks were `adaptive`, `label_flip`, `hide_leaks`, `bit_flip` and `alie`, by 10% of the sensors. Their schedules ended after the
long cloud outage and before the later faults. In the third run, the first three clusters had 270 commands, 3 overrides and 3 restores
among them, 13,946 checked reads, 45 releases, 4,880 label deliveries, 8,745 alarm events, and 460 process and disk faults, 101 of them flipped bits.

Not covered on separate machines: replaced keys and added gateways, moved sensors, `retrain`, a restore on a running cluster, a
shorter period or larger cohort, compaction, damaged or old sensor disks, sensors' clock steps, gateways that forge labels or
acknowledgments, full disks, a slow backhaul, a channel of real capacity, backdoors, and the skew of P7. Sensors with a lying gateway
are exempt from the delivery deadlines, since those allow two days. The votes come from 240 trained templates, and the alarms from given scores.

### Findings

Each is fixed. All but the first came from runs on one machine and from reading the code.

1. **One wrong clock shifted labels for good.** A gateway takes the median of the cloud nodes' clocks, but just after a start it
   knew only the leader's. That was 26 h ahead, and one sensor of 20,000 fetched its labels in that second. The first fix waited for a second
   cloud node's time. In the next run a gateway's own clock, equally wrong, broke the tie. Labels now wait while two known clocks disagree.
2. **An open alarm stayed missing after a restore.** The restore released the same mask again, so the sensor's status was unchanged,
   and it did not repeat it in 25 wakes. A status is now sent again for each release.
3. **Revoking gateways stopped training.** Sensors without an enrolled gateway still counted as invited, so the turnout could not be reached.
4. **Every sensor held the secret order of invitations,** in `enrollment.bin`.
5. **`download` timed out** after 20 s while the release was being computed.
6. **A cohort of 1 to 3 sensors stalled** for over 45 periods in rounds that invited nobody. The deterministic schedules had been
   narrowed to avoid it, and now have such cohorts again.
7. **An honest gateway failed the audit** in 2 of about 200 scenario runs, both times for the largest district. My first guess,
   the tail of the sampling error, was wrong. The refit after an early first pass can change a whole group's trust, and the gateway's
   tally has the earlier trust. In 808 audits the error reached 2.23 times its limit (3 fails); under the gateway's own trust that case
   had 0.28, and none over 1.12. A report now fails only under both. The clipping is unchanged.

### Fixed later

After a restore, the full-size cluster waited 21 s for a round, against the check's limit of 4 periods (20 s), and 18 s in the next
run. The backup's invitations repeated, and their sensors had voted and slept. A restore now
[continues the fleet's invitations](recovery-ballot.md#invitations-after-a-restore).

A comparison of each fault test with its form in 0.1 found four that had lost coverage, now restored: 60 schedule seeds in place of
25, no skipping of entries after a restore, a malformed backup sent to an empty cluster, and the status while gateways refuse a
version. One reduction stands: CI runs 125 schedules per core in place of 4,000, to fit its time limit. A gateway that forges sleep
times could also delay a sensor by two days in place of 8 rounds. That is fixed by a [signed sleep limit](sleep-limit.md).

### Two violations in the fourth run

An independent test later reproduced both symptoms, and [their cause there is fixed](bugs/restore-serves-withdrawn-release.md). They were not seen on one machine, with up to 50,000 sensors.

Eight of its nine clusters kept every check. The full-size one broke two, both after all three cloud disks were wiped and a backup restored:

- **P10.** 66 wakes ended with the previous release; those that were printed are from one district, 2 to 6 s after the restore. The missing release had been committed
  about 12 s before the loss, and the restore discarded it. The next release followed the restore after 27 s.
- **Alarms.** Three open alarms from discarded entries were still missing at the end, among 5,331 acknowledged events. One was acknowledged 28 s *after* the restore, probably from a gateway's
  outdated marks. The other two may only have lacked their second wake, as in the second run.

The scenarios on one machine found that enrolling sensors in a new district failed since versions had a sleep limit; that is fixed. Run 22 at a time on overloaded cores, they also
gave timeouts and port clashes, and one report of unequal replicas while the last entry reached the three nodes within 13 ms. With their own network namespaces and a fair
share of the cores, those runs passed.

### Mistakes in the checker

The other reports were taken for errors of the check. The exemptions that followed were too wide, and [have been replaced](bugs/checker-exemptions.md).

- It held rounds that a restore had discarded against later outcomes (634 votes), and counted the labels that a restore resets as delivered twice.
- It took the leader's event for the end of a round, but after an early first pass the gateways answer at the deadline by themselves. It
  reported one vote that was saved about 40 ms before the deadline, within the tolerance for the machines' clocks.
- My first correction of that applied only if the leader was under 0.5 s late. In the second run a new leader was 1 s late, and the
  check reported 170 votes that were recorded after the deadline. It now uses the deadline.
- The second run ended before 56 sensors' next wake after the last release, and before the second wake of 8 sensors whose alarms a
  restore had discarded. The third run waited 100 s longer, with the same checks.
- It reported two failed audits of an honest gateway that 0.1 had committed before the upgrade.

## Release 0.1

### What is promised, and what the record can show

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
| Accuracy under attack, no skew, no audio | P5, P7, P6 | Not checkable from one record; see docs/reference/promises.md |

The reference is the log that the cloud nodes' disks hold at the end, not their own commit events. It is stricter than `verify` in
one more way: an outcome must be in the log, and telling the sensor is not enough.

### Can it fail?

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

### Runs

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

The last five runs add a throttled link between partner gateways, for the queue of vote copies, and from dc5c972 on, old and empty
sensor disks. The seed sets the districts, the data and the settings; the process faults are drawn without one. The stalled run's
record was not checked for safety.

The four runs from 80245f0 added faults for what had changed: a
follower is killed or paused right after it relays a batch or receives a staged part, and a tenth of the sensors use bursts (neither
bursts nor attackers in the latency run).

Not covered on real machines: lying gateways, sensors that send two different votes, key rotation, backups, overrides, cohorts, a 20 kbit/s backhaul,
the end of a sensor's two silent hours, the end of a training schedule, and the gateways' nonces. The records have no closing
record, so `verify` cannot notice a missing file. The
sensors on the real budget used at most 14 s of their 30 s, because the ledger charges each datagram twice and pacing delays them.

### Findings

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
   A lying gateway's message can name 512 different rounds, so the leader now looks up 32 per step. In an independent test of 0.2.0, six sensors
   each declared lost votes in 1,100 rounds of 370 kB entries: there was no election, and the slowest command took 0.47 s.

### Mistakes in the check itself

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
