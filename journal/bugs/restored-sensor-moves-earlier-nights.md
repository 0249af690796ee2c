# A restored sensor moved its earlier nights

**Found by** the fix of [an undetected restore](restored-sensor-undetected.md), which left it open.

**Symptom.** A sensor returned from a disk image, and sent one or two reports before it started a new journal. Nights from before the image then got earlier dates.

**Cause.** Those reports reuse boots with other minutes. The timeline took them for facts of one history, so an old arrival of the next boot bounded them, and they bounded the earlier stamps of their boot.

**Options.** Dropping the reports at a conflict would depend on their order, so nodes would disagree. Ignoring the abandoned journal would lose the nights of deleted clips, and all of a C sensor's.

**Fix.** The dating finds the first fact that contradicts an earlier one: a reused batch number, a token after the arrival of a later stamp, or a late arrival with more minutes than a later boot. The facts before and after it get
separate timelines. Nothing is stored, so existing records are corrected too. It splits only once, since a tampered sensor could otherwise cause quadratic work; a second restore within one journal falls into the later part.

**Test.** `test_the_abandoned_journal_of_a_restored_sensor_keeps_its_nights`, and `tests/field/test_journal_forks.py` with 200 random restores.
