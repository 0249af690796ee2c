# A noise can be trained as a trigger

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

**Neither direction** [has a fix](../disputed-sounds.md) in general. Attacks with 12 clips per sensor are below that bound, so a better release could still lose less to them.

**Test.** `test_release_removes_most_of_a_backdoor_with_a_noise_trigger` in `tests/model/test_known_limits.py`.
