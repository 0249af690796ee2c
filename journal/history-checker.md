# Checking a run from its recorded history

**Problem.** The promises must be checked from what each process saw, including processes that were killed, at 2.4 million votes
and 10 million datagrams a run, and from files that several machines wrote.

**Format.** One append-only file per process start, so no process depends on a collector that a partition could cut off. Rare events
are checksummed MessagePack frames, written unbuffered. Sensor events are NumPy rows in one frame per step, and a gateway's stored
votes are 12-byte rows. Payloads are recorded once, by the sender; gateways record a CRC. Three rounds of 200,000 sensors are 179 MB
and took 4 s to check; three rounds of 1,000,000 took 16 s.

**"At most once" by recomputation.** A bitmap cannot list a sensor twice, so checking it proves nothing about the tally. The
checker runs both passes on the payloads that the sensors sent, and requires the committed version bit for bit. That is serial in
the learning state. The cloud nodes therefore record that state, at first at every third entry and [now after each round](bugs/verify-other-rounding.md), the segments run in parallel, and each must end in
the next checkpoint, which also checks the score histories. Lying gateways record what they forged.

**False alarms that shaped it.**

- Killing a gateway in mid-batch gave "saved with one copy". The votes were synced and their copies had left, but the events were
  still queued behind them. A node now releases a sync's events before its messages.
- A kill between a sync and its events loses the events but not the data, and the restarted node then counts as a copy. So each
  start records what the disk holds.

**A miss.** With `synchronous=NORMAL` under real power loss, 453 saved votes vanished and the checker passed, because each was duly
reported as lost. It now compares what a node had synced with what it restarts with, unless a fault replaced the disk.

**What counts as reported.** If both gateways of a district stay dead, nobody is left to name its votes, and the entry's lack of a
report for the district is all that the operator gets. Accepting that for every unreported district would hide a broken outcome path,
so it is accepted only for a sensor that never reached a gateway again.

**Two checks that became weaker.** Both passed every test, and were found by comparing the checker with its earlier commits.

| Check | Attempt | What it missed | Now |
|---|---|---|---|
| Pending votes, once gateways withheld "lost" until the log has it | Any unanswered vote of an unfinished run | A vote dropped long before the stall | |
| | The same, for at most 16 versions | A gateway that never notices a loss, or a log that commits rounds without it | A gateway must have recorded the loss, and the log must have got no further than the round that was then open |
| Learning checkpoint, once the leader's write delayed the publication | One fixed follower writes it, after a delay | The comparison was skipped, without a message, if that follower was down or the run ended first | All three nodes write it after a delay, the copies must be equal, and the final round has one too |

The open round is allowed because its entry may precede the gateway's report. The rule can give a false alarm if that gateway fails
before it reports, the sensor stays offline for two rounds, and the run then stalls; no test run has. At the commit, a node only
keeps references to three parts. Followers write them after 1 ms per gateway, and the leader when the next round is prepared or 1 s
later. The cost is three copies in the history in place of one. A missing checkpoint is a violation in a finished run, and is
listed otherwise.

**Not covered.** The history has the operator's commands as the log committed them, not the replies that the operator received.
Nonces are those that the sensor reports; only a gateway's second reply is detected on the wire.

## The independent checker with 0.3.0

The independent checker last ran on one machine. With 600 to 1,200 sensors it had attackers, lying gateways, process and disk faults, partitions, wrong clocks,
and changes of keys, gateways and districts. That showed two faults, both fixed since: [shifted labels](bugs/median-of-three-different-clocks.md), and a
[stall of 13 s](bugs/cut-off-candidate-stalls-log.md). After the loss of all cloud disks it found no violation, with 50,000 sensors and 400 gateways, and with 2,000
sensors whose latest release the restore discarded.

Its last run with 200,000 sensors and power loss was of 0.2.0, and lacked a release and three alarms after such a restore.
A [fault with both symptoms](bugs/restore-serves-withdrawn-release.md) is fixed; that run was not repeated. [The journal](promise-check.md) lists what the runs cover and omit.
