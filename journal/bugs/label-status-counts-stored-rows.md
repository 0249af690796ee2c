# `labels status` counts withdrawn and corrected labels

**Found by** an independent test of the sensors and gateways, in three runs on real processes.

**Symptom.** After an import of two labels and the withdrawal of one, `labels list` had one row, and `labels status` said "0 of 3 labels have arrived".
The surplus stays after the delivery. The sensors' labels and `evaluate` are right.

**Cause.** `count_labels` counted the stored rows, which include withdrawals and the rows that later ones override.

**Fix.** It counts the ranges in force. One has arrived once its sensor has confirmed the latest row that overlaps it. The new last column, `pending_sensor_count`,
has the sensors that have not confirmed their latest change, so it shows an undelivered withdrawal.

**Cost.** Each node resolves the table once per import, in a thread. For 200,000 sensors, the first read takes 0.4 s with 1,000,000 rows and 4.9 s with 10,000,000,
which exceeds the dashboard's timeout of 2 s. Later reads take 0.04 and 0.3 s. Another thread waited at most 9 ms.

**Tests.** `test_label_progress_omits_overridden_rows_after_their_delivery` and `test_label_progress_shows_an_undelivered_withdrawal`.
