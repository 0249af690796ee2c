# Firmware that followed the protocol document lost alarms and labels

**Found by** an independent test with firmware that was written from the documents alone.

**Symptom.** Three results differed from the reference sensor's, also with 0.2.0:

- After a restore had discarded an acknowledged leak alarm, the firmware never reported it again.
- After it had lost its state, its first receipt made it end an open leak alarm.
- After a gateway's replacement it held 1 of 2 labels, with the latest cursor.

**Cause.** The reference sensor has a rule for each case, and `protocol.md` had none, or for the second a wrong one.

**Fix.** The document has a table of the receipt rules, and says that the first reply of a replaced gateway continues the dropped labels.
It also states the order of sequence numbers and of sections, that a label's end is exclusive, and when an abstention is ignored.

**Not chosen.** A gateway could make an event from a status's mark. It would lack the alarm's start, and would get ahead of the sensor's own event, which has it.

**Cost.** None. Existing firmware needs these rules added.

**Test.** `test_reference_sensor_handles_each_receipt_as_documented` runs the table's examples. The sentence on labels has no test.
