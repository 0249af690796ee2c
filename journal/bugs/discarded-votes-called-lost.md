# After a restore, a counted vote was logged as late or lost

**Found by** the fault simulation, in 4 of 200 schedules, once its exemption for discarded rounds was removed.

**Symptom.** A round counted a vote, and a restore after disk loss discarded that round. The log then listed the vote as late or lost, and its
sensor could be told so, although P3 promises `unknown`. An earlier run on separate machines had 634 such votes, which were blamed on the checker.

**Cause.** The leader treated a round without an entry like one that an operator had ended, and which had counted nothing.

**Fix.** It answers `unknown`, as for a compacted round.

**Cost.** The votes of the round that was open at the loss are `unknown` too, since the restored log cannot tell whether it had committed.

**Test.** `tests/cloud/test_discarded_votes.py`, and every schedule with a restore.
