# The quiet nights of a confirmed repair kept an imported `leak` label

**Found by** an independent test of daily dispatch.

**Symptom.** A repair order labelled the repair's whole day, including a clip of 23:00. After the closure and two quiet nights, that clip was still
`leak`.

**Cause.** A verdict only filled unlabelled time, so that it would not override a later import. The documents said that closures override earlier
ones.

**Fix.** A repair's closure reserves the later time, and its verdict's rows take that position ([design](../closure-rules.md)). A closure that 0.4.0
stored has no reservation, and its verdict still only fills.

**Cost.** Usually two more rows of 22 bytes per repair, one of them only until its verdict.

**Test.** `test_a_verdict_overrides_only_the_imports_before_its_closure`.
