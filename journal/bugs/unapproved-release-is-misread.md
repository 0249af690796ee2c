# A release that needed approval was misread

**Found by** independent tests of the operator's tools and of the dashboard.

| Symptom | Cause | Fix |
|---|---|---|
| While the first release awaited `approve`, an unattended schedule started for the labels that it had just trained on | Without a deployed release, the triggers counted from the genesis | They count from the first candidate |
| `rounds` and the page called an approved, staged version "withheld" and "superseded before its approval" | Any candidate that no longer waited counted as superseded | A version that was staged says so, and the page says "not deployed" |
| During a stage, the page warned that only 70% of the sensors held the release | The sample's later release counted as an outdated one | It counts as up to date |

**Tests.** `tests/cloud/test_unapproved_releases.py`.
