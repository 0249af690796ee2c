# Leaks from before a restore wait for the replay (open)

**Found by** the independent record of clients on separate machines.

**Symptom.** With 8,000 sensors, three alarm lists in the 30 s after a restore lacked 181, 19 and 16 due leaks. They were marked as not current.

**Cause.** [The trace](../multi-machine.md#the-second-run) found a power loss of 11 s, and a replay of 11 to 15 s in the largest district. A replay has one upload of 32 reports per round trip.
Sensors with an alarm get at most 16 of them, in turns with labelled ones, and each sensor's reports go in order. Only a report that arrives during the replay uses the urgent upload.

**Not fixed.** Sending the earlier leaks in urgent uploads would put every gateway's old alarms ahead of new ones, which is why [the design](../report-backlog.md) rejected it. It was not tried again.
Such lists are now [always marked](alarms-current-during-replay.md) once a gateway has announced its replay.

**New leaks.** The [final run](../multi-machine.md#the-final-run) also had late leaks that began after the restore. One cause shows in process: a restarted gateway orders its alarms by their latest reports, so earlier leaks that have reported again precede a new one.
Behind 150 of them it arrived after 12 to 15 s, and within 3 s without the restart (`leaks_that_report_again`). Whether that explains the whole run is not known, and no fix was tried.

The same run's late labels have [another cause](labels-late-after-restart.md), and `backup`'s short timeout is [fixed](backup-timeout-ends-nodes-wait.md).

**Tests.** In `tests/reports/test_replay_delays.py`, a new leak overtakes such a replay. In the expected failure, 150 leaks of one gateway have a round trip of 200 ms, and some are incomplete after 10 s.
