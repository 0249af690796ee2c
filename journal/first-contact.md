# The first schedule's wait

## Problem

Round 1 lasts while the sensors are switched on: 5.4 h for 1,000,000 sensors ([3.4 h](early-fetch.md#the-shorter-time-for-first-contacts-was-withdrawn) when the figures below were calculated), and 1.5 h for 200,000 labelled ones. Two further waits came on top of it.

- A sensor gets its labels only after its first report. One that round 1 invited therefore abstained at its first contact, and was not asked again in that round, which left it to the attackers. The simulator avoided that with a pass of reports before time 0, which took another 1.7 h.
- `init` knows no labels, but the simulator's first entry has the strata. A real `labels import` changes the invitations, so the rounds then waited for the longest sleep, up to 12 h, even if no sensor had been switched on. No simulated run showed this.

## Changes

A sensor that abstains early in a schedule's first round returns three periods before the deadline. A long round 1 gets 10 minutes and two periods for that. The simulated sensors of such a fleet report with their first fetch, as real ones always did.
**The gain below is thus mostly a correction of the simulator,** which the product's change makes possible without a loss of votes.

12,500 labelled sensors in districts of up to 7,000, 30 rounds of 200 s, 10% attackers, seed 4001, one run each:

| | Hours | Radio seconds | Attackers' votes in round 1 | Busiest channel |
|---|---|---|---|---|
| A separate pass of reports | 5.13 | 1.19 | 11 of 97 | 17% |
| One pass, and the voters return in the last period | 3.65 | 1.12 | 11 of 65 | 26% |
| **One pass, and they have three periods** | 3.75 | 1.13 | 11 of 93 | 26% |

Small fleets keep the separate pass, since their round 1 is too short for the labels' round trip.

While at most 5% of the sensors have made contact, a command's version starts the first contacts again, and waits for no sleeping sensor. An import then applies at once. That is the state which the simulator starts from. The leader's
table of contacts may lag, so those rounds need the turnout of an [early start](early-start.md#when-the-prediction-fails). Attackers who make contact first can only force the longer wait. An immediate command after that point
used to drop the rest of the wait for first contacts, and now inherits it.

## What stands in the way

**An import after the sensors have made contact** still waits for the longest sleep: 12 h in place of none for 1,000,000 sensors. The newly labelled sensors get their labels at their next poll, and nobody knew in time that they should poll sooner.

**Rounds cannot overlap the first contacts for free.** The period is as short as the largest gateways' airtime allows. By the plan's figures for 1,000,000 sensors, of a sustained duty cycle of 9%:

| Busiest gateway | First contacts alone | With labelled rounds | With review rounds |
|---|---|---|---|
| No failure | 7.0% | 12.0% | 9.4% |
| After a failover | 9.0% | 16.0% | 13.0% |

Slowing the first contacts to the airtime that the rounds leave would save about 1 h of 6 (calculated). To give the attackers no share, the invited sensors would have to be switched on first, in a secret order, by a timetable for each sensor. I did not build that for a wait that a fleet has once.
Starting with the small districts, which finish first, would multiply the share of the attackers in them. Starting at 70% of all sensors raises it from 16% to 21% (calculated).
