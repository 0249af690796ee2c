# An arrival under clocks that were behind moved the labels of earlier clips

**Found by** an independent review of the fault model.

**Symptom.** All servers' clocks were 26 h behind for five minutes, and one report arrived. That sensor's clips of earlier days got other days' labels or none, also after the correction.

**Cause.** An arrival is the latest time of all earlier stamps. The report carried a token from the clocks' future, which disproves its arrival, but such a token was only dropped.

**Fix.** A token without a past minute is looked up in the next 34 days. If it is there, the arrival is unconfirmed, so it counts as no earlier than the record's last confirmed one. A proof of an arrival before the token is ignored.

**Failed attempt.** Dropping, at dating time, the arrivals that precede an earlier stamp's token fixed errors of 60 and 240 h, but not of 5 and 26 h: the token that shows those is the one that was dropped.
An earlier stamp's later arrival shows nothing, since a gateway can delay a report.

**Cost.** Up to 36 more HMACs for a report whose token has no past minute. A report without a token, or one whose token is older than the error, still [keeps its wrong arrival](cloud-clocks-step-together.md).

**Test.** `test_equally_wrong_server_clocks_move_no_label_of_an_earlier_clip`.
