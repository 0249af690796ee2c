# The shortest useful round period

**Problem.** The default period let the busiest gateway carry its district's proportional share of the cohort, even after a failover.
In `scenarios/metro.toml`, the mean gateway therefore idled for 93% of the labelled rounds.

**Decision.** The default is the shortest multiple of 10 s at which the channels carry the whole cohort, and each kind of round keeps 80% of the effective votes
(Kish's count) that unlimited channels would give. The allocation already capped each district, and weighted its votes by the inverse of their rate.
