# The checkers accepted violations that a review planted

**Found by** three independent reviews of the checkers' changes. The stricter checks have shown no fault of the product.

**Cause.** Each allowance described its legitimate case too loosely, or took an entry's word for a fact that the record could confirm.

**Fix.**

| Checker | What passed | Now |
|---|---|---|
| All three, P4 | A dead gateway among the reports without votes | It must have been asked in that round |
| Independent, P4 | A dead reporter; an empty report for another gateway's district; a spare gateway without a district, or whose district was omitted | Each gateway in the 60% was asked, and its own district is in the round |
| `verify`, P10 | A sensor that missed one wake and then slept for 22 h | A missed wake excuses the time to the next only if that is on time |
| Schedules, P2 | Any older version after a sensor lost its disk | None below its start marker's |
| Independent, progress | A wait of 49 times the run's longest period after any faster plan; any stall once one schedule had finished | The previous plan's longest sleep, or two periods if it invited every sensor. Only the time without a schedule is left out |
| Independent, labels | The labels of another cursor; a lower cursor; two repetitions for one gateway that was replaced twice before the first | The labels of that cursor, rising cursors, and one repetition |
| `verify`, P10 | A sensor that never got the release, if it missed a wake after each answer | One that is answered after 24 h must have it, as in 0.2.0 |
| Schedules, witnesses | A witness quorum of 1, since the mutant also removed the admission | A scenario with an old gateway disk catches that mutant alone |
| Independent, missing records | A stall without any datagram; a dropped vote, or a revoked gateway's report, without its events | Each is reported |
| Independent, labels | Waiting labels at a gateway that reached two right cloud clocks | Reported |
| Independent, P8 | Any refusal of a key change, `retrain`, restore or plan | None |

**Cost.** None for the product.

**Test.** All but the last two rows have planted violations in `tests/benchmarks/test_multi_machine_checks.py`, `tests/simulation/history/test_checker.py` or
`tests/simulation/deterministic/`.
