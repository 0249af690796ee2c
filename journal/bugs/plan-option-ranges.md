# `init` and `configure` accepted different plans

**Found by** a comparison of the documents and help texts.

**Symptom.** `init` took at most 10,000 rounds and `configure` 1,000,000. For the cohort it was 1,000,000,000 against 2,000,000, so `configure`
could refuse a cluster's own setting.

**Cause.** Each command had its own limits.

**Fix.** Both have the wider range, so no accepted command line is refused now. It cost nothing.

**Test.** `test_init_and_configure_accept_the_same_range`.
