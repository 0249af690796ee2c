# Only the first of two joined free-format MP3 files was scored

**Found by** an independent test of the files that users supply.

**Symptom.** Two files from `lame --freeformat`, joined, were scored as the first one, and not as `incomplete`.

**Cause.** The search for undecoded frames accepted only headers with a bit rate.

**Fix.** It also accepts layer III headers without one.

**Test.** `test_joined_free_format_mp3_files_are_incomplete`.
