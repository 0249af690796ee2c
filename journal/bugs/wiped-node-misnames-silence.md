# A wiped node gave the wrong cause for a sensor that never made contact

**Found by** an independent test of the clients.

**Symptom.** For two days, a node with an empty disk listed an enrolled sensor as "no reports", and its peers as "no radio contact".

**Cause.** The list computes the cause from the time at which this node first saw the sensor, which a wipe resets. The contact timeout had therefore not expired, although a peer had opened the alarm.

**Options.** The alarm's event has a cause, but that one stays when the sensor makes contact without reporting.

**Fix.** A sensor with neither a contact nor a night always has the cause "no radio contact". No deadline changes, and there is no cost.

**Test.** `test_a_wiped_node_gives_its_peers_cause_for_an_enrolled_sensor_without_contact`.
