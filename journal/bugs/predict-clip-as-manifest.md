# `predict MODEL clip.wav` blamed the encoding

**Found by** a walk through the manual.

**Symptom.** The message advised saving the clip as CSV UTF-8.

**Cause.** The second argument is a manifest, and the CSV reader reports its first undecodable byte.

**Fix.** The command recognizes a clip's suffix, and says what it expects. It costs nothing.

**Test.** `test_clip_in_place_of_the_manifest_is_named_as_such`.
