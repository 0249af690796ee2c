# The leader starts schedules by itself

**Problem.** A timer that runs `maskvote retrain` needs an administrator's key, restarts a running schedule, and knows of neither labels nor drift.

| Option | Verdict |
|---|---|
| `retrain --if-idle` from cron | Still needs the key, and is a single point of failure |
| A timer in the leader's memory | A failover repeats or loses it |
| **Conditions on the log's state** | Chosen. The entry that starts a schedule also stores its index and time, which resets all conditions, so no second leader can act on the same cause |

- The interval uses the time on which two cloud clocks agree. One wrong clock starts nothing.
- Labels are counted by sensor, not by row: one sensor's long history teaches less than many sensors, and an unchanged import adds no row.
- Only the whole fleet's drift counts, since two gateways can shape a district's reports. Drift outlasts a schedule whose release is withheld, so the next one for that cause waits 14 days.
- A due schedule waits for a stage's verdict, which decides the mask that it starts from. It does not wait for an approval, since no command rejects a candidate.
