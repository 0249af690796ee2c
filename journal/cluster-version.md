# A cluster version in the log

## Problem

Each of the first four upgrades had to stop every node, because a node spoke one backhaul format. With 200 gateways in the field,
the upgrade to 0.5.0 listed no alarms until 60% of them had the new release, and `status` called the others lost.

## Options

| Option | Verdict |
|---|---|
| Keep one format, and stop everything | No alarms for as long as the gateways take, which can be weeks |
| Raise the version by itself once all members support it, as etcd does | A gateway that is away for a month would hold it back, or be cut off without anyone deciding so. The operator also loses the way back at a moment that they did not choose |
| Negotiate each feature per session, without a version in the log | Stored formats and rules must be the same on all nodes, so something has to order their change against the entries |
| **A version in the log that a command raises, and a version per session** | Chosen. Installing and activating are separate steps |

## Design

- ALPN selects the highest version that both ends speak, before any message. A release of 0.5.0 offers only `maskvote/7`, so it needs no change to be recognized.
- A node sends a `ReleaseNotice` to each cloud node, because ALPN shows only the lower of two releases. Without it, an old leader called a half-upgraded cluster finalized. Only the cloud nodes' notices select the target, so a lying gateway cannot make a finalized cluster look unfinished. It can claim to be old, and the operator then stops or revokes it.
- The transport refuses sessions below the log's version, and remembers whom it refused. That is how `status` tells an incompatible node from a lost one.
- The leader checks its sessions while it builds the entry. It first waits 2 s if any node is absent, since a node redials within 0.8 s and would otherwise be cut off for a moment's disconnection. A node that goes back between the check and the commit is refused afterwards, or stops when it applies the entry.
- An absent cloud node does not block `finalize`: two nodes and the witnesses commit it, as they do any entry.
- From 0.5.0 the cloud nodes upgrade together, and no round closes until `finalize`. The cloud's store and the round messages could therefore change without a second implementation. The wait reuses the pause, which old gateways already understand. `finalize` ends the open round, so no vote of the old format is counted.

## What a later release must do

`upgrade_parts` and `migrate_table` convert at the start, which is one way. A later release must instead convert when the cluster version rises: log parts in the entry of `finalize_upgrade`, and local tables after that entry. Until then it writes the previous formats, also in fields with defaults, since an old leader drops fields that it does not know.

## What was deleted

| Code | Replaced by |
|---|---|
| Cloud nodes sealed the keys of a 0.1.0 log with the fleet secret in their bundles, on a timer of 0.1 s; a metric and an alert | `finalize` seals missing keys with the authority. `status` still asks for the deletion of a remaining secret |
| The refusal of command lines without a `User-Agent` | An upgrade step |

The conversion of alarms that 0.2.0 and 0.3.0 stored stays, because it opens stored data.

## Checks

| Test | What it runs |
|---|---|
| `tests/upgrade/test_mixed_releases.py` | The real programs of 0.5.0, from the repository's history. The cloud is upgraded, and then one gateway at a time, with a new leak, labels and two rollbacks behind old gateways |
| `tests/upgrade/test_next_release.py` | Real processes that go up to a next version and back, during rounds and reads |
| `python -m maskvote.simulation.deterministic --upgrades` | The same during all faults. 120 schedules had 1,634 upgrades, 804 downgrades, 70 finalizations and 27 refused starts, without a violation |

The next version of both tests changes no format. They show that the negotiation, the refusals and `finalize` work, but not that a future conversion is gated correctly.
