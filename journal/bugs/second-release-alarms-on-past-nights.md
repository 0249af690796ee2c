# A second release raised an alarm from a finished rollout's nights

**Found by** the model test of alarms.

**Symptom.** A rollout had four quiet nights, and ended. A second release on that day scored them as loud, loud, loud and quiet, which raised an alarm. Only the latest night should have been evaluated again.

**Cause.** A provisional rule holds each sensor's cursor back. The final rule derived only the sensors whose alarm it could change, so the others kept the old cursor until their next night.

| Option | Result |
|---|---|
| Derive every sensor again | Minutes of work in a large fleet, after each release |
| Advance the cursor at the sensor's next derivation | The row cannot tell whether its rollout has ended, or a further one has begun |
| **The sweep advances the cursors of the sensors that it does not queue** | One write per 32 summaries, and one per 64 checkpoints |

The last option had been rejected for its writes. That was a wrong guess: each report rewrites a whole chunk of both tables, so it costs under a thirtieth of one night's writes of them.

**Fix.** `finalize_nights`, for 4,096 sensors per step. A sensor with withheld batches is derived in full instead, so that its cursor stays before them.

**Tests.** `test_a_later_release_raises_no_alarm_from_the_nights_of_a_finished_rollout`, and `test_the_end_of_a_rollout_keeps_the_cursor_before_withheld_batches` for the exception.
The model test no longer skips such a rescoring.
