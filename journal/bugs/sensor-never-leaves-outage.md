# A sensor never reconnected after two missed wakes

**Found by** independent tests of the gateways and sensors, and a design review.

**Symptom.** After two unanswered wakes, every later wake failed if the round trip took 3.3 s, if the gateway's name had a dead first
address, or if the resolver took 10 s. A third address was never tried. After an outage of 8 days the sensor slept longer than the longest sleep.

**Cause.** An outage was stored, and allowed one attempt of 2 to 3 s per gateway. Only a reply ended it. The order of the addresses was in
memory, and each resolution reset all but the first. The backoff was limited to a day.

**Fix.** In an outage the sensor still sends one datagram per address, but waits as long as for all attempts. It does the same if the budget
refuses a retry. The addresses and their order are stored, a resolution keeps that order, and a reply selects its source. The backoff ends at
the signed longest sleep.

**Rejected.** All attempts in every fourth wake cost more airtime than the outage test allows, and return up to four wakes late.

**Cost.** An unanswered wake in an outage lasts about 62 s in place of 5 s, without more airtime.

**Tests.** `tests/sensor/test_reconnection.py`, and `test_unanswered_requests_visit_every_address_and_a_late_reply_selects_its_own`.
