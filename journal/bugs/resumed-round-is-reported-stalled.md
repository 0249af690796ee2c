# `status` reports a stall after `resume`

**Found by** an independent test that checks the clients' record of a real cluster.

**Symptom.** A pause lasts beyond the deadline by half a period, or by a minute if that is less. From `resume` until the round commits, `status` exits 3 with
`round 2 is 18 s past its deadline`, although no node has a fault. It can advise starting a second cloud node while all three run. With a 20 kbit/s backhaul, 3 of 3 runs
showed it, and neither of 2 that resumed before the deadline. On loopback it lasts about 0.2 s. No data is affected.

**Cause.** `_assess_health` in `cloud/api/status.py` measured the time since the round's deadline, which includes the pause.

**Fix.** Each cloud node counts from the later of the deadline and the moment at which it applied the end of the pause. A `resume` without a pause changes nothing, so it cannot hide a stall.
That moment is not stored: a node that restarts before the round commits reports the stall.

**Test.** `test_resumed_round_is_not_stalled` fails without it.
`test_restart_after_resume_reports_no_overdue_round` shows the restarted node, and is expected to fail.
