# When a round may close

## Problem

One vote at each of 60% of the gateways closed a round. After a cloud outage honest sensors were backing off and attackers were not, so two
outages cost 3.3 to 6.5 points. The earlier checks ran attacks without outages, and outages with synthetic votes, so neither saw it.

## Turnout

| Share of the invited that must answer | Attackers' largest share of a round, at 10% | Cost |
|---|---|---|
| None | 100% | |
| **A third** | 30% | None until 44% of the fleet is unreachable, at a 40% miss rate |
| A half | 20% | Delays once 17% is unreachable, well before the gateway quorum does |
| A share of the recent turnout | Unbounded: a slow decline lowers the bar | State to replicate |

These figures are calculated. The cloud computes the invited count itself, and caps a gateway's claimed abstentions by it. Abstentions
count as answers, or a fleet with 90% unlabelled sensors would never close a round. With small cohorts many districts have no invited sensor, so
their empty reports count toward the 60%.

I first checked the turnout after a pass had ended. A large district on a slow line was then omitted in every attempt, and the round never closed.
Turnout is now part of the pass's quorum, so the leader waits for that district.

With 600 sensors, 10% attackers and two outages of 13 periods, accuracy was 91.4 against 91.7 without attackers, and with one outage 93.5 against 93.7.
Every round after an outage had at least 533 of the 540 honest votes.

## Deadlines without wall clocks

A version's deadline is in Unix time. If its leader's clock was a day behind, the next leader closed a new schedule's first round while the fleet slept.

| Option | Why not |
|---|---|
| Each cloud node times the round from the commit that it saw | A restarted node has seen none |
| A new leader always starts a whole round | A failover at the deadline would cost a period |
| **The median of the gateways' monotonic countdowns; a whole round if most have none** | |

The gateways also supply the attempt number, on which invitations depend. A round whose entry committed only after an outage now gets
its whole period too, which is why the turnout rule rarely had to act in the runs above.
