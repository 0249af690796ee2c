# The independent checker misjudged runs with a restore

**Found by** runs of `benchmarks/multi_machine` with restores, and reproduced by an independent test of the clients' record. The product was correct in each case.

| Symptom | Cause | Fix |
|---|---|---|
| False report: `release 6 was deployed without approval` | A restore resumes the backup's pending rollback under its own number, and a rollback needs no approval | `log_model.py` treats that restore as the rollback. Its release is now also required |
| False report: `release 4 follows release 4` | While a restored log has no release to serve, it adopts the gateways' latest | Accepted only if it equals a discarded release, and is later than the log's own. A rollback to a discarded release that was not adopted may compute another mask |
| False report: `the rollback that published version 8 has no release` | The operator exited after its closing rollback, so the nodes were stopped during the computation | The operator waits up to 300 s for that release. The check is unchanged |
| A restore that ignores the gateways' last index passed every check | It continues at 524,288 at least, above every number of a run | `nodes --min-restored-index 0` removes that minimum |
| After a restore, any counted vote could be reported as `unknown` | The skipped indexes counted as entries, so every earlier round seemed compacted | Only entries count, as in the product |

The first four were shown on real processes, the fourth with a mutant of `consensus/recovery.py`. The fifth was shown on a constructed record.

**Test.** `tests/benchmarks/test_multi_machine_restores.py` has the accepted cases, and plants a violation beside each. The operator's wait and the new option have no automated test.
