# One tampered sensor kept releases from its neighbors

**Found by** an independent test of the gateways and sensors.

**Symptom.** With 15% of the channel and gaps in its sequence numbers, a sensor made its gateway defer every download.

**Cause.** Admission used the operator's meter, which takes each gap for up to three lost requests. Each deferral extended the queue, and a
sensor could be deferred again at its slot.

**Fix.** A sensor adds at most two wakes of each kind to a period's load. It holds one slot per release, and from then on is admitted whatever the load.

**Rejected.** The hourly budget as the limit: a sensor can spend that within one period.

**Tests.** `test_one_sensors_traffic_defers_no_download` and `test_a_sensor_holds_one_slot_and_is_not_deferred_twice`.
