# A node with an old log ended the alarm of a reinstated sensor

**Found by** an independent test of the core, and the model test for the opposite direction.

**Symptom.** A cloud node missed `sensors reinstate`, pulled the sensor's new alarm from a peer, and ended it with the cause `revocation`. A node that
had missed the revocation resumed the alarm instead.

**Cause.** Events travel outside the log, so they can overtake the entry that explains them.

**Fix.** A node ends or resumes an alarm for that reason only if no live peer has announced a higher commit index, and ends one only while its reports
are current. The sweep tries again. Storing the log index in each event would have been exact, but changes the format of every stored event.

**Cost.** A follower may log such an event one sweep after the leader.

**Test.** `test_a_node_that_lacks_a_revocation_or_a_reinstatement_does_not_undo_it`.
