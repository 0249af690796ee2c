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

Two exemptions are still broader than the documents. A command that ends a waiting round may start its wait again, which once made 53 s of a 22 s wait. Any change of labels, fleet or plan may start a wait, although cohorts.md allows one only if sleeping sensors would miss over 20% of the invitations.

`tests/benchmarks/test_multi_machine_delivery.py` and `test_multi_machine_restores.py` plant a violation beside each allowance.
