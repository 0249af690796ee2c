# With a gateway down, a backward step in an outage merged nights

**Found by** the random histories for [the fix that caused it](forged-time-makes-night-of-old-clip.md).

**Symptom.** The clock lost 76 hours in an outage of 82. A leak of three nights raised no alarm.

**Cause.** One gateway's time needs the sensor's own evidence, and the only one accepted was a wall clock that descended between the scans of two clips.

**Fix.** Two more kinds of evidence count, neither of which a gateway can cause:

- The wall clock descends between any two wakes between those scans.
- The recorder's schedule has shifted. With the offset, all new clips have a usual time of day. Without it, one that is later than the whole series is two hours
  from every usual time. That exceeds daylight saving time, and an old clip cannot supply it. Clips that were measured before this confirmation are aligned again.

The file's change time was rejected as evidence: a moved directory keeps it, which would allow the attack again.

**Cost.** While the other gateway is down, one that lies just when the schedule or the clock really shifts by hours can add whole days, and so merge or split one night.

**Open.** After a step by whole days, or with a schedule that is irregular or follows the stepped clock, the time of day shows nothing. If no wake sees the clock descend either,
the files, scans and samples equal those of late clips and a gateway that keeps lying.

**Test.** `longer_outage`, `wake_without_a_clip` and `fits_a_late_clip` in `tests/field/test_forged_time.py`. The expected failure is `step_by_whole_days`.
