# The Python sensor did not train on the labels of deleted clips

**Found by** an independent test of sensors and the radio.

**Symptom.** A recorder deleted its clips, and their labels were imported later. `labels status` said that they had arrived, but the sensor abstained. The C sensor votes in that case.

**Cause.** An imported label applied only while the clip's file existed.

**Fix.** It applies to the kept features too. The latest 256 deleted clips of each imported label, as many as a vote uses, are kept at any age.

**Cost.** Up to 512 more records. Deleting a clip no longer withdraws it from training; importing the label `unknown` does.

**Test.** `test_deleted_clips_keep_their_imported_labels_beyond_the_rescored_nights`.
