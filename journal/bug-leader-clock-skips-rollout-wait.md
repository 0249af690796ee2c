# A leader's wrong clock ended the wait for 80% of the sensors

**Found by** an independent test that records clients' requests under load.

**Symptom.** The leader's wall clock was 4 days behind when it committed the first release. A leak alarm started with 1 of 10 sensors
reporting, under the default rule. With a right clock, alarms waited.

**Cause.** Sensors without a status count toward the 80% for 3 days, [from the time in the release's entry](bug-restart-repeats-first-status-wait.md).
That is the leader's own time, and it was subtracted from the median of the clocks.

**Fix.** Each node that has caught up times a new release on its monotonic clock. Only a node that has started since then reads the entry.

**Cost.** A node that learns of a release late waits that much longer, at most 3 days, if it then leads and over 20% of the sensors never send a status.
An independent test showed that in the simulator (`test_a_node_that_learns_of_a_release_late_does_not_repeat_the_wait`, expected to fail).
The entry alone does not tell a late node from a wrong clock, and no fix was built.

**Open.** If that clock was days behind, and a node that has started after the release leads before the fleet has reported, the wait is
still shorter by the error. The log has no other time of the release. Ignoring the entry's time repeats the wait at each restart, which hides
leaks. The median clock is no substitute for entries' times, since it is the leader's own clock until a gateway has reported. Neither was built.

**Test.** `test_a_release_by_a_leader_whose_clock_is_behind_waits_for_first_statuses`; its case `restart` is expected to fail.
