# `configure` refused a cohort size that it did not change

**Found by** an independent test.

**Symptom.** In the rehearsal, `configure --rounds 90` was refused after twelve sensors had been revoked.

**Cause.** Where the channels limit the cohort, the plan takes all that they carry. A revocation lowers that limit, which rounds handle by inviting fewer. `configure` validated the stored size against the new limit.

**Fix.** Unless the command sets the size, it validates the size that the channels carried before the command. A command that itself overloads them is still refused.

**Test.** `test_configure_accepts_more_rounds_with_a_fitted_cohort_size`.
