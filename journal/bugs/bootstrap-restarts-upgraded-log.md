# `bootstrap` started a second log of an upgraded cluster

**Found by** an independent test of the operator's tools.

**Symptom.** A cluster from 0.3.0 was upgraded and lost every disk. A plain `bootstrap` then started again at version 0, without its revocations.

**Cause.** The authority of 0.3.0 has no `incarnation.json`, and the missing file was read as "never started".

**Fix.** Without the file, `bootstrap` is refused and names the two commands with `--after-disk-loss`. Writing the file at some step after the upgrade would not cover a
cluster that loses its disks before that step. The cost is that a cluster which 0.3.0 created and never ran needs `bootstrap --after-disk-loss`, or `maskvote start`,
which sees that no node has run.

**Tests.** `test_authority_of_an_earlier_release_starts_no_log_that_may_have_run`.
