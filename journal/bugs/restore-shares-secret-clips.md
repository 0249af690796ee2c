# `restore` halved the secret clips, or refused its own backup

**Found by** independent tests of the operator's tools and of the learning.

**Symptom.** Each undo of `retrain --trusted` left half as many secret clips: 200, 100, 50. And a cluster whose first manifest had a copied clip
could restore none of its backups.

**Cause.** A backup's clips went through the code for a new manifest. That rejected copies, and split the formerly secret clips again, while the
formerly shared ones stayed shared.

**Fix.** A restore takes the clips and roles as they are, and only turns a clip shared that sensors may have received by now. For `retrain --trusted` and
`trusted add`, returning shared clips count toward the shared half. It costs nothing.

**Tests.** `test_undoing_a_replacement_of_the_trusted_clips_keeps_their_roles`, `test_backup_with_one_clip_under_both_labels_restores`.
