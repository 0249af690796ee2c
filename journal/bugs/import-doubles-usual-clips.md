# An import of scanned clips delayed the next night's alarm

**Found by** an independent test of imports.

**Symptom.** After `sensor import --alarms` of a whole scanned directory, a leak's third loud night raised its alarm only with a report after noon.

**Cause.** Those nights [counted each clip twice](repeated-import-counts-twice.md), so the next one seemed to lack half of its usual clips.

**Fix.** A night's usual count is that of its scanned or its imported clips, whichever is larger. It drops no clip from any score, unlike the attempt that hid a leak.

**Cost.** After nights whose imported clips were distinct from the scanned ones, a night waits for fewer clips.

**Test.** `test_an_import_of_scanned_nights_makes_the_next_one_await_no_clips`.
