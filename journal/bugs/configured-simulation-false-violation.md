# `configure` made a simulation report a miscount

**Found by** an independent test of learning.

**Symptom.** After `configure --rounds` had ended a running simulation's schedule, it exited with a violation of P3.

**Cause.** A round's entry adopts the configured parameters, but the history had parameters only at commands. The checker recomputed that round, and all later ones, with the old ones.

**Fix.** A cloud node also records the state when a round changes the parameters, and both checkers share the recomputation of that step.

**Test.** `test_rounds_that_adopt_a_shorter_schedule_are_recomputed`.
