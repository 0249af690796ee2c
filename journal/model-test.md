# The model test of alarms

Independent tests found some twenty bugs in alarms, closures and labels, each with a script of its own. Examples could not cover their combinations, so `tests/dispatch/reference_model.py` states the rules
without nodes, cursors or reports. `python -m tests.dispatch.model_check` runs 45 random operations per seed on two neighboring sensors of the deterministic cluster. After each one, it compares the
stored nights, histories, actions, groups, list, silences, labels and refusals with the model, and every running node with the others.

| Kind | Operations |
|---|---|
| Sensors | Nights of five kinds with three schedules of clips, missed wakes, pauses of up to 30 days, rescoring |
| Operators | Thresholds, rollouts, revocation, key rotation, imports; acknowledge, close and reopen by alarm or group, with current or stale revisions |
| Not in the model | Split and repeated reports through either gateway; a cloud node that is stopped, paused, cut off, wiped or given an old disk; one wrong clock; a restart, a restore, and a start without the checkpoints |

`test_metamorphic_properties.py` has eight properties that compare the cluster only with itself. One holds only in part, [by design](closure-rules.md#labels-after-a-repair).

## On release 0.4.0

The model came before the fixes, then without rollouts, stale revisions and cut-off nodes. All of the seeds 0 to 39 differed:

| First difference | Seeds | For example |
|---|---|---|
| Labels | 12 | `no_leak` on a night that was not reported; no `leak` on the first nights |
| Silences | 10 | None beside a leak alarm |
| Actions | 10 | `repair_confirmed` without a night after the repair |
| List | 7 | A closed alarm in place of a silence; an open alarm missing |
| History | 1 | A leak alarm that became `uncertain` |

Many of these differ because a rule was ambiguous and has been decided since, so they are not 40 bugs.

## Each cause, put back alone

`--mutation` puts one cause back. CI runs these seeds with and without it.

| Mutation | First seed from 0 that differs | In |
|---|---|---|
| `local_cursors` | 6 | History |
| `start_rule_after_reinstatement` | 18 | History |
| `loud_above_zero` | 31 | Labels |
| `one_alarm_per_sensor` | 1 | Silences |
| `ignored_revisions` | 3 | A refusal |
| `deferring_rollout` | 0 | Labels |

So a cause that needs three operations in a row shows in only a few percent of the seeds, and a sample of six is no proof.

## What it found after the fixes

| Difference | Result |
|---|---|
| A rule or release undid a night's event | [A new bug](bugs/spare-clips-undid-events.md), older than the fixes |
| A paused node resumed a revoked sensor's alarm | [A bug](bugs/stale-log-undid-reinstatements.md) that the first fix of reinstatements had kept |
| A second release revised a rollout's nights | [A bug](bugs/second-release-alarms-on-past-nights.md). The test skipped that rescoring until the fix |
| A reinstatement raised no silence | The test was wrong: without `--now` it awaits the next version |
| Two events of one second linked their alarms | The model was wrong, and now has simultaneous events |

The same author wrote the model and the fixes, so an independent review compared the model with the documents. It found 11 disagreements. In ten, the documents were silent or imprecise, and now state the rule;
one of those is that a taken-up silence leaves the list when it ends. In the other, the model labels a confirming night up to noon, and the product only up to the verdict; no clip of the test lies between.
The review also noted rules that the model takes from the product: a group command's members, the refusal of an early repair time, and the rounding and window of the start rule. The model has no IDs or history for silences.

The nodes sweep every second and wait 3 s for a leader, which saves time. The rule is committed by the test, not derived. It has no staged release, no moved sensor, and no node that hears gateways but no peer.
A seed takes about 4 s of CPU.

## New seeds

1,800 seeds ran, and none differed: 4001 to 5600, and 5701 to 5900. The time ended before the rest of the 2,000. The fixes were still changing:
the seeds to 4350 preceded both corrections for [staged releases](bugs/staged-release-ended-alarms.md), and those to 5600 the second one.

Later fixes had about 1,900 further seeds from 6001 on, spread over four revisions. Two differed, and both were bugs: [9323](bugs/replay-ends-rescored-alarm.md) and [10045](bugs/rollout-ended-uncertain-alarm.md).
No larger sample has run since the second fix.
