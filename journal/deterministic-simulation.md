# Deterministic simulation of the whole system

**Problem.** A fault test on real processes takes seconds, cannot aim at the instant between a write and its sync, and does
not repeat. The promises span three roles, so simulating the log alone would miss most of the risk.

**Choice.** Run every production state machine, with real signatures, OSCORE, message codecs and aggregation, and replace only the
store, the transport and the clocks.

**Cost.** The target was 50 ms a schedule. It takes 130 to 230 ms of CPU, depending on the machine's load, for 16 simulated seconds and 4 rounds. The profile is flat: about a
fifth each for the learning arithmetic and the sensor link, and the rest is heartbeats and dispatch. Signature checks are
already cached. Stubbing the arithmetic and the radio would save two fifths at most, and would stop testing them, and 2,000 schedules fit into CI as they are.

**A second checker.** The history checker reads files after a run and trusts each node's events. Here the disks are visible,
so "synced before acknowledged" can be checked directly, and stopping at the first violation ends the trace at its cause. The two
share the recomputation of a round.

## What it found

| Finding | Frequency | Fix |
|---|---|---|
| A leader's or gateway's wall clock steps back by a day; sensors are told to sleep that long | 4 of the first 200 schedules | Bound each deadline by the round period |
| A cut-off gateway whose clock stepped back never counts as stale, so its sensors never fail over | 1 of 3,000 | Time the deadline as a duration |
| A gateway tells a sensor that its vote is late or lost, and is wiped or revoked before the log has that | 2 of about 5,000 | Answer pending until the log has it; the sensor keeps declaring the round ([lying-gateways.md](lying-gateways.md)) |

It found no other violation, and no defect in the log.

## What the mutants showed about the schedules

Passing schedules said little until each guard was removed in turn. The first generator, with independent faults, missed three
mutants in 400 seeds, and found a fourth only through a side effect.

| Mutant | Missed because | Change | First failing seed now |
|---|---|---|---|
| Witness quorum of one | A stale leader never met an old follower | A composite fault: pause the leader, and wake it among old disks | 32 |
| No durable airtime ledger | Single reboots use too little airtime | A reboot loop | 65 |
| No boot ID in the ballot | A ballot was never repeated | The composite faults and the reset below, not measured apart | 124 |
| No leadership check | As the first | The same | 245 |

The fake network also hid a case. A session to a rebooted machine stayed silent until its timeout, where TCP answers with a
reset. So a waking leader resigned before it could reach its rolled-back follower, and the directed test of that case passed even
with the witnesses' promise removed. With the reset, that mutant forks the log.

One check was wrong at first: it required an acknowledged vote's row to be on disk, but a vote that arrives with the next version is
stored, recorded as late and deleted in one transaction. The checker now observes every write of a synced transaction.

## A second 100,000

The first 100,000 schedules, from seed 100000 at 37248a9, injected 928,139 faults and found no violation.

Seeds 300000 to 399999 at 97500d3 had no safety violation, and one schedule that did not converge in 90 s (384409). The clock
stepped back between a rollback's deadline and its entry's time. The next rollback took that long gap for the first round of a new
schedule, and waited 49 periods. A gap longer than such a round is now ignored, and the seed is a test.

## An exemption that hid a defect

The convergence check exempted the lost votes of a cloned sensor. Without the exemption 2,000 schedules still passed, but a directed
scenario failed: both holders of a vote lose their disks, the clone is counted in a later round, and the gateway answers the original
sensor "unknown" without reporting the vote. A gateway knows only each sensor's latest counted round. It now reports such a vote as
lost, the leader's receipt marks it as counted if the round's bitmap has it, and the exemption is gone.

Two other checks had become weaker. Once votes were written in batches, a vote replaced before the sync never reached the disk, so the
checker now also compares at `add_vote`. And when even seeds began to relay, the directed scenarios of seed 0 no longer covered direct
requests; they now run in both modes.

## What 25,000 clean schedules of release 0.1 missed

An independent check then found a dozen faults. Each lay outside the generator or the checks, not deep in the state space.

| Missed | Because | Now |
|---|---|---|
| Forks and reused versions in recoveries | See [recovery-ballot.md](recovery-ballot.md) | A third of the schedules have a disaster |
| Stale reads; bad backups | Nothing read | 12 reads per schedule, each with a verified backup |
| Damaged rows | Disks lost data, but never changed it | Any row of any role |
| A timed-out command with a late effect | The operator never gave up | A quarter of the commands are abandoned, and some repeated |
| Attackers decide a thin round | The check restated the code's rule, 60% of the gateways | The turnout is checked against the invitations |
| Sensors keep a withdrawn model | Convergence asked for the latest version, not the latest release | It asks for both |
| Stalls in partial partitions | Every fault was healed before progress was required | Directed tests require progress during each partition |

## What the extension found

| Finding | Frequency | Fix |
|---|---|---|
| The leader raised an exception when a recent round's entry was damaged | 6 of 150 | Lookups that only save traffic skip it, and outcomes wait for the repair |
| A rollback to a released version failed on a renamed field, and the client retried forever | 3 of 400 | Fixed; an unexpected error in a command is now a failure |
| The leader caught the checker's own violation when it followed a relayed reply | Two mutants, only when relayed | A violation is not an `Exception`, and a logged exception is a violation |
| The mutant that repeats a tally survived 300 seeds | | The new rule's audit corrects it from the revealed votes. A failed audit is now a violation, and a second mutant alters both passes |
| A sensor kept labels that a restore had discarded, because its gateway forgot a pending request when the leader changed | 1 of 1,500 | The request is repeated |
| A row that failed its hash at start was never deleted by compaction | 2 of 1,500 | It is deleted at start |
| With 1 to 3 of 8 sensors invited, rounds have nobody to invite for many periods | About 25 of 300 | None: a delayed round's cohort grows only with the logarithm of the delay. The schedules invite two thirds |

One defect passed all schedules and was found by the independent check's clients: a gateway that lacked a sensor's version sent a
delta with the wrong base. The production sensor recovers by asking again from version 0, so it converged. Tolerant production code hides faults
from a convergence check, so an invalid update in a schedule without forgeries is now a violation.

Rare mutants now have directed scenarios, since a search over seeds took minutes and changed with every commit.

## The 25,000 schedules of release 0.1

`python -m maskvote.simulation.deterministic --seed 1000000 --count 25000`, at commit f107847, on seeds that were not used in
development. It took 26 minutes on 12 to 26 loaded cores of an AMD EPYC VM.

| Measure | Total |
|---|---|
| Schedules with a violation, an exception or no convergence | **0 of 25,000** |
| Faults injected | 231,933 |
| Disks rolled back or wiped: cloud, gateway, sensor | 38,704; 15,281; 5,085 |
| Ballots; committed entries; operator commands | 112,228; 190,183; 56,997 |
| Rounds committed; of those, recomputed | 105,395; 94,324 |
| Votes acknowledged; logged as late or lost; exempt under the first limit | 664,471; 48,852; 28 |

## Two faults that only long sweeps found

| Seeds | Fault | Fix |
|---|---|---|
| 500917 (1 of 8,000) | A standby that had missed a version answered a fetch with the status of its own round, and the sensor took its next vote for saved | The gateway compares versions. That alone did not help, because after a forged update the sensor had asked for version 0; it now sends its vote again then |
| 1009360, 1016229 (2 of about 17,000) | The lost gateways returned after an override was proposed. Its next ballot refused it, and an ordinary leader then committed the entry | A recovery whose entry is undecided reports an unknown outcome, never a refusal |

Each has a directed test. Seeds 1,000,000 to 1,024,999 then passed at 7935b10.

## An accepted entry with a damaged part

Seed 2010503 stopped for good without losing a commit. Two cloud nodes had accepted an entry that the witnesses named. One then got an old disk, and the other
restarted with a damaged part that the entry shared with its parent. It dropped the entry, although the third node soon supplied that part. It now sets the entry
aside, and holds it again once its parent is repaired.
