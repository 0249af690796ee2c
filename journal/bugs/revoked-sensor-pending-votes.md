# A revoked sensor got outcomes for only two of its pending votes

**Found by** reading the code, and confirmed by an independent test of sensors and gateways.

**Symptom.** Four acknowledged votes were lost with a gateway's disk, and the sensor was then revoked. `votes` showed `none` for the two in the middle.

**Cause.** A fetch declares the latest and the oldest pending vote, and the sensor moves on once a reply gives the oldest one's outcome. A revoked
sensor got only 4.03, and the gateway ignored all but its first declaration.

**Fix.** Once that outcome is committed, the gateway sends it in a reply that has no section and no invitation. Every other request is refused as before.
A gateway takes 9 rounds from a revoked sensor, which is as many as one can have pending. The sensor's code is unchanged.

**Cost.** A tampered sensor can add 9 outcomes to the log after its revocation, and again after a gateway's restart, where it could add 2.

**Test.** `test_revoked_sensor_gets_an_outcome_for_each_pending_vote`.
