# Dating reports that are late, replayed or seen by one clock

## Problem

A report's arrival at the cloud was both its upper bound and its estimate, and arrivals merged by minimum. Independent tests broke that in five ways: a lone node with wrong gateways,
a suspended node, a slow backlog, an outage with unplanned wakes, and the replay after a restore. Two heuristics (the burst rule and the usual time of day) already patched the estimate,
so the design changed: an arrival now has three separate facts.

| Fact | From | Use | Merge |
|---|---|---|---|
| Arrival, with a flag if unconfirmed | A cloud node, or its proof | Upper bound | Confirmed first, then the minimum |
| Time of receipt | The gateway | Estimate only | The maximum, up to the arrival |
| Token | A cloud node, through the sensor | Lower bound | The maximum |

## When a time is confirmed

| Option | Result |
|---|---|
| Take the latest of all clocks | Failed in a prototype: a lone node cannot tell whose clock is wrong |
| Store nothing until two clocks agree | A lone node with a wrong clock would raise no alarm |
| A reading since the gateway connected | Passed the scripts in the prototype, but misses a suspension that the session outlives (reasoned) |
| A new reading for each upload | Right, and one more round trip each time |
| **The upload carries the gateway's wall clock; a new reading only if that disagrees** | Chosen. No extra message while clocks are right |

The cursor stays before an unconfirmed arrival, and the node reads the queue again once a later reading agrees. My first version stopped waiting for readings after one timeout,
until an upload was confirmed. With wrong gateway clocks none ever was, since nothing requested a reading: the repeated uploads stayed unconfirmed. A test with a gateway that reaches one node showed it.

## Bounds after a restore

Gateways replay up to 16 days, and a late arrival is too wide a bound for a label. Taking the gateway's time as a bound would let it mislabel clips. The receipt of an upload therefore has
an HMAC of each report and its arrival, under the token key, which survives the loss of a disk. It costs 8 bytes and a sequence number per report and cloud node, and one more write at the gateway.
The batch itself keeps the new arrival, since the alarms treat an old one as already evaluated.

## The gateway's time

A gateway counts from its last token with both of its clocks and takes the later result, since a suspension stops one and a step can set the other back. Reports before the first token
are corrected by that token's step. A liar can backdate a report only to the honest gateway's previous one, and not at all within a boot that the honest one has seen.
Delays under 10 minutes are not stored, so an ordinary record has no such column.

For reports without that time, the planned sleeps now apply at any speed of the backlog, if two tokens have confirmed a recent sleep and no arrival proves that a later one ended early.

## The record

The flags, delays and times of receipt follow the tables of 0.4.0 as an extension, which is omitted if it has only zeros. Nothing is migrated.
The tables stay sorted arrays instead of dictionaries. In 15,000 random steps of additions and merges, the new code gave the same bytes as the old.

| CPU on a heavily shared machine, for a record of 91 nights (`once`) | 0.4.0 | Now |
|---|---|---|
| Decode | 0.41 ms | 0.22 ms |
| Add a new report | 1.35 ms | 0.87 ms |
| Add a repeated report | 1.36 ms | 0.40 ms |
| Merge with a peer's record | 2.52 ms | 1.39 ms |

I expected a factor of three. About 150 NumPy calls and zlib remain, and the derivation that follows takes 4 to 9 ms, so the record is no longer what limits a morning.
Appending reports to the row without decoding it was only reasoned: nodes would compact at different times, and each difference costs a full merge on two peers.
