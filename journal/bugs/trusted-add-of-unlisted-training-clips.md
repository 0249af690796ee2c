# `trusted add` could hold out an old model's training clips

**Found by** a review of the fault model, which had called it unavoidable.

**Symptom.** A cluster adopts a model file of 0.1.0 or 0.2.0 with only new clips. `trusted add` or `retrain --trusted` then accepted the model's old manifest, and held out clips that version 0 had trained on.

**Cause.** Such a file lists only 32 calibration clips. `init` looked for them in its manifest, and the later commands did not.

**Options.** Never holding out an added clip is always right, but such a cluster would never report an accuracy again, although most added clips are new. Sharing the whole batch would put the calibration clips on the list of known ones, and so end the check for later batches.

**Fix.** Both commands refuse a batch with one of the 32, as `init` does. Of 200 training clips, a random 20 include one with a probability of 97% (calculated). A batch that omits all 32 still passes.

**Test.** `test_unlisted_training_clips_of_an_adopted_model_are_refused`.
