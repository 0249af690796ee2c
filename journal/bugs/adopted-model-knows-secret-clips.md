# `init --model` could make the model's training clips secret

**Found by** an independent test of the aggregation rule.

**Symptom.** A new cluster adopted a model, with the old manifest and one more clip of each label. All 30 secret clips were then clips that the model had been trained on, and that the old sensors held.
`rounds` reported 100% where other clips gave 84 to 87%.

**Cause.** `init` shares every second clip of a label in the order of the paths, so one added or removed clip exchanges the roles of all later ones. A model file did not list its training clips.

**Fix.** Format 3 of the model file has the fingerprints of all clips that its cluster has shared, retired ones included. `init`, `download` and `simulate` write them.
`init --model` treats them as `retrain --trusted` treats returning clips, and refuses a label of which no clip could be secret. Those that the manifest lacks
start the list of retired clips, so a later `trusted add` shares them too, and the next model file lists them.

An older file has 32 calibration clips, and the mean features of all clips. If the manifest has one of the 32, `init` selects its clips as the old release did. If that gives the same 32 and the same mean,
the old roles are known. Otherwise it refuses, and names the remedies.

**Cost.** 128 bytes per shared clip, which describe its spectrum from 70 to 620 Hz. 0.2.0 cannot read new model files.

**Tests.** `test_clips_that_an_adopted_model_was_trained_on_stay_shared`, `test_training_clips_that_the_manifest_omits_are_still_listed_and_return_as_shared`,
`test_manifest_with_only_training_clips_of_the_model_is_refused` and `tests/upgrade/test_adopted_models.py`.

**Later.** An older file has no trace of its other training clips, so `init` holds out no clip of a manifest without any of the 32.
No file lists the sensors' own clips, which the cloud never sees.
