# Stages deployed worse releases

**Found by** the stages' own benchmark.

**Symptom.** A fifth of the trained releases that are 5 points worse were deployed while a tenth of the sensors vouched for them, and nearly all with labels at 2% of the sensors.

**Cause.** A stage deployed whatever it did not stop. Its trim hid a loss at few sites, it assumed that liars are spread evenly, and it counted clips that the release had trained on.

**Fix.** A release waits for approval unless a one-sided bound rules out a loss ([design](../staged-releases.md#deploying-needs-evidence)). A third of the better releases then wait in a labelled fleet of 800, and all with few labels or with a tenth of the sensors opposing.

The bound was 4 points at first. It is 3.5, since a release gains up to 2 points on the clips that it has trained on.

**Test.** `test_at_most_2_percent_of_the_releases_that_are_5_points_worse_deploy`, `test_loss_at_few_sites_is_not_deployed`, `test_liars_who_own_the_leak_holders_force_neither_verdict` and `test_stage_that_liars_could_own_waits_for_approval_and_status_says_why`.
