# `init` kept repeated trusted clips

**Found by** an independent test of learning.

**Symptom.** With each row listed twice, every secret clip was a copy of a shared one. With one clip under both labels, every later `trusted add` was refused, and the
message named no clip.

**Cause.** Only the cloud removed copies, and it blamed a new batch for a conflict among its stored clips.

**Fix.** Whatever reads trusted clips from a manifest removes copies, or refuses a conflict with both line numbers. The cloud ignores conflicts among stored clips.
Clips that agree only in the fingerprint's bands, such as a background with and without a leak, are no conflict.

**Cost.** Copies under other paths count toward the 400 clips that `init` draws.

**Tests.** `test_repeated_trusted_clip_is_used_once`, `test_trusted_clip_with_both_labels_is_refused_with_its_lines`, `test_stored_clip_with_both_labels_does_not_block_additions`.
