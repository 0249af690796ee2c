# Reopening a neighbor splits a group (open)

**Found by** an independent test of the limit on a group's extent, which introduced it.

**Symptom.** Eight alarms in a row formed a group. A closed neighbor was reopened, joined them, and pushed the last one into a group of its own. Closing the first ID then left that alarm open.

**Cause.** Alarms join a group in the order of their starts, until it spans five radii. That assumes that an earlier alarm's time span is fixed, but `reopen` extends it.

**Not fixed,** and no fix was tried. The reopened alarm could join at the time of its reopening. The command's reply names the alarms that it closed, and the remaining one stays listed.

**Test.** `test_reopening_a_neighbor_splits_no_group` is expected to fail.
