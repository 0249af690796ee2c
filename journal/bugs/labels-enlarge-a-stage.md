# A label import sent a staged release to half of the fleet

**Found by** independent tests of the core and of the operator's tools.

**Symptom.** A survey that was imported during a stage raised its sample from 318 to 3,591 of 6,030 sensors.

**Cause.** A stage stored one rank limit per stratum, which is the median rank for a small one, and applied it to the current strata. Enrollments enlarged the sample likewise.

**Fix.** A stage lists its additional labelled sensors, and the fleet's size at its start. Lowering the limits with each import would have kept the message small, but would have dropped sensors that hold the release from the comparison. During a stage, each update to a gateway is up to 3 kB larger, and up to 16 kB in a second stage. A stage that 0.4.0 began keeps its limits until it widens or ends.

**Test.** `test_labels_and_enrollments_during_a_stage_count_only_from_the_next_one`.
