# The week on real nodes sometimes missed its second release

**Found by** the full test suite, in one of three runs on a loaded machine.

**Symptom.** `test_a_week_on_real_nodes_that_fail_loses_nothing_and_notices_the_season` measured one release in place of two. The nodes' logs show that the second was staged, approved and certified.

**Cause.** The benchmark passes a simulated day in about a real second, while a stage is assessed on real timers. The stage asked for approval only during the last night's pause.
The simulated operator approves only while time advances, so it did that just after the last read of the deployed release.

**Options.** Approving before each read would change the ordinary run, and a further night would change the workload.

**Fix.** The benchmark also reads the release at its end, after the 0.9 days that it already runs for the last labels. The test's assertions are unchanged, but a release from those hours now counts.

**Test.** With the approval held back until the last night was read, the test failed as above before this change, and passed after it.
