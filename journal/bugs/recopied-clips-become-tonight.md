# Clips that moved to a new card counted again, as clips of that night

**Found by** an independent test of the clients.

**Symptom.** Stamped clips with numbered names were copied with `cp -r`. All eight counted in the current night, which hid a leak, and six quiet ones got its label.

**Cause.** A copy was recognized only by its file time or modification time. Its unchanged stamp was taken for a stale one.

**Fix.** [The same stamp and audio are the same recording](../clip-identity.md). Without stamps, the sensor recognizes a copy of several nights at once by its names and audio. A test of this fix found that one dated name among them disabled that, so the copies' modification times decide, whatever their names say. A copy keeps its recording's time in the sensor's history.

**Test.** `test_a_directory_that_is_copied_without_its_times_adds_no_clip`.
