# A stamped clip was taken for the rest of an earlier one

**Found by** an independent test of sensors and the radio.

**Symptom.** A device without a real-time clock gave each night's clip the same name, and almost the same file time. Five of eleven nights were never reported, and a leak raised no alarm.

**Cause.** A file counted as the continuation of an earlier one by its name and time alone.

**Fix.** [A stamp decides first](../clip-identity.md). Without stamps, a file of unchanged size continues another only if the last scan is at most 10 minutes old.
A link such as `latest.wav` no longer lends a clip its name, and so no longer hides its stamp.

**Cost.** If a `--once` sensor scans a preallocated file while it is being filled, that clip counts twice in its night.

**Tests.** `test_each_night_counts_although_every_boot_repeats_the_name_and_file_time`, `test_a_new_stamp_is_a_new_recording_even_with_the_same_audio_name_and_time` and `test_a_copy_that_appears_with_its_stamped_original_takes_its_date`.
