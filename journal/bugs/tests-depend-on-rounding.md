# Four tests depended on the processor's rounding

**Found by** a run on a machine whose BLAS uses other kernels. The first two failed there with release 0.4.0 too.

**Cause.** Version 0's training amplifies the last bits of its sums, so another processor trains what amounts to another seed. Each test held for only some of those.

| Test | Measured | Now |
|---|---|---|
| A weak push is at the floor in round 10 | True for 5 of 10 versions 0. All are there in rounds 5 to 7, and have 0.16 to 0.33 in round 14 | Round 6 must be at the floor. Rounds 10 and 20 are an expected failure |
| Few leak holders' drift is listed after 6 rounds | It takes 4 to 8 rounds, for six versions 0 | 10 rounds |
| A rare material's histories conflict on seed 2 | Here on seeds 3, 4 and 5, and not on 1 and 2 | One of three seeds must conflict, which is what the fault model states |
| A smooth noise's backdoor hides at most 3% of the leaks | 4.0 here | A guard allows 6 |

The old limits of the first, second and fourth rows are also tests of their own. They are expected failures that may pass, since the rounding decides.

The first row is a new open bug: the rule forgets a weak push. We have not isolated why. The drift is built from the weighted tally, so suppressing the push probably weakens the probe that finds it.

**Tests.** `test_weak_persistent_push_stays_at_the_floor_while_districts_are_silent` and the test before it, `test_district_whose_few_leak_holders_drift_stays_uncovered`, `tests/benchmarks/test_disputed_sounds.py`,
and `test_release_removes_most_of_a_backdoor_with_a_smooth_noise`.
