# One broadcast of each round's version

**Problem.** Every voter downloaded its own copy of the version, so the busiest gateway's duty cycle set the round period. For `metro.toml` the plan needed 210 s, and 370 s with the recipe `self_training`, whose versions have about 5,000 bytes.
[An earlier estimate](broadcast-timing.md#broadcasting-each-rounds-version) rejected broadcasts because one forged fragment would send all voters back to downloads.

**Decision.** A voter still fetches first. At a busy gateway, the reply announces one broadcast, with the keyed checks that release windows already had, and a vote slot ([reference](../docs/reference/broadcast.md#rounds)).

## Options

| Option | Result |
|---|---|
| A signed header per round, with fragment hashes and the invited sensors, then slot requests and grants | It saves the voter's fetch, 0.06 of its 3.5 s (C). But rounds have no fixed grid, so a sensor needs a beacon to find the header. Labels, abstentions, outcomes, failover and the vote's keys would all need a second path |
| **Fetch, then listen, then vote** | Chosen. Vote counting, sessions and nonces are unchanged, the fetch is the slot request, and its reply gives the time to 8 ms. A forged fragment passes a check with probability 2⁻¹⁶ |
| Broadcasts at every gateway | Rejected. A voter must be awake three times in 40 s, not once, and a gateway with one voter would send more than before |

## The plans

The planner's period and effective votes in the last phase, with 2% labelled sensors and a duty cycle of 10%.

| Fleet | Recipe | Downloads | Broadcasts |
|---|---|---|---|
| 1,000,000 behind 200 gateways, 255-byte frames | `teacher` | 210 s; 398 | 90 s; 493 |
| | `self_training` | 370 s; 449 | 90 s; 461 |
| 200,000 behind 400 | `teacher` | 90 s; 398 | 90 s; 490 |
| | `self_training` | 150 s; 425 | 90 s; 524 |
| 20,000 behind 40 | `teacher` | 500 s; 288 | 200 s; 357 |
| | `self_training` | 800 s; 297 | 200 s; 344 |
| 200,000 at 4,800 bit/s | `teacher`; `self_training` | 570; 960 s | The same: a review's broadcast exceeds 30% of a sensor's hourly budget |

90 s is the planner's shortest period. It leaves 25 s for the fetches and 27 s for the slots.

## The timeline

`maskvote load-test`, seed 1: 5,000 sensors behind 4 gateways, `self_training`, 40 rounds of 26 invitations, 10% loss, 255-byte frames, outages of 190 s for 40% of the time, and 10% attackers. Each row is one run, so the attackers' share has a
standard error of 1.2 points.

| Period | Broadcast at; slots until | Slot, in votes' airtimes | Hours | Counted votes | Delayed rounds | Collisions | Attackers |
|---|---|---|---|---|---|---|---|
| 470 s | Downloads | | 6.22 | 866 | 0 | 988 | 13.2% |
| 90 s | 36; 84% | 1.5 | 1.66 | 788 | 2 | 3,211 | 12.6% |
| 90 s | 36; 84% | 3 | 1.73 | 805 | 5 | 3,504 | 12.7% |
| 90 s | 27; 75% | 3 | 1.63 | 801 | 1 | 3,347 | 13.5% |
| **90 s** | **27; 75%** | **5** | 1.60 | 816 | 0 | 2,407 | 13.0% |

The first guess, tight slots, was wrong. A vote of nine frames loses one in 60% of the cases, and its repair after a timeout of 2 s falls into the next slots. About a tenth of the votes still end after the deadline, and use the invitation's next round.

## The attackers' share

A sensor that is out during one round of 90 s is out during the next with probability 0.67, against 0.49 at 210 s. With two rounds per invitation, the attackers' share would rise from 12.2 to about 14% (C). Invitations therefore last one round longer
below 150 s. The cost: attackers who save their votes for one round can cast 29% of it, not 22% (C), and none of the two before.

In process, on `metro.toml` with `field`, seed 6001 and outages that span rounds, these are the releases' accuracy and recall at 1%. One seed has a noise of about 0.3 points. No attack there saves its votes.

| Recipe | Attack | Downloads | Broadcasts |
|---|---|---|---|
| `teacher` | `hide_pooled` | 93.1 / 69 | 93.1 / 69 |
| `teacher` | `preserve_errors`, on the labelled sensors | 91.8 / 67 | 92.4 / 69 |
| `self_training` | `hide_pooled` | 93.2 / 71 | 93.2 / 73 |

## What failed

- The object was first coded as for a sensor that holds version 0, which sets the flag for the held version. Every second-time voter then rejected it.
- The outcome of a sensor's previous vote was settled when the reply came, and the announcing reply has no version. A pending outcome was then overwritten by the next vote's. It is now settled again when the broadcast arrives.
- The poll interval is 44 periods, so shorter rounds multiplied a mid-sized fleet's idle polls. With broadcast rounds it is now 132 periods, and still at most 6 h.
- With a tiny model, the plan shortened the period for broadcasts, but the gateway found its small downloads affordable. The short replies then exceeded the duty cycle, and a failover lost votes. Downloads under 1,200 bytes now stay.
- Listening had the 40% of the budget that release windows have. A sensor with several votes in an hour then missed the broadcast and downloaded, which the ledger charges twice. It now has a download's share.

## Not built

Versions coded against a recent base, smaller models for slow links, and slow broadcasts for far sensors. Neighbors on one frequency alternate by the parity of their index, but no simulator has that interference. A voter whose primary is dead loses the first round of its invitation to the failover's 30 s.
