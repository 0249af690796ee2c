# A session's first request could exceed the datagram limit

**Found by** an independent test of sensors and the radio.

**Symptom.** With `max_datagram_bytes = 64`, after a restore from disk loss, the request after each hello got 4.13. A sensor that boots for each wake never reached its gateway again.
A C sensor that was built for 64 bytes sent nothing, and reported `over_budget`.

**Cause.** The first request carries the ID context, which leaves 20 bytes for the payload. Only optional sections were trimmed to that. After a restore, each version number takes 4 or 5 bytes, and the fixed fields up to 48.

**Fix.** If they do not fit, both sensors first send a query with only the specification and the reply limit. Its reply confirms the session, which leaves 41 bytes. If even those are too few,
the fetch omits the unlogged round, which a later one declares. The same applies to a request that resumes a download. As a last resort, a report also omits a batch's count of loud clips, so that a new journal's batch fits.

Omitting fields from the first request was rejected: without the label cursor or the teacher's number, the gateway sends those again at every boot.

A gateway also serves a protected request of up to 104 bytes under any limit. A sensor of 0.4.0 thus recovers if its link carries that datagram. One that was compiled for 64 bytes needs the new firmware.

**Cost.** One more exchange per session, only where the fetch has no room, which needs a limit below 92 bytes.

**Tests.** `tests/firmware/test_request_limits.py` and `test_a_first_request_above_the_smallest_limit_is_served`.
