# A wiped, stopped or paused cloud node ended an open alarm on all nodes

**Found by** independent tests of the operator's tools and of the core.

**Symptom.** A release scored two earlier nights of an open leak alarm as quiet, and the latest as loud. The alarm stayed open until one cloud node
came back, with an empty disk or its own, or a backup was restored. Then it ended everywhere.

**Cause.** Each node kept its own cursor of the evaluated nights. The returning one evaluated past nights with the new scores, and events merge by
union.

**Fix.** The cursor is replicated and backed up ([design](../alarm-checkpoints.md)). A node that was paused evaluates nothing until it has pulled from
a peer.

**Cost.** 6 bytes per sensor, and 44 µs per update of a sensor.

**Test.** `tests/field/test_alarm_checkpoints.py`, and the model test.
