# Review of the changed tests

A test may be replaced only by one as strict. This is an independent review of every assertion, limit, workload, seed and harness that changed after release 0.4.0, and of
the ports to 0.4.0 that nobody had checked. A verdict rests on reading both versions unless it names a measurement or a mutation. All runs were on two cores of a loaded machine.

## Strictness that was put back

| Test | What was lost | Now |
|---|---|---|
| `test_threshold`, moved to `test_threshold_median` | The bar of half a deviation applied to a mean of ten rounds, and no test changed the order of districts | Each round is bounded again; the worst moves by 0.47. A mutant that pairs voters and statistics by dictionary order passed the file, and fails now |
| `test_sensor_labels`, ported to 0.4.0 | Radio loss, wiped and replaced gateways, a wake with a wrong clock, wrong cloud clocks, and delivery in one wake: the port allowed three | All are back. One case fails, see below |
| `test_sensor_nights`, ported to 0.4.0 | The comparison with a sensor that keeps every clip, a masking sound with one kept clip, an end after two quiet nights, the rows of `scores.csv`, and a short last night | All are back. The last one failed, see below |
| The C tests | They skipped without a compiler, CMake, the sanitizers or the Cortex-M tools | With `CI=true` they fail. With an empty `PATH`, 27 tests fail there and skip elsewhere |

The ports had hidden two bugs.

- **A short third night alarmed after 169 hours** if no further clip followed. Its [fix](bugs/short-night-waits-a-week.md) was undone, so it is open.
- **A report that arrives while the servers' clocks are behind moves the labels of earlier clips.** With 26 hours for five minutes, the labels 1, 2, 1, 2 of a sensor with `--once` became 1, 0, 0, 1 and stayed so.
  A running sensor with stamps had 0, 1, 2, 1 until its next report. Clocks that are ahead do no harm, and 0.3.0's test had only those. The fault model excuses only the clips of the wrong period.
  Probably the early arrival lowers the latest time of all earlier stamps; we did not trace it. `equally_wrong_server_clocks` shows it.

0.3.0 also labelled the clips of days on which most cloud clocks were wrong. That case is now in the fault model, whose two histories hold, so it was not put back.

## Weaker, and accepted

| Test | Change | Why it stays |
|---|---|---|
| `test_alarm_ends_wait_for_most`, `test_a_new_release_has_a_provisional_rule`, `test_cloud_time` | A loud leak no longer waits in a rollout, and the time limit is patched away | That is the new promise. `test_rollout_rules` requires that a faint leak waits, and alarms within two longest sleeps, with the product's constant; it fails with 2.5 sleeps |
| `accepts_small_samples` | Four tests of failovers and restores disable the doubt about a small sample | Their subject is not the verdict. `test_stage_comparison` and `tests/cli/test_stages.py` deploy a release without that patch |
| `test_stage_comparison`, `tests/cli/test_stages.py` | Better releases wait for approval if a tenth oppose them | Each earlier case is in `test_known_stage_faults` or `test_stages` with its seed and bar, as an expected failure |
| `staged_fleet.py` | It waits out the earlier poll interval before `retrain` | The product must wait for sensors that still sleep by it. `test_shortened_sleeps` requires that wait, and its end |
| `test_gateway_scaling` | It compares the largest reply of rows, not their sum | Their number has a constant limit, so a quadratic cost fails one of the two bounds |
| `firmware/lockstep.py` | The Python sensor has no second clock | The C sensor has none. The sensor's own tests fail if that clock always agrees, or never |
| `tests/upgrade/test_cluster.py` | It ignores a `silent` row | Confirmed with the fixtures of 0.2.0, 0.3.0 and 0.4.0: the row is `S8-s1`, "no recent recordings", from the midnight after the fixture's last clip. The leak's row must still be the only other one |
| `test_reply_limit_omits` | An invalid limit is ignored, not refused | A refusal disconnected the sensor for good. The test requires that the earlier limit stays |
| A weak push, a drift of few leak holders, a rare material's histories | [Other rounds and seeds](bugs/tests-depend-on-rounding.md) | The first keeps its bar as an expected failure. The second is now slower to notice, by four rounds, which no document promises. The third proves a limit, for which one pair suffices |
| A smooth noise's backdoor | A guard of 6 points replaces the limit of 3, which joins an expected failure | We suspected a regression, and found none. Seeds 911, 4001 and 4002 lose 0, 2 and 3 points with 0.4.0, and 4, 0 and 3 now |

## As strict, or stricter

- `test_attack_grid` keeps every limit of 0.4.0 and adds expected failures. Its guard of 76 is new beside the expected failure at the earlier bar; it has one seed, which gives 76.6 to 77.3 on the machines so far, so another processor could fail it.
- `test_alarm_lists`, `test_alarm_ids` and `test_actions` expect exact lists, in which a silence is now an alarm of its own and resumes with its ID. A group that is too wide to close no longer forms, and has a new test.
- `test_alarm_rules`, `test_delivery`, `test_sensor_state`, `random_histories`, the fuzz targets and the mutants follow new interfaces with the same or more assertions.
- `test_label_failover` has a stronger property than before: any order of the links, and no page ever returns to an earlier one. It fails for each of four mutants of `LabelPageStore.add_pages`.
- `test_disk_loss` is that of 0.4.0 again. For a while its 60 s began at the round's deadline, because a restore with wiped gateways waited for one longest sleep; 4a618194 reverted both.
- `test_flash_faults` and `test_shares` assert more. The expected failures that left the files of known faults have passing successors. One changed its expectation: a sensor of 0.3.0 stays `silent`, and its note names the cause.
- The independent checker allows a rollback's wait only if it restarts a review, and plants the other cases as violations.
- The deterministic simulation only gains faults and checks. The deleted restore test of `test_replication` moved with its assertions, and the deleted check of `initial_mask_bias` went with that setting.
- The ports of `test_cloud_time`, `test_forged_time` and `test_restarts` keep their cases, or those are in `test_wrong_clocks`, `clock_scenarios` and the sensor's tests of reports.

## Tests that had been made to pass

**The week on real nodes.** Only its harness changed after it failed. Three instrumented runs kept the missed wakes, and started at 22:00, 01:00 and 02:30. They showed no fault of the product.

| Change | Finding |
|---|---|
| It starts in the evening | From 01:00, 44 sensors lack the label of a clip that the harness dated an hour into the future, and 5 that of one later clip. No label is wrong. From 02:30, none is missing |
| It waits for the silent sensors | They are listed 0.1 to 2.9 s later. The sweeps follow real timers, while the harness passes a day in seconds |
| No wake is missed on the last day | With missed wakes, the runs from 22:00 and 02:30 lack no label. A label takes up to three wakes there, since the harness's hours outrun the nodes' timers, and a sensor that misses 40% of them can have fewer. `test_one_wake_with_a_wrong_clock` now requires a single wake |
| It overrules the gate, and approves a stage | The gate passed both releases in all three runs, but they are about equally accurate, so real timers can decide. The stage rightly waits in each: 7 to 20% of its sensors have a labelled leak |

None can be put back without making the test depend on timing.

**`wiped_with_votes_in_flight`** showed a fault of the product, which was fixed there. By unicast, the commit before 5df85ff3 counts 512 of 516 votes in the round after the failover, in three of three runs, and that commit counts 516.
The plan had [omitted an adopted voter's airtime](duty-cycle.md#voters-without-airtime), so its period was 880 s in place of 1,180. By broadcast both count 516.

**`backdoor_with_4_clips`** is tuned. Its limit is 3 points, and the new seeds 4001 to 4003 lose 5.4, 0.2 and −3.0. That is within the [noise of one pair of runs](bugs/hiding-backdoors.md). It is a guard on its three seeds, and the README's row on backdoors covers that loss.

**The stages' fixed sample** removes only the chance of the draw, which `test_stage_comparison` measures over 200 seeds.

**The limit on rounding** holds at 600, 1,000, 2,000 and 3,000 steps here: distillation changes 0.50, 0.62, 0.57 and 0.56 times as many decisions as nearest rounding, against a limit of 0.75.

**A retrain that exposes secret clips** has a script that can no longer fail, because the reported accuracy equals that of neither half of the clips. `test_no_sequence_of_edits_makes_a_shared_clip_secret` covers the case, and fails
if the roles follow the clips' positions again.

**Honest suspects after each retrain.** Its script had never finished. It now ran all 12 schedules on 85cd8f9f, and listed the 3 tampered sensors and no honest one after each.

## Later changes to the tests of alarms

| Test | Verdict |
|---|---|
| A sensor of 0.3.0 is `silent`, where the test expected no alarm | Not lowered. The known issue was the false note, which is fixed. The documented rule makes a sensor without scores `silent`, and this one detects no leak, so the earlier expectation contradicted it. The upgrade guide now says so |
| A group that is too wide to close | As strict. Its successor requires that the sensor at 1,140 m stays open and unlabelled, and the chain's test now has exact groups. Both fail with six radii |
| The reference model's rule for rescored nights | It equals the docs for one rescoring. It keeps one earlier score as the product does, so both break the documented rule after two, and the model test cannot see that. `after_several_rescorings` now shows it as an expected failure |
| A detecting seed, from 17 to 18 | Not lowered. The model test stopped skipping some rescorings, which changed the histories. Both seeds agree with the model, and only 18 detects the mutation |
| The script for the first release's wait has a faint clip | As strict for faint leaks, and a loud one must now alarm in a rollout. It passes, as does its control, and fails on real processes if the rule is never provisional |

## The last changed tests

A second reviewer compared these at 0.4.0, at 85cd8f9f and at e04728f2. Only the first four and the last changed after 85cd8f9f, so the others were judged against 0.4.0.

| Test | Change | Verdict |
|---|---|---|
| `test_plan` | An expected failure passes, and a grid is new. Earlier, the default schedule went from 150 s and 800 sensors to 90 s and 560 | Stricter. The defaults are still compared exactly, and the earlier schedule must still be valid |
| `test_event_stream` | It sums the events' hashes itself, since the product now does that in an index | As strict, with the same cases and counts. `test_an_updated_stream_has_the_order_and_the_cursors` compares the index's cursors with that sum |
| `test_dispatch_pages` | The title is "4 leak alarms", and a refusal must contain "a dispatcher for alarms" in place of "is read-only" | As strict. The title is compared exactly, and only the read-only operator's refusal has the new words |
| `test_computation`, with `resembles_a_trigger` | New tests, and a cached helper | As strict: the same clips, 18 sensors, and limits of 0.65 and 0.85. |
| `test_schedule` | The number of transmissions lacks the first handshake | As strict. It is still an equality, with a smaller count |
| `first_review_round_retracts` | It also runs without votes | Stricter |
| `votes_keep_the_recall` | It calls `run_in_process` without the wrapper `train_case` | As strict: the same fleet, seed, rule and limit of 8 points. The wrapper adds nothing without options |
| `nights_counts_those` | A silent sensor with a leak has two rows, where it had one | As strict. Both lists are exact, and the second row is [a fix](bugs/silence-shared-the-leak-row.md) that the changelog names |
| `power_cut_at_any_write` | A third geometry has ECC and worn blocks | Stricter. The first two keep their block counts and assertions |
| `test_ordinary_ballot_does_not_finish_an_interrupted_restore` | It expects the abandoned range, not the next one | It was weaker: a minimum index that ignores a restore's header passed, and so did one that ignores the boot IDs. `skips_the_range_of_an_interrupted_restore` fails for both |

## The changes after e04728f2

A third reviewer read every change to the tests and the checkers up to 5eea4c9c.

| Test | Change | Verdict |
|---|---|---|
| `dispatch/reference_model.py` | An end before the latest night needs the scores at the next night's arrival, in place of the previous ones | As strict. The comparison and its seeds are the same, and the rule is that of field.md. Seed 0 fails if the cloud ignores earlier scores. The model shares the limit of four scores per batch, so it cannot judge that limit |
| `test_records`, the scores of earlier releases | Five releases in 120 orders and two groupings, in place of three in 6 orders | Stricter. All must give the same bytes, and one release must still be dropped |
| Five tests that moved to `test_alarm_ends` | Four expected failures pass, and there are more cases | Stricter. Each earlier case has the same steps and assertions |
| `reopening_a_neighbor`, moved to `test_groups` | It passes, compares the groups' IDs, and closes the group | Stricter |
| The expected failures of a restored wait, a short last night, a partial import, a flood, a restarted gateway's windows, a follower without a limit, and forged statistics | The marks are gone | As strict, or stricter. The triggers and limits are the same. The flood still has 200 hellos per request, and may take 5% of the budget |
| `noise_trigger_hides_no_leaks` | The smooth noise left its five triggers | No bar was lost, but the strict expected failure could more easily pass by chance. It has all five again |
| Three expected failures of learning that may pass | They have the limits from before [the change for rounding](bugs/tests-depend-on-rounding.md) | They only record those limits, since neither result fails a run. The looser guards beside them are unchanged, and remain weaker than in 0.4.0 |
| `test_adopted_release_source`, `test_pretraining` | Their patches no longer meet a cache | As strict. The first leaves the cache of deployments empty |
| The checker's rollbacks, stages, deferred alarms, waits after a change and exit statuses (d791a53b) | [Exemptions are removed](bugs/checker-exemptions.md#the-allowances-of-05) | Stricter, each with a planted violation. A stage's count now omits revoked sensors, which no sample includes |
| The checker's other waits | Any command that adds rounds near the end may start one, and so may a rollback from the review to a labelled round | Looser, and accepted: cohorts.md allows both. Its sentence that a command starts a wait again is new, and describes what the checker already allowed |
| The checker's probe | A deferred report counts as synced | Looser for receipts, and right, since the node has synced it. Stricter for restarts, which must keep it |
| The checker's votes (c35cf2dd) | A round that waits may have 2.5 votes per sensor of the cohort, in place of 1.5 | **Looser, and accepted.** No promise or document states either figure. cohorts.md keeps an invitation valid for up to 5 rounds and refuses only uninvited votes, so 234 votes of 235 invited sensors are right. The votes still cannot exceed the invitations, whose limit is unchanged, and other rounds keep 1.5 |

Two new tests depended on their machine. The test of an import's owner failed under the umask 077, and that of `backup --timeout-s 10` gave a loaded machine only one attempt. Both keep their assertions.

## Tests that nobody had seen fail

Each fix was taken out of e04728f2's source.

| Fix | Without it |
|---|---|
| An unapproved release's note | Its test fails |
| Joined coordinates | All 6 cases fail |
| The format that 0.4.0 refuses | Its test fails for the cloud's table alone, and for the gateway's alone |
| The planner's worst hour | 5 of the grid's 32 cases fail, and so does the first test |
| A partial import's count | 1 of 3 cases fails, with 21 clips of 36 |
| The C `counter_id` | One test fails without its use for dates, and the other without its use for the ledger |
| The lost ledger | **The unit test passed** with the condition in `SensorProcess` reverted, since it reads only a flag. The new `test_lost_ledger.py` fails if a run without a budget never exits, and if it always does |

Ten fixes since 0.4.0 had no file in `bugs/`, and two of them had no test. All now have both. `replay-delays-after-restore.md` is open and names none.
76 files from before 0.4.0 name tests that have since been deleted or renamed, or name none. They were left as history.

## Arguments that no fix exists

An argument needs two histories with the same inputs that need different answers, or the loss of every copy.

| Case | Verdict |
|---|---|
| A gateway reaches nobody who knows the lower duty cycle | Holds. Without the command, P10 needs that airtime; P12 does not, since it requires a cloud node. It assumes that no sensor has heard of the limit from the other gateway, since a sensor could carry a signed value too |
| A cloud node that was cut off overrules a partner | **Fails.** An honest and a lying partner give the same inputs only because the value is unsigned. An honest one could forward a cloud node's signature, in a message that no sensor sees. The gateway keeps 0.5 in place of 0.05. P13 no longer excuses that |
| A stolen cloud key's header names other witnesses | Holds. A log that enrolled those gateways, and replaced the key afterwards, leaves the same header and the same running keys, and there the restore must wait. The authority cannot decide, since its copy can be outdated. In a run, the restore waited, and succeeded once the lying gateway was stopped |
| Version numbers repeat: the clock returns to the lost restore's time | Holds for the repetition. It fails for the sensors' lasting refusal, since they hold a copy of the number. Two minutes after such a restore, they still held the lost log's versions |
| The lost log was faster than the clock | **Fails.** A higher index is right in both histories, and a log could limit its own rate. Five quick entries show it |
| Both copies lack two restores | Not such an argument: a higher index is right in both histories, and the count of ranges follows from our 32 bits and 2²⁴. It was already a known issue, and left the fault model |
| No read passes after two restarts, with no gateway up | Holds. Its expected failure can therefore never pass, and stays only as the earlier bar |
| The same, or an entry in flight, with 41 to 59% of the gateways up | Not covered, and no test showed it. With 4 of 7, both fail; with 5, both pass |
| A device that powers off runs for two hours after a lost ledger | Holds. It may not transmit, so two hours without power equal a reboot with a clock step. P6 forbids counting them, and P10 forbids never draining the ledger |

## The promises

`docs/reference/promises.md` was compared with that of 0.4.0, and with the brief.

| Promise | Finding | Now |
|---|---|---|
| P5 | Less than the brief, as in 0.4.0: it omitted attackers that are concentrated in a few districts. `robustness.md` excused fewer than 120 clips, and every sound that they lack, although measured losses there have no argument | It has the brief's words, and those cases are called known issues. The README already had their rows |
| P10 | Narrower: a stage could wait "unless its labels rule out a loss". The argument covers only a lying tenth, and small gains wait too | It has 0.4.0's words. The README already had the row |
| P11 | Narrower: a node with a quorum could answer `alarms` without an acknowledged command. It could wait or fail, as `evaluate` does | The exception is gone, and the case is a known issue. Its test covers a late derivation, not a copy in progress. The events of a lone node stay excepted, as in 0.4.0's API reference |
| P13 | Wider than in 0.4.0, but see above | One more known issue |
| P12 | Wider: a rollout defers only faint leaks, and for a bounded time | Unchanged |
| No label is lost | It now excepts the loss of all cloud disks, as 0.4.0's guide did. An import that no gateway has yet received has then lost every copy, and a restore is a request for the backup's state | Unchanged |

The other promises have 0.4.0's words. Their limits beyond the brief are a lying gateway (P3, and P10 as a known issue), and the fault model's cases of old and lost disks (P1, P2, P6).

## Release 0.6.0

A reviewer who wrote none of the code read every change to an existing test, checker, harness and promise since 0.5.0. A verdict rests on reading unless it names a run.

### Strictness that was put back in 0.6.0

| Test | What was lost | Now |
|---|---|---|
| `backhaul_outage_past_noon` | It gained the gateway's times of receipt when the usual time of day was [deleted](recorded-dates.md). All three cases of 0.5.0 lack those times, and fail now. A gateway that restarts twice in an outage lacks them too | The three cases are expected failures, with a known issue |
| `keeps_the_wait_of_a_lost_retrain` | Its upper bound, so any wait passed | The wait may not exceed that of the lost `retrain`. It passes |
| The lying gateway in a restore | Its successor had no cohort, so it covered no restore that waits | `does_not_change_the_wait_of_a_cohort` passes, and fails if the leader takes the highest claim |
| `equally_wrong_server_clocks` | It now selects the gateway with the latest token. The test of 0.5.0 fails on this code at −240 h | That case is an expected failure too. The bug is not new: with the other gateway, 0.5.0 and this code both fail at −5, −26, −60 and −240 h |

### Weaker in 0.6.0, and accepted

| Test or promise | Change | Why it stays |
|---|---|---|
| A restored schedule | Its first round closed within 1.5 periods, and now waits for the signal or the longest sleep. The promise and the checker of progress say so | [The recovery of the cohort's position is deleted](one-wait-rule.md), and the changelog names the cost. The tests require the exact wait, and then every invited vote |
| `test_early_start`, `test_next_cohort`, `test_missed_share`, and one test each of the commit window and of shortened sleeps | Deleted | The early start is gone. `test_waits` requires every invited vote after `retrain`, a clock step and seven changes, and keeps the turnout rule |
| P11 | Restarted nodes without a quorum of gateways now answer `alarms`, marked as not current, where they failed | P12 needs that answer. They compare their logs first, so only old disks can hide a revocation. A test requires that a node without a complete peer still refuses |
| `test_plan` | Its fleets have a common broadcast channel, the new default. Without it, seeds 0 and 15 of `fit_the_duty_cycle` are refused | 0.5.0 accepted such plans and then missed P10. The changelog has the step |
| `test_keys` | A cluster without report keys admits no report, where it admitted unverified ones | That mode is deleted. The test requires that the true reports arrive once the keys do, and the changelog has the step |
| The C sensor's size | 240 and 104 kB, in place of 224 and 96. The image omits version 0's levels, as one from `init` does | Those are this release's budgets. The stack has a new limit, and the larger vote is measured too |
| The tests of imports and first scans | Clips from before the first scan raise no alarm, and a correction needs `--correct-dates` | That is the [new design](recorded-dates.md). Three known issues left with it: two tests pass with that option, and the third's trigger, `import --alarms`, is gone. Its other half had no test; `from_between_scanned_ones` now shows that `evaluate` counts such clips |
| `test_mixed_releases` | It waits for a release's computation before the timeout of its delivery starts | The test is new, and P10 starts at the deployment. `download` only polls for the same job, and the delivery keeps its timeout |
| A weak push, a drift of few leak holders | 6 of 9 seeds must pass, where 11 of 12 did | They replace expected failures that could fail no run |
| The tests of programs before 0.4.0 | Deleted: a client without sections or a user agent, and the deletion of `fleet.secret` with its alert | That code is gone, and the changelog has each step |

### As strict or stricter in 0.6.0

- `tests/conftest.py` makes every expected failure strict, and counts only an `AssertionError` of the test's body, or the type that the mark names. A failed `assert` in a helper of that body still counts.
- The deterministic simulation gains upgrades, signals and torn segments. A saved report may be in a synced segment, in place of a record. Its operator resends a restore's pages earlier, as the command does, with the same timeouts.
- The history checker charges slow sensors tenfold, and takes a checkpoint at each new plan.
- No existing signal family or scenario file changed, and the fleets are drawn as before. Who misses a round is now correlated over 190 s, with the same rate, so results with short periods differ from those of 0.5.0.
- `large_districts_leaks_within` and `damaged_metadata_brings_back` left the known issues with real fixes. Their remaining cases have rows and expected failures. The first has been shown only on the simulated clock.
- `in_an_outage_moves_no_stamped_clip` has one fixed case and one new expected failure, which 0.5.0 fails too. Two other expected failures gained a delay or more seeds, so that their open bugs still show.
- P12 gains a bound of 10 s. The fault model's new case, a jammed signal, delays nothing beyond P10.
- The tests of backups, segments, the dashboard, the fuzz targets and the plan's phases follow new interfaces with the same or more assertions.

### The later changes of 0.6.0

| Test | Change | Verdict |
|---|---|---|
| `tests/upgrade/test_cluster.py` | It waited for current alarms, after the first answer of a restore had failed the comparison under load | **Weaker, and put back.** The first answer must have every alarm and closure again, whatever its `is_current`, and the current one is checked too. The restores of 0.2.0, 0.4.0 and 0.5.0 pass; the other cases were not run |
| `report_storm replay` | It no longer checked that no quiet sensor is listed, and no reason is recorded | **Put back.** It passes with 4,000 sensors. Larger fleets were not run |
| `test_later_model` | It waits for the longest sleep, 96 s, in place of 30 s | Accepted. The test is new, and that is P10's bound. Nobody traced why 30 s once sufficed |
| The history checker's P10 | A wake without budget no longer excuses a delay | Stricter, with a planted violation. It exposed a known issue |
| `test_a_month_has_every_poll` | It turns the signal off | As strict. A new test bounds the month with the signal |
| `test_replays`, `test_replay_delays`, the load test's meter, the mutant `complete_copy_without_peers` | They pin the upload window, subtract broadcasts, or follow a signature | As strict: each keeps its scenario and limit |
| `test_restore_edge_cases`, `test_restored_reports` | An incomplete backup must fail | Stricter |

The review ends at 6645cd59. Of `benchmarks/`, it covers only `field`, `multi_machine` and the check above.
