# Closing an alarm again erased its repair time

**Found by** an independent test of the dashboard in a browser.

**Symptom.** A dispatcher closed a repaired leak again, only to add a work order. The repair time was erased, the clips after the repair were labelled `leak`, and no list showed the loss.

**Cause.** A correction replaced the whole closure. Omitted texts kept their values, but an omitted repair time did not.

**Fix.** With the outcome `leak`, a correction keeps the repair time unless it gives another. Another outcome, or `reopen`, removes it. Lists, downloads and events have the column `repaired`.
Times that 0.5.0 erased cannot be recovered: close those alarms again with `--repaired`.

**Tests.** `test_closing_again_keeps_the_repair_until_the_outcome_changes`, and the reference model in `tests/dispatch/`.
