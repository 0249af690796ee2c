# The independent checker excused real losses

**Found by** a comparison of each check with its earlier commits, and an independent record of clients under faults.

**Symptom.** A pause and a change of leader dropped 10 of 30 saved votes, and the checker would have passed that run.

**Cause.** Each exemption had answered one report that was, or looked like, an error of the checker, and covered more than that report.

**Fix.**

| Exemption | What it hid | Now |
|---|---|---|
| A vote had to count only if it was saved before the round's first deadline | Votes saved in a pause or in a delayed round | The deadline of the attempt that committed. If a pause passed it, the first collection after `resume` |
| Any outcome of a round that a restore discarded | A counted vote that is later called lost, or never answered | Such a vote may only become `unknown`, and its sensor must be told |
| A repeated label delivery after a restore | Any number of sensors fetching their labels again | Only in place of a delivery that the restore discarded |
| Alarms acknowledged up to 10 s after a restore | Receipts from a gateway's outdated marks | Up to the restore's commit |
| A longer wait at the end of the run | Labels and alarms had no other deadline | Each answered wake delivers the labels, and an alarm is logged after two wakes |
| Sensors with a lying gateway | A withheld release or label | They get 8 more periods |
| The open round | Votes without an outcome | The run must end that round |

The earlier false reports, of 1 and 170 votes, came from gateways that answer at the deadline after an early first pass. The deadline therefore
still closes an attempt, even if the leader's event is later.

An independent review then found that all three checkers took a standby-only gateway toward the 60% on the entry's word. Such a gateway must now have
reported in that round (`tests/simulation/deterministic/test_spare_gateways.py`).

**Cost.** None for the product. A run with a lying gateway and a cohort is held to 8 periods, which is stricter than the documented day.

**Test.** `tests/benchmarks/test_multi_machine_checks.py` plants a violation for each row.

## The exemptions of 0.4

A second reader of the last record found that new ones had crept in.

| Exemption | What it hid | Now |
|---|---|---|
| Any alarm event, for as long as the leader claimed a provisional rule | An endless deferral | Each running node must end it two longest sleeps and 10 s after the log's first release without a rule. It never excuses a first alarm |
| Two alarm events for each late batch | Lost and merged events | Removed. The known issue of late nights now fails the check when it occurs |
| A wait after any command that started or ended a review | A stall after such a command | Only a rollback that restarts the review with a new teacher. Without any exemption a run failed for that deliberate wait, which cohorts.md now lists |
| A round with low turnout | | Kept: P4 states it, and the sensors' own acknowledgments must confirm it |
| A wake without labels at a gateway without a leader | | Kept: architecture.md states it |

Four allowances are new. A rollback that adds rounds within a longest sleep of a schedule's end may wait, as cohorts.md says; the old exemption had hidden that the checker lacked this.
A release that is only staged ends no alarm, as field.md says, so it defers that sensor's ends. A power loss counts as a fault of that machine's nodes.
A rollback to a version that a restore has discarded must deploy its release, but cannot publish that version again.

`tests/benchmarks/test_multi_machine_delivery.py` and `test_multi_machine_restores.py` plant a violation beside each allowance.

## The allowances of 0.5

An independent review of those changes found that the checker passed a rollback with any mask.

| Allowance | What it hid | Now |
|---|---|---|
| A rollback to a discarded version was not compared | Any mask, and the [fault of adopted releases](adopted-release-breaks-versions.md) itself | The release must have been adopted. The new version has its voted levels, and the others of version 0. The old record now fails this check |
| A staged release or a provisional rule deferred every event but the first | A new leak that stayed unlisted after the earlier alarm had ended | They defer a start only until the preceding end is in the cloud |
| A stage could have 60% of the fleet | A first stage of any size up to that | Each stage has the limit of the table in operations.md, and at most half of the fleet |
| Any change of labels, fleet or plan could start a wait | A stall after the enrollment of two sensors | The recent changes must reach 1% of the sensors or of the cohort's size |
| The schedule's end followed from the enrollment's round count | A wait long before an extended schedule's end | It follows `configure --rounds` |
| Any node could exit with status 0 or 4 | A node that stops with an intact disk | Only status 4, after its own disk was damaged or full |

**Tried and undone.** A command that ends a waiting round was held to the remainder of the wait. The first run then failed: a `retrain`, a rollback and a restore made 56 s of a 22 s wait.
That is deliberate, since the sensors that had woken were given their sleeps for the ended round. cohorts.md now states it, and the checker allows it.

**Still broader than the documents.** They allow a wait if sleeping sensors would miss over 20% of the invitations. The checker cannot compute that share, because the order is secret, and the load's missed wakes would exceed it in any measurement.
Its 1% is half of the smallest change that is [known](../cohorts.md#when-a-change-makes-the-round-wait) to cause a wait.

**Two limits were wrong, and are looser.** A round could have at most 1.5 votes for each sensor of the cohort, which assumes that the load misses 40% of its wakes. With seed 21, a round that waited for sleeping sensors had 234 votes of 235 invited sensors, for a cohort of 149,
because the previous round had left many invitations open. The votes of such a round now have the limit of its invitations, 2.5 times the cohort.
With seed 43, a rollback from the review to the last labelled round waited for a longest sleep. cohorts.md allows that for a rollback that restarts the review, but the checker had recognized one only if its own entry had the new teacher.

**A wrong deadline.** With seed 62, eight votes seemed saved in time but late. The leader's clock was an hour ahead, which the checker had read from the entry's time, but that is now the time on which two clocks agree.
The votes had followed the true deadline. The checker now corrects a deadline by the injected offsets. With a clock that was behind, it had required no vote of such a round to count.

**An error of the probe.** One receipt had called three batches saved 1.5 s before their recorded sync, during a replay. In a backlog a cloud node syncs a report to its table of deferred reports, confirms it, and merges it later, and the probe saw only the merge.
The old record has no trace of that table, so it cannot prove that this was the cause; a test shows that the probe missed such reports. It now records them, and so also requires that they survive a restart.

`tests/benchmarks/test_multi_machine_*.py` plant a violation for each row, which the earlier checker passes.
