# On another processor, `verify` passed a vote that was counted twice

**Found by** a comparison of the checks with their earlier commits.

**Symptom.** With other BLAS kernels, `verify` recomputed one round in three, and allowed a quarter of its changed levels to differ.

**Cause.** The rule's samples depend on every bit of the state, and only every third state was recorded. One vote seldom changes a level.

**Fix.** The cloud nodes record the state after every round. The optimizer's velocity contains the round's mean vote, so `verify` projects the
difference between the recorded and the recomputed velocity on each counted vote. In units of a vote's average weight:

| Difference | Largest projection |
|---|---|
| Nehalem kernels, 25 rounds of 800 votes with attackers | 0.04 in one round, and at most 0.0001 in the others |
| Nehalem and Haswell kernels, 160 further rounds of about 25 and 155 votes, after the limit was set | 0.04 |
| One of 150 votes counted twice | 0.97 |
| Limit | 0.25 |

The median of the difference separated the cases less well: 0.05 by rounding, against 0.10 for a replaced vote. Refusing to verify on another
processor would be exact, but would fail a correct history.

Rounding moves the weights of all votes a little, so the limit stops shrinking at 1,280 votes. In a much larger round one vote can still
pass on another processor, and `verify` says so. The default cohort has at most 800 sensors, and `simulate` always compares exactly.

**Cost.** Three times as many checkpoints in a history, each of 92 kB per cloud node with 1,000 sensors.

**Test.** `test_vote_counted_twice_is_caught_with_other_rounding`.
