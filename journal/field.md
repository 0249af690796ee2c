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
