# One recovery ballot for override and restore

**Problem.** An independent check of release 0.1 broke P1 and P2 with the two recovery commands.

| Fault | Cause |
|---|---|
| A refused `override-quorum` forked the log | The client told each node in turn to omit the gateways. The first agreed, the second refused, and the first kept its smaller quorum for every later entry |
| A restore completed after its command had timed out | The import committed the backup locally and left a permission to skip entries, which any later leader used, without the newer cloud keys |
| A restore reused version numbers | It asked only the gateways that the backup listed, and the fleet had grown |

All three have one shape: the command changed the state of a node, and an ordinary ballot later acted on it.

**Options.**

| Option | Result |
|---|---|
| Undo the state after a refusal, or give it a timer | An interrupted client undoes nothing, and until the timer fires every entry has the weak quorum. Rejected by reasoning |
| The override of release 0.1 | In a prototype's schedules, 11 of 1,000 forked |
| One ballot that carries the weak quorum and commits one entry, with any two cloud nodes | 12 of 1,000 there, and 17 of 1,000 in ours |
| The same, with all three cloud nodes unless half of the old witnesses answer | 0 of 1,000 in both. Chosen |
| A restore that waits only for the backup's gateways | Reused a version in 32% of an abstract model's histories. Ours also hears every running gateway, and still reused an index in 9 of 1,000 |
| A restore that follows the witness sets in the headers | 0 in both. Chosen |

Our counts are from `python -m tests.consensus.test_random_recoveries 1000`. The price is that an override of more than half of the
gateways needs the third cloud node, and that a header grows by 115 bytes at 400 gateways.

## What the design had wrong or unproven

- **One witness set is not enough in a restore's header.** The abstract model gave it the first set of the highest header, and passed
  100,000 random histories. spin finds a reused index in 28,000 states: a later restore can meet a header that names only the other
  set. A restore now commits at a quorum of every set that it heard, and its header lists them all.
- **The incarnation had only been argued.** It is needed for availability: two interrupted restores leave a header two above the
  last entry, a third does not hear of it, and the next leader waits for that entry forever. spin and `test_restore.py` both show it.
- **An ordinary ballot must not adopt a restore entry.** Its proposer stands on an empty disk, with the genesis's witnesses. It
  waits and asks for the restore to be repeated. The command is therefore acknowledged only when a second node knows of the commit.
- **Both disasters at once** had worked only through the two faults: a timed-out restore, then an override. The node now keeps the
  unused backup in memory for an hour, and an override that finds the log missing commits both in one entry.
- **The witnesses learned new cloud keys only with the next entry.** The leader now repeats the header after a change of keys, so a
  restore can take them from the gateways when the operator's record is missing.

The three-node rule is tight: spin forks the log with an override and two empty cloud disks.

## Invitations after a restore

With 200,000 sensors and a period of 5 s, the first round after a restore took 18 and 21 s. The backup held the cohort's position too, so
the round invited sensors that had used those invitations in the lost rounds, and slept until their next ones. A delay extends the
invitations by one round each time it doubles, so the stall grows quickly with the backup's age, up to the longest sleep.

| Option | Verdict |
|---|---|
| Advance the position by the time since the backup | Not built: a lost pause, delay or `configure` makes it wrong |
| Wait for the longest sleep, as a new schedule does | Not built: always about 48 periods |
| Start a new order of invitations | Not built: its sensors sleep too |
| **Ask the gateways** | Each stores its districts' cohorts with the version, and sends the position when it connects |

A majority of the connected gateways decides the order's key and the round. One gateway sets only its own districts' cursors and used
votes, so a liar cannot move the others. The fleet's open round counts as closed, because its voters already sleep.

`tests/cloud/test_restored_cohort.py` has 400 sensors, a cohort of 40, no missed wakes, and a backup that is 8 rounds old. Periods from the restore
to the next committed round, in simulated time, on one seed:

| | Backup's position | Fleet's position |
|---|---|---|
| Cloud disks lost | 15.2 | 1.2 |
| A `configure` is lost too | 14.1 | 1.1 |
| Every gateway restarts too | 15.2 | 1.2 |

Two waits remain. If the fleet had finished the schedule, its sensors wake only to poll. And a command that ends an open round, such as
a rollback, discards votes whose sensors then sleep, which can delay the next round; I did not measure that.

## Why the earlier checks missed these

- The spin model left out both commands, and said so. They looked like an operator's decision to give up a guarantee, so nobody
  stated which guarantee remained.
- The random schedules never issued them. Each had one directed scenario, in which it succeeded; the faults were in refusal and timeout.
- That scenario called the log on every node directly. The faulty sequence was in the command line, and the refusal in the HTTP
  handler. Both are now in the state machine, where the simulation reaches them.
- The simulated operator retried until it had an answer, so no command was ever abandoned.
