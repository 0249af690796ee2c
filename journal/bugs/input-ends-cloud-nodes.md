# One gateway's message, or one time zone's name, ended the cloud nodes

**Found by** an independent test of the guards, and by a design review.

| Symptom | Cause | Fix |
|---|---|---|
| `UncountedVotes` with the sensor index −1 ended the leader, and then its successor | The index was converted to `uint64` in a timer, where every exception is fatal | The message no longer decodes |
| `configure --time-zone posix/Europe/Oslo` ended both followers, again after each restart | Any file in the leader's zone directory was a valid name, and a follower without that file raised | Only names of the tzdata package enter the log, and that package gives their rules. A logged name that a node lacks counts as UTC, and `status` says so |

Both have one pattern: input is stored, and interpreted later in a timer, outside the guard around a gateway's message.
So the work that a timer or a start does for one sensor now runs in `RowErrors.isolate_sensor`. An exception is counted and logged once, `status` names the sensor, and all others go on.

**Rejected.** Catching every timer's exception would keep a node running with a broken invariant of the log. The guard encloses only work that changes one sensor's rows.

**Cost.** New daylight-saving rules now come with the tzdata package, and no longer with the operating system.

**Tests.** `tests/field/test_unusable_input.py`. The earlier fuzzer mutated only messages that an honest gateway sent in three rounds, which had no uncounted votes.
`tests/fuzz/extreme_messages.py` invents each type of message, and goes on through a failover and a restart. Its first version mixed all types in each run and missed this bug in 60 runs;
with one type per run it found it at seed 158.
