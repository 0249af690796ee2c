# Clock errors that still change a night (open)

## Found

An independent test of sensors over many nights found these in the deterministic cluster. Each has an expected failure in `tests/field/test_clock_resets.py`.
A leak that continues still gets its alarm, up to two nights late. No fix was built for any of them.

| Test | Symptom | Cause |
|---|---|---|
| `wrong_only_between_two_wakes` | A leak of three nights has no alarm | No sample has the offset of one night's clips, so they look like old ones |
| `straddle_a_wrong_midnight` | The same, or two nights raise one | A night is a date on the clips' clock. Grouping by the cloud's date would let a gateway regroup nights |
| `late_second_channel` | Two nights raise an alarm | The recorder is days behind, and a clip with the time of its night's first one arrives 18 hours later, before the next night. That equals a restart with the same date |

In `late_second_channel`, the next date arrives 5 hours after the repeated time. That is no proof of a second channel: the sensor sees the same files if the
recorder restarted once and two of its nights were delivered late. Merging those would hide a leak of three nights.
