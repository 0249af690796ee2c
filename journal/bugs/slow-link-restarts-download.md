# On a slow link, a download of several exchanges restarted forever

**Found by** an independent test of the gateways and sensors, with delaying proxies.

**Symptom.** With a round trip of 4 s and datagrams of 128 bytes, every wake ended `unreachable`, without any loss or fault. The sensor got no release and cast no vote.
Any datagram size is affected once a reply exceeds one burst.

**Cause.** A round trip above the first timeout makes the sensor repeat each request. The gateway builds a reply for each attempt at the first block, and keeps the last as the session's download.
The usage, clock and time sections differ between them. The sensor took the first reply's block, got the next under another ETag, and started again, up to its limit of restarts.
It asks for the usage until it has had a complete reply, so no later wake succeeded.

**Fix.** After a reply to any but the latest attempt, the next request names its ETag with If-Match. The gateway already kept that download for resumption.

**Cost.** About 10 bytes per such download.

**Test.** `test_a_download_finishes_if_each_request_is_repeated_before_its_reply_arrives`.
