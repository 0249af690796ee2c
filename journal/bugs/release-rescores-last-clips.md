# Releasing the same model again changed a C sensor's alarms

**Found by** an independent test of sensors and the radio.

**Symptom.** Each night had 30 clips, of which the last 5 were loud. After `rollback 0`, a false leak alarm started. With the sounds exchanged, a real one ended.

**Cause.** A full store thinned a night to 3 clips by dropping its oldest, and a release took those for the whole night. The Python sensor keeps all clips, but its test for a changed sound
replays the retained history, which imports and expiry alter.

**Fix.** Both sensors store a hash of the model that has scored their batches. A release with that hash changes only their release number.
For other models, the C sensor [thins by score](../clip-thinning.md), and each kept clip counts for those that it has replaced.

**Cost.** 780 bytes of code, and one more small record write per clip in a full store. Nights that 0.4.0 has thinned keep their last clips.

**Tests.** `tests/firmware/test_rescoring.py` and `test_the_same_model_keeps_uncertain_nights_although_imports_have_changed_the_history`.
