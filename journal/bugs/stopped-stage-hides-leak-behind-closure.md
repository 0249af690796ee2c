# A stopped stage's loud scores kept a closed alarm from ending

**Found by** an independent test of the core.

**Symptom.** An alarm was closed as `no_leak`. A noisy staged release scored the next two quiet nights as loud, and a leak began. After the stop, the deployed mask scored them as quiet, but no new alarm started.

**Cause.** [An end before the latest night](several-rescorings-end-alarm.md) also needs the scores at the next night's arrival, and those were the stopped release's.

| Option | Result |
|---|---|
| Ignore every staged score there | A running stage's quiet scores could no longer [give way to the next alarm](closure-hides-leak-during-stage.md) |
| **Ignore a staged release's scores once another has replaced them** | A night counts with the deployed release's earlier scores, or with its first ones after the stop |

**Fix.** `EarlierScores._select_version`. It has no further cost.

**Open.** A restored log does not know that a discarded stage was stopped, so its scores still count in that replay. A test of this fix showed it on real nodes (`discarded_stages_loud_scores`).
Ignoring the replaced scores of every discarded release passes that test. We did not keep it: the log cannot tell such a stage from a discarded release that was deployed, whose loud scores must keep an open alarm from ending.

**Test.** `test_a_stopped_stages_loud_scores_prolong_no_closed_alarm`.
