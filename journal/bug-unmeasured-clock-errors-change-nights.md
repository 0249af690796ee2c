# Clock errors that still change a night (open)

## Found

An independent test of sensors over many nights found these in the deterministic cluster. Each has an expected failure in `tests/field/test_clock_resets.py`.
A leak that continues still gets its alarm, up to two nights late. No fix was built for any of them.

| Test | Symptom | Cause |
|---|---|---|
| `wrong_only_between_two_wakes` | A leak of three nights has no alarm | No sample has the offset of one night's clips, so they look like old ones |
| `long_forward_step_without_contact` | The same | The nights after a step of over two weeks are judged without the earlier ones. Judging them again after the sample could repeat events |
| `straddle_a_wrong_midnight` | The same, or two nights raise one | A night is a date on the clips' clock. Grouping by the cloud's date would let a gateway regroup nights |
| `late_second_channel` | Two nights raise an alarm | The recorder is days behind, and a clip with the time of its night's first one arrives 18 hours later, before the next night. That equals a restart with the same date |
| `wake_of_a_release` | The sensor is `silent` until its next wake | Its first status has an age from the stepped clock. The repeated fetch names the new release, which has scored no night yet. An early wake would correct it |

The last one was first seen on real processes, by an independent test of files and power cuts.
