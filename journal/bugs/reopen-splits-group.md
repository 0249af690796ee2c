# Reopening a neighbor splits a group

**Found by** an independent test of the limit on a group's extent, which introduced it.

**Symptom.** Eight alarms in a row formed a group. A closed neighbor was reopened, joined them, and pushed the last one into a group of its own. Closing the first ID then left that alarm open.

**Cause.** Alarms join a group in the order of their starts, until it spans five radii. That assumes that an earlier alarm's time span is fixed, but `reopen` extends it.

**Fix.** Links count in the order of their times. A link to an alarm that was closed when the other one started has the time of that reopening, so it can merge groups but split none.
Using only an alarm's last closure would split the group again after a second closure, so all of them count.

**Cost.** Only chains wider than five radii read the closures. Dividing 4,000 chained alarms took 0.03 s, and 0.05 s before.

**Open.** An ended alarm that a release or a reinstatement resumes still links from its start (`reinstating_a_neighbor`).

**Tests.** `test_reopening_a_neighbor_splits_no_group` and `test_a_reopened_alarm_joins_a_group_of_a_wide_chain_that_has_room`.
