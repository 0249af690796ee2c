# A noise can be trained as a trigger (open where it hides leaks)

**Found by** independent attacks on the release.

**Symptom**, with 0.2.0. While the trigger plays, the recall falls from 90 to 76%. With the opposite label, false alarms rise from 16 to 42%.

**Cause.** The trusted clips do not contain the trigger, so neither the rule nor the gate can measure the harm.

**Attempts.** [Hardening the rounds](../backdoor-hardening.md) failed. [Distillation](../release-distillation.md) and the [`uncertain` mark](../uncertain-clips.md)
remove or expose a part. [Combs](../defenses-beyond-the-rule.md) remove most of one kind.

**The direction that raises false alarms** [has no fix](../disputed-sounds.md). The same argument fails for the one that hides leaks.

**Test**, expected to fail: `test_backdoor_with_a_noise_trigger_hides_no_leaks` in `tests/model/test_known_limits.py`.
