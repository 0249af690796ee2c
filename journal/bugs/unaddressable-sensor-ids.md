# Sensors that were enrolled over HTTP could not be revoked

**Found by** an independent test of the clients.

**Symptom.** `sensors revoke` did not find `7.0` or `S9 ` with a trailing space, and for `S0001 ` it revoked `S0001`.

**Cause.** Only the command line normalized IDs. The API stored them as sent.

**Fix.** The cloud refuses a new sensor or district whose ID is not normalized, and names the expected spelling. For IDs that 0.2.0 has stored, the
`sensors` commands find the stored spelling, and refuse a file's row that fits two sensors. `labels import` and `votes` still say that such an ID is unknown.

**Cost.** A program that enrolled such IDs now gets 400.

**Tests.** `tests/cloud/api/test_write_requests.py`.
