# A replayed confirmable request was answered without limit

**Found by** an independent test of the sensor protocol, as a lead: an 18-byte request got its 1,022-byte reply at every replay (RFC 9175, 2.4).

**Symptom.** A gateway process answered all of 200 replays of one confirmable request. Whoever has overheard one can thus make the gateway occupy its channel, or send to a forged address.
The reference sensor sends only non-confirmable requests, whose duplicates get no reply. No sensor's budget is affected, since the gateway meters at most two duplicates.

**Cause.** The gateway keeps the reply for retransmissions until the session's next confirmable request, and did not count them.

**Fix.** It repeats a reply 9 times: enough for the 5 transmissions of RFC 7252, each duplicated by the link. The same 200 replays get 9 replies.
The source address is not compared, since a NAT may change it between transmissions.

**Cost.** A replayer can use up the repetitions. A client whose reply is then lost must send a new request.

**Test.** `test_only_ten_copies_of_each_confirmable_request_are_answered`.
