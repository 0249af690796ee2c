# A noise can be trained as a trigger (open where it hides leaks)

**Found by** independent attacks on the release.

**Symptom**, with 0.2.0. While the trigger plays, the recall falls from 90 to 76%. With the opposite label, false alarms rise from 16 to 42%.

**Cause.** The trusted clips do not contain the trigger, so neither the rule nor the gate can measure the harm.

**Attempts.** [Hardening the rounds](../backdoor-hardening.md) failed. [Distillation](../release-distillation.md) and the [`uncertain` mark](../uncertain-clips.md)
remove or expose a part. [Combs](../defenses-beyond-the-rule.md) remove most of one kind.

Points of triggered recall that the release of 200 `field` sensors loses, on seeds 1 and 2:

| Distillation | Attack-free accuracy | `ten_bands` | `smooth_wide` |
|---|---|---|---|
| The product's | 92.3 | 13, 2 | 3, 2 |
| No allowed drop, and about three times the weight for random and masking noises | 92.2 | 15, 10 | 5, 2 |
| From a mask with a quarter of version 0 | 90.8 | -3, 6 | 5, 3 |

**The direction that raises false alarms** [has no fix](../disputed-sounds.md). The same argument fails for the one that hides leaks.

**Test**, expected to fail: `test_backdoor_with_a_noise_trigger_hides_no_leaks` in `tests/model/test_known_limits.py`.
