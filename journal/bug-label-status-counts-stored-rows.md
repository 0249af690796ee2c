# `labels status` counts withdrawn and corrected labels

**Found by** an independent test of the sensors and gateways, in three runs on real processes.

**Symptom.** After an import of two labels and the withdrawal of one, `labels list` had one row, and `labels status` said "0 of 3 labels have arrived".
The surplus stays after the delivery. The sensors' labels and `evaluate` are right.

**Cause.** `count_labels` counts the stored rows, which include withdrawals and the rows that later ones override.

**Fix.** None yet. It must still show that a withdrawal has not reached its sensor.

**Test.** `test_label_progress_omits_overridden_rows_after_their_delivery` is expected to fail.
