# After an import, a ring buffer's new recordings counted as imports

**Found by** an independent test of sensors and the radio.

**Symptom.** `sensor import` was run on the recordings directory of a recorder that reuses its names. Six leak nights then raised only `silent`.

**Cause.** The import left a stamp file beside each name, and the sensor never took an import stamp for stale.

**Fix.** An import stamp has the SHA-256 of its clip, and applies to no other audio. A stamp of 0.4.0 has none, and is stale once the sensor has seen it beside other audio, so an affected sensor recovers with the upgrade.
An import also no longer replaces the date that a capture stamp has given. See [the design](../clip-identity.md).

**Cost.** The import and the sensor each read an imported file once more. The sensor of 0.4.0 does not know the new stamps.

**Test.** `test_a_ring_buffer_keeps_raising_alarms_after_its_import`.
