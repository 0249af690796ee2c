# Invitations follow rounds, and bound a sensor's votes

## Problem

The first release drew each round's cohort independently, with one SHA-256 per sensor and round, and had it off by default. The
target fleet then needed 3.3 to 5.5 times its busiest channel. With the cohort on:

- A tampered sensor that never sleeps used every invitation, and an honest one 60%, so 10% of the fleet cast 16% of the votes.
- Each attempt of a delayed round invited a new cohort and kept the old votes, so attackers accumulated votes during an outage.
- Every district got 4 invitations per round, so a district of 4 sensors voted in every round.
- The cloud could not afford to compute who was invited, so it could check neither the turnout nor a gateway's voters.

## What an invitation allows

Prototype, 200,000 sensors, 200 rounds of 600 votes, three seeds. Accuracy under the worst attack tried (94.1 to 94.2 without):

| Invitation | Plain mean | Robust rule |
|---|---|---|
| One round, drawn independently | 84.4 | |
| One vote, six chances | 89.1 | 93.0 |
| **One vote, two chances** | | 93.6 |

More chances equalize honest and tampered sensors better, but let attackers save their votes for one round. The product's two
chances are consecutive rounds, since a sensor that misses a wake retries one period later anyway.

In a small fleet each sensor votes several times, and consecutive votes need only a short delta. Prototype of the training loop,
1,000 sensors, 30 rounds of 130, plain mean, ten runs over five signal families, radio calculated without the release:

| Votes per invitation | Accuracy | Mean radio | Worst sensor |
|---|---|---|---|
| 1 in 2 rounds | 93.1 | 2.98 s | 6.1 s |
| **3 in 5 rounds** | 93.0 | 2.70 s | 6.3 s |
| Up to 5 in 9 rounds | 93.0 | 2.72 s | 7.2 s |

## Rounds or time

A sleeping sensor wakes at a time, not at a round, so my first design made an invitation a time slot. I did not build it. A step of
the leader's clock would put every sleeping sensor out of step with its slot, while attackers would stay in step. A delayed round
would also collect one slot's attackers per period, and after 50 periods of outage it would need about 30 more to dilute them.

With invitations by round, a delay only gives the same sensors more time, so the attackers' share falls. The gateway's wake delay
is a lower bound under any pattern of delays, and a delay costs each sleeping voter one early poll (0.06 s). The voters are then
exactly the invited sensors that are online, and the in-process runner needs no model of sleep.

A fixed cohort could stall if all of its sensors have failed or abstain. The round therefore borrows the next round's sensors each
time its delay doubles. Linear growth would invite half of the fleet after a two-day outage; this adds 9 rounds. That alone
was too slow for a cohort of 1 to 3 out of 8 sensors: a gap on the ring stalled one round for over 45 periods with nobody invited.
Adding 16 sensors at the first delay doubled such a fleet's datagrams, since every sensor then had to check back in each period. A cohort now has at
least 4 sensors, and a small one is extended by up to one round per period, which moves no wake.

## Ranks or hashes

Inviting a district's sensors in rank order gives exact counts, but one revocation then moves the invitations of sleeping sensors.
A keyed hash of the index does not depend on the other sensors. Its price is Poisson counts, which raise the standard deviation of
a channel's load by about 40% (calculated). Multiples of the golden ratio would have both advantages, but their order is public, and
an attacker could tamper with sensors that vote together.

Milliseconds per round in the cloud, best of 7 on a loaded machine:

| Sensors | List the invited | Close the round | Split by district | Plan, on a change | Plan's size |
|---|---|---|---|---|---|
| 1,000 | 0.2 | 0.1 | 0.03 | 1 | 0.8 kB |
| 200,000 | 0.6 | 0.2 | 0.3 | 21 | 17 kB |
| 1,000,000 | 3.0 | 0.2 | 1.6 | 61 | 84 kB |

A gateway evaluates its whole roster once per round, at the first request: 0.4 ms for 7,000 sensors. A second, scalar
implementation would have followed the voters exactly, for no measurable gain.

## Abstentions

A gateway could remember which sensors abstain and let them sleep. The turnout would then be votes over the others, and with 90%
unlabelled sensors the attackers alone would reach it after an outage. Abstainers therefore answer each round of their invitation
(0.06 s), which makes them a sample of whether honest sensors are awake.

## Tiny districts and strata

The prototype asked up to 20 votes of a sensor in a tiny district, which cost it 34 to 100 s. The limit is now 8, and these
extra invitations are at most a quarter of the cohort. In the prototype with sparse labels, inviting every sensor with a leak and 100
others kept the accuracy with 2 votes per sensor in place of 12, hence their half of the cohort.

## When a change makes the round wait

A label import, a revocation, or any other change of the fleet or the plan can invite sensors before the wakes that they were given, which favors
attackers, who never sleep. The leader estimates the share of the next rounds' invitations that would be missed, and adds that of recent changes.
Above 20%, the next round is extended by the longest sleep, and `status` says that it waits for sleeping sensors. So it is if the review will start sooner than they were told.
The share is of at least 16 votes per round, and a fleet of under 10 active sensors does not wait.
Commands with `--now` do not restart that wait; after several, the next few rounds can lack about a third of their votes.

With the default plan for 1,000 to 200,000 sensors, importing labels for 5 sensors or revoking 5 gives about 0 to 2%. Labels for 20% of the fleet cause the wait,
as does revoking half of 1,000 sensors or 10% of 10,000. Labels for 5%, or revoking 2% of 200,000, can cause it.
