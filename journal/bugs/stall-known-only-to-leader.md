# Only the leader's memory knew of a stall

## Found

Independent tests of monitoring and of the clients' history restarted the leader of a delayed round: `status` said `healthy`, and
the page resolved. A test of votes cut the power of all nodes, and the saved votes of an extended cohort ended as `late`. A design
review read that a failed release never pages, because the alert takes the minimum over the nodes.

## Cause

The delay's reason, the attempt and a release's error were fields of the leader. Gateways repeated the attempt, but only from
memory, and the successor did not take it for a delay.

## Fix

Each cloud node stores the leader's latest `StallReport` and passes it on, also at the start of a session. A new leader adopts the
delay and retries at once; if no cloud disk has the report, the gateways' attempt still marks the round as delayed.

| Option | Why not |
|---|---|
| Log each delay | A round that lacks gateways also lacks the witnesses for that entry |
| Gateways store the attempt | Their median resists liars, but is 0 when the few that stayed up are a minority |

The leader's other memory was reviewed. Gateways resend uncounted votes, clients repeat queued commands, release jobs are in the
log, and a handover is only a cache.

## Cost

One synced row and a message between cloud nodes per delay.

## Test

`tests/cloud/test_stalls.py`.
