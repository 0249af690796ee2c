# The rules of closures

An independent test found wrong labels or verdicts in over ten cases of plain dispatch work. Most had one cause: a closure used other terms than the alarm rule, or the time at which a node had logged something.
The invariant is now that labels and verdicts depend only on what the dispatcher entered and on reported nights. Options were reasoned, and the chosen ones are checked by the [model test](model-test.md).

## What is loud

| Option | Result |
|---|---|
| Above 0 | Under a negative threshold, a leak that raised an alarm can never fail its repair |
| Above the threshold | Under a positive one, fainter nights also raise alarms if they last, and would get `no_leak` |
| **Above the lower of the two** | Every night that can be part of a run that starts an alarm |

A rollout's provisional threshold is higher, so closures use the derived one meanwhile.

## Labels after a repair

| Option | Result |
|---|---|
| The time up to the closure | It includes nights that are not reported yet, and may be loud |
| Recompute the labels whenever a night arrives | Each release would rewrite its own training data |
| **Only the reported quiet nights** | Fewer labels |

A night whose usual clips are missing counts only if those could not change it. `--outcome leak` without a repair likewise ends at the last reported loud night, so a loud night that arrives just after the closure stays unlabelled.
Covering unreported nights would label a quiet one as a leak instead. That outcome reaches at least the night that raised the alarm: if a later release misses the leak, those are the labels that it needs most.

## The verdict

The prototype counted all loud nights after the repair, up to the next alarm. The verdict then depended on how the nights were grouped into reports: quiet, quiet, loud, loud confirmed the repair
night by night, and failed it in one report. Three loud nights in one report gave no verdict at all, since they started the next alarm. The nights are now taken in order, and the first pair decides.
Escalation and expiry still need an open alarm, because reopening an ended one would only add an event.

## A verdict and the imports

A verdict's labels must override the imports before the closure, and not those after it.

| Option | Result |
|---|---|
| Fill only unlabelled time | The earlier `leak` of the repair's evening stays |
| Override everything | It undoes a later import, which an operator may have meant as a correction |
| Compare the entry of the label in force with the closure's | An import that repeats a value leaves no row, and a compaction changes entries |
| **The closure reserves the later time, so that later imports are recorded, and the verdict's rows replace the reservation** | Exact, and undone with the closure |
