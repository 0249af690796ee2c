# Thousands of districts froze their gateways, and with them the log

**Found by** an independent test at size, with 10,000 districts on two of three gateways and no fault.

**Symptom.** From a round's deadline on, both gateways answered nothing for a minute or more. They are witnesses, so every read and command failed.

**Cause.** After each district's report, the gateway offered that report to the replicators of all districts, in case one had a backlog to suspend.
After a restart, each partner's message likewise examined all districts that were already merged.

**Fix.** `DistrictSet` keeps the districts that have reported a backlog, and those that were unmerged at the last scan. It serves only after a full scan, as before.

**Cost.** None.

**Tests.** `tests/gateway/test_district_set.py`.
