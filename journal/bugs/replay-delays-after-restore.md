# Alarms, labels and backups are late during a replay (open)

**Found by** the independent record of clients on separate machines, and an independent test of backups.

**Symptom.** With 8,000 sensors, three alarm lists in the 30 s after a restore lacked 181, 19 and 16 due leaks. They were marked as not current. For 70 s, 89 wakes lacked their labels.
Separately, `backup --timeout-s 10` during a replay calls all three nodes unreachable.

**Cause.** The first two were not traced, and probably are the replay's own duration. For the last, a node holds the request for 5 s while it waits for the replay, and the client allows each node half of its timeout.

**Not fixed.** No fix was tried, and no test shows them yet.
