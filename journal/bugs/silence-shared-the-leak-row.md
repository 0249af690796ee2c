# A closure hid a dead sensor, and closing a silence erased a leak's labels

**Found by** an independent test of daily dispatch.

**Symptom.** A sensor that died before its leak alarm was closed was not listed 40 days later. If it died afterwards, the list showed the silence
under the leak's ID, without an event, and closing that row as `unknown` withdrew the leak's labels.

**Cause.** A sensor had one open alarm at most, and the list had a special case for silences after a closure.

**Fix.** The latest event is kept for each kind. A silence depends only on contacts, nights and revocation.

**Cost.** A sensor can have two rows. Each node keeps another 20 bytes per sensor in memory.

**Test.** `test_a_closed_alarms_sensor_gets_a_silence_whose_closure_keeps_the_labels`.
