# A sensor with a space or a non-ASCII letter in its ID read no clips

**Found by** an independent test of the operator's tools.

**Symptom.** `Östra-17` was installed as the manual says, with its clips in `recordings/Östra-17/`, and scored none. `start --recordings` skipped it silently.

**Cause.** Such an ID gets the file name `_INDEX.toml`, and the bundle used that stem for `recordings_directory` too.

**Fix.** The directory has the ID whenever that is a path below `recordings/`, and `start` reads it from the bundle. The same test's reading of the
systemd unit showed that only the sensor's own user could reach `recordings/`. The unit now lets its group through, and the manual's commands set each owner.

**Cost.** A sensor whose clips were put in `recordings/_INDEX/` needs that directory renamed when it gets a new bundle.

**Test.** `tests/provisioning/test_sensor_bundles.py`. No test starts the unit.
