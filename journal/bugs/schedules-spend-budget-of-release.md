# Repeated schedules spend the budget that their release needs (open)

**Found by** the developer who repeated the [metered hour](../promise-check.md#the-metered-hour), from the sensors' ledgers.

**Symptom.** One sensor has 8 s an hour and a longest sleep of 262 s, and a schedule of four rounds starts every nine minutes. Without any fault or loss, it got the fourth release after 1,987 s.

**Cause.** A schedule of less than an hour may use the whole hour's budget, and the plan checks one schedule only. A sensor keeps nothing for the polls and the release that follow, and P6 then outranks P10.
A charge lasts about an hour, so this needs a longest sleep that is shorter than that.

**Not fixed, and no fix has been tried.** A sensor could abstain once its budget covers only an hour's polls and one release. That changes both sensors and the turnout of short schedules.
The cloud could instead delay a `retrain` until the planned airtime of the last hour allows it, but it cannot see the reservations for lost replies.

**Test.** `test_repeated_schedules_leave_a_budget_for_their_releases` is an expected failure with four schedules, and passes with three.
