# Abstentions at a standby did not count, and others counted twice

**Found by** an independent test of sensors and gateways.

**Symptom.** With a primary's radio out, 13 of 24 invited sensors answered at the standby in every period, but `status` counted 2 and the round
never closed. With the link between two partners down, a round closed with 4 of 24: each had abstained at one gateway and voted at the other.

**Cause.** A gateway kept its abstainers in memory and reported only their number. The primary called its report complete, so the leader never
asked the standby. If both did report, the leader could not tell which sensors their numbers shared. A restart forgot them all.

**Fix.** Abstentions now take the path of votes: a gateway stores them, and its inventory and announcements pass them to its partner. A report names
them in a bitmap, and the leader counts the union of a district's reports, less its voters.

The alternative was to ask every standby while the turnout is short. That repeats each summary on a slow line, and makes each delayed round wait
for silent standbys.

**Cost.** An abstention is one synced row on each gateway and one short message between them.

**Test.** `tests/cloud/test_abstentions.py`.
