# An assigned silence left the list while its crew was on the way

**Found by** an independent test of the fixes to alarms.

**Symptom.** A silence that was acknowledged or assigned vanished once its sensor reported again or was revoked, although the manual keeps every such alarm listed until it is closed.

**Cause.** The list of ended alarms omitted silences, since they have no outcome to enter.

**Fix.** They stay listed as `clear`, and close with the outcome `unknown`. The cost is one more command for each silence that a dispatcher has taken up, also for those from before the upgrade.

**Test.** `test_an_assigned_silence_stays_listed_until_it_is_closed`.
