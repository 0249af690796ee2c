# The command line of 0.3.0 sealed wrong keys

**Found by** an independent test of upgrades.

**Symptom.** After the upgrade, its `sensors move` exited with 0, and the cloud then discarded the reports of a sensor that 0.4.0 had enrolled.

**Cause.** It derives secrets without the sensor's ID, and seals report keys like a gateway's. No node can check a pair key or a bundle.

**Fix.** Each use of the authority first reads `/v1/registry`. A cluster whose log began before 0.4.0 refuses that to a client without a `User-Agent`, so nothing is committed. The requests of 0.4.0 are the same, so its command line must be upgraded there too. Every cluster refuses report keys without the sealed secrets.

**Test.** `tests/cloud/api/test_outdated_clients.py`.
