# A leader's wrong clock ended the wait for 80% of the sensors

**Found by** an independent test that records clients' requests under load.

**Symptom.** The leader's wall clock was 4 days behind when it committed the first release. A leak alarm started with 1 of 10 sensors
reporting, under the default rule. With a right clock, alarms waited.

**Cause.** Sensors without a status count toward the 80% for 3 days, [from the time in the release's entry](restart-repeats-first-status-wait.md).
That is the leader's own time, and it was subtracted from the median of the clocks.

**First attempt.** Each node that had caught up timed a new release on its monotonic clock. A restarted node still read the entry. A node that learned
of the release late waited up to 3 more days if it then led, which an independent test showed in the simulator.

**Fix.** If a release defers alarms, the leader commits its time on the median clock, as `rollout_start_s` of the alarm policy, once a quorum of gateways
has reported the time. That replaces the entry's time. A node that has also timed the release takes the higher age, since a late alarm is the worse error.
Dating all entries with the median clock was rejected: it is the leader's own clock until a gateway has reported.

**Cost.** One more log entry for each such release, and two optional fields in the stored policy. If the leader fails between the two entries, its
successor commits its own estimate. That is wrong only if it also learned of the release late, or has restarted and the entry's time is wrong.

**Tests.** `test_a_release_by_a_leader_whose_clock_is_behind_waits_for_first_statuses`, `test_a_node_that_learns_of_a_release_late_does_not_repeat_the_wait`,
`test_the_rollout_start_is_committed_once_on_the_median_clock`.

**It returned.** When every node began to derive alarms, a timer on each node's monotonic clock replaced the logged start, and the test of the late node was deleted with it.
A paused or wiped node that then led waited up to 3 more days. The leader now commits its timer's age every 6 hours while alarms wait, and each node takes the higher of the two ages.
A logged wall time would have brought back [the clock steps](clock-step-ends-rollout-wait.md). The restored test has 9 cases, of which 4 fail without the commit.
