# Where labels, alarms and statuses are kept

## Problem

Labels and alarms must survive any node, and must not slow a round. Each log entry costs a sync at every gateway.

## Labels and alarms

The first plan was a replicated store beside the log, with only hashes in it. But a witness stores only an entry's header, so a
part already is that: two cloud nodes hold the rows, and the entry holds their hash. Parts also get catch-up, repair and backup.
Alarms share one entry per tenth of a period. That wait made a backlog of 20,000 alarms take 100 s, so a large batch now skips it.

Every entry lists all parts, and a changed part is rewritten whole. One part would rewrite all labels at each import, and one per
import would add 40 bytes to every later entry. Chunks that absorb their predecessor unless it is 8 times larger need 3 parts for
100 imports.

An import stores only its difference from the labels in force, since operators export cumulatively. Resolving a million rows took
6 s on the leader's event loop, longer than an election timeout. It now runs in a thread first. Every million rows, overridden and adjacent
ranges are merged: an export that extends each sensor's range daily would otherwise reach the limit in 50 days.

A sensor tells both gateways of an alarm itself, for one more exchange. A copy between the gateways would be free on the radio,
but would let one lying gateway hide it.

## Statuses

Summing score bins per district at the gateways would be smaller, but fails three ways: a sensor may report to either gateway, so
sums count it twice; silent sensors and label cursors need a row per sensor anyway; and a histogram cannot say whether the same
sensor is high on consecutive nights, which decides the false-alarm rate. Rows are 52 bytes, or 10 MB for 200,000 sensors. Each
status repeats the last 16 nights, so rows merge by age, a loss heals the next night, and a new release is calibrated at once.

Gateways send them to all three cloud nodes, paced by the round trip. Sending only to the leader would put 10 MB behind each failover.

## Measurements

With the [second design](operating-point.md#the-second-design) of the alarm rule, before its backstop and limits were restored
(`python -m benchmarks.field.nights`, setting 1):

| | Seed 911 | 911, 10% lying loudly | 913 | 912, no survey after the alert |
|---|---|---|---|---|
| False alarms per 1,000, old; new season | 1.3; 0.9 | 1.1; 0.9 | 0.7; 1.2 | 0.7; 1.8 |
| Leaks found in 3 nights | 43 of 53 | 35 of 45 | 55 of 67 | 41 of 51 |
| Accuracy in the new season, before; after retraining | 83.8; 89.1 | 83.1; 88.2 | 79.1; 84.6 | 80.8; 82.4 |

Retraining needs no-leak labels of the new season. Under the first design, crews brought them back from its false alarms, and liars
cut the gain by suppressing those. Now the rule suppresses them itself, so the benchmark's crews survey 5% of the sensors after the alert:
about as many visits as those false alarms took. The gain is still lower than before.

### The first design

All use synthetic sounds, one clip a night, and the setting 1. `python -m benchmarks.field.nights --seed N` runs 2,000 sensors for
30 nights on real nodes, with 15 kills or disk wipes. The season changes on night 21, and the fleet then retrains.

| | Seed 901 | 902 | 903 | 901, 10% lying |
|---|---|---|---|---|
| False alarms per 1,000, old; new season | 1.3; 5.4 | 1.2; 6.7 | 1.1; 5.4 | 0.1; 0.2 |
| Leaks found in 3 nights | 41 of 51 | 49 of 55 | 30 of 42 | 25 of 48 |
| Accuracy in the new season, before; after retraining | 78.8; 87.2 | 73.9; 87.4 | 79.2; 88.6 | 77.0; 78.2 |

Each run alerted on night 21 and lost no acknowledged label or alarm. Status added 0.025 s of radio a day.
An offline replay of 10,000 sensors followed 396 leaks without a cluster:

| Signal family | False; uncertain alarms per 1,000 | Leaks found in 3; 14 nights | With 10% lying |
|---|---|---|---|
| `builtin` | 0.9; 0.1 | 77%; 88% | 61%; 79% |
| `field` | 1.2; 1.5 | 67%; 90% | 60%; 90% |

At the default setting, `builtin` gets 0.13 and `field` stays at its limit of 1.2.
