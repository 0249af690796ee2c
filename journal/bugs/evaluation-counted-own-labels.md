# `evaluate` counted labels that the model had given itself

**Found by** a review of the closures' design.

**Symptom.** Each confirmed repair added true negatives to the release's figures, and could never add a false positive.

**Cause.** A night after a repair gets `no_leak` only if it scores as quiet, and the label table does not say where a label came from.

**Options.** Writing no such label would take those examples from training. A flag in the label rows would change their format, and miss the closures that are already stored. Omitting all closures' labels would discard what crews have found.

**Fix.** The closures' own table already tells them apart: those rows belong to a closure with a repair. The analysis undoes them, as `reopen` would, and counts a batch only if it keeps its label. So an imported survey of the same night still counts.

**Limits.** A repair whose date precedes all of its alarm's nights has no `leak` row, so after its verdict the quiet nights that were reported before the closure still count. The model also selects the alarms that crews visit, which only imported surveys avoid.

**Cost.** A sensor with a `no_leak` closure costs one scan of that table per derivation, and each change of the table one count.

**Tests.** `test_evaluate_omits_the_nights_that_the_models_own_scores_have_labelled`, for closures before and after those nights, and with imports. `test_evaluate_counts_a_crews_finding_of_no_leak`.
