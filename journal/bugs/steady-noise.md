# A steady noise masks a leak, or is taken for one (open)

**Found by** the benchmarks of disturbed recordings, and independent attacks.

**Symptom**, with 0.2.0. Behind a smooth, broad noise, 70% of the leaks are found or `uncertain`. An unfamiliar band noise lowers the accuracy to 61% on `field`.

**Cause.** A leak is itself a steady noise, and one clip's spectrum does not say where a noise comes from.

**Attempts.** [Two views](../two-views.md), [distillation](../release-distillation.md) and several [novelty scores](../uncertain-clips.md) each helped little.
Labelled examples of the noise do help. No further design has been tried since 0.2.0.

**Test**, expected to fail: `test_leaks_behind_smooth_noise_are_found_or_uncertain` and `test_unfamiliar_band_noise_keeps_the_accuracy` in `tests/model/test_known_limits.py`.
