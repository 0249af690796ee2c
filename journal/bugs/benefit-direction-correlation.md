# The benefit direction misses its test's limit on a regularized version 0 (open)

**Found by** an existing test, after [version 0 was regularized](secret-clips-are-trained-on.md) for few trusted clips.

**Symptom.** A benefit direction correlates with its clips' expected vote by 0.47, and the test demands over 0.5. No loss of accuracy has been traced to it.

**Cause.** The correlation depends on the network. The earlier pretraining also misses the limit on 2 of 5 seeds, so the limit may be the fault.

**Attempts.** Only pinning the test to the earlier network, which an independent review rejected as a changed workload. Both networks are tested now.

A later harness passed only because it pretrained without combs and street sounds. With them, the correlation is 0.48, and 0.44 to 0.55 over six draws of the probe.
On the other harness's version 0, the distillation's preference for changed clips raises their share by 0.17 to 0.20, where its test demands over 0.2.

**Test.** `test_each_benefit_direction_follows_the_labels_of_its_own_clips[default_network]`, an expected failure.
