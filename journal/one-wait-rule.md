# One rule decides when a round waits

**Problem.** Tampered sensors never sleep, so a round whose invited sensors sleep is theirs. The leader predicted the sleeps in three ways: a simulation of each sensor's wake under two plans (`estimate_missed_share`),
extra polls for the next schedule's cohort ([the early start](early-start.md)), and the gateways' cursors after a restore. One function combined those from ten parameters, and 21 bug files concern it.
The wake-up signal makes the early start needless, and needs one plain fact from the cloud: which version has changed the invitations.

**The rule.** A version keeps the announced invitations, or it replans them. A version that replans waits once: for the signal if over 98% of the sensors listen, and otherwise for the longest sleep.
`cloud/state/waits.py` has it, and gateways learn it as `replanned_number`.

## What counts as a change

| Option | Result |
|---|---|
| Every change of the fleet or plan waits | The simplest. But each closed alarm adds a label, and a fleet of 1,000,000 has 200 visits a day, so a wait of 11 h would end with the next one pending. A schedule would advance by about one round per wait (calculated) |
| Changes stay pending until the schedule ends | A revocation cannot wait for hours |
| Adopt the new rates if they differ by under 5% | A cursor that runs 5% faster is 3.5 rounds ahead after 70 rounds, and an invitation lasts 2. All honest sensors would then miss the last rounds (calculated). That is why the old estimate needed windows |
| Keep the whole plan until enough has changed | A district that doubles would double its channel's load |
| **No cell's rate or vote limit rises unless the version waits** (`limit_plan`) | Chosen. A sensor then never wakes too late for its cell, only too early, which costs a poll. Nothing is predicted |

A plan that may only fall loses votes in two ways, and both are sums over cells. Revoked sensors' invitations go to nobody, which shrinks the cohort but gives attackers no larger share.
A sensor that moves to another cell sleeps by the old one, which does. The version replans when both together exceed 20% of a round's votes, the former limit, at which 10% attackers give 12.2% (calculated).

The schedule itself is compared round by round, for as many rounds as one sleep spans. It is unchanged if those rounds have the announced kinds, no shorter period and no larger cohort. That replaces separate cases for added rounds, an earlier review and a rollback.
It also covers one that the old rule lacked: a review that starts later adds labelled rounds, whose sensors already sleep until the review.

Two short waits remain, since replanning would cost a whole sleep. A command that ends a waiting round keeps its remainder, and the round after a long pause waits for an eighth of it.

## Measurements

`python -m benchmarks.plan_changes` makes seven random changes during a schedule of 150 sensors, on the deterministic network. Means over seeds 6001 to 6008:

| | Invited sensors that voted | Worst round of all | Invited per round | Simulated seconds |
|---|---|---|---|---|
| 0.5.0 | 96.6% | 65% | 24.5 | 173 |
| **One rule** | 97.9% | 76% | 23.1 | 161 |

A version of 1,000,000 sensors that adopts one revocation takes 22 ms of the leader's CPU, and took 43 (median of five builds of its entry, on a shared machine).

I expected more waits from the simpler rule. It waited less in two runs and more in one, since falling rates make no sensor late.

`python -m benchmarks.second_schedule --load-test` on real processes: 4,000 sensors without labels, 10% attackers, 20 rounds of 2,300 s, seed 6001, one run each.

| Honest sensors that only poll | Hours from `retrain` to 99% | Attackers' share of the review rounds' votes | Worst of those rounds |
|---|---|---|---|
| None | 16.6 | 11.3% | 18.7% |
| 1.5%, so the signal suffices | 16.7 | 11.3% | 18.9% |
| 10%, so the longest sleep is awaited | 27.2 | 11.2% | 19.3% |

Such a fleet waits twice, as it did in 0.5.0: its first round counts the local labels, finds none, and so moves the review forward. A self-trained model has no such round.

## The schedule as phases

The planner took a boolean for the kind of round, and the log had a second plan for the review. `Schedule` and the part `cohort_plan` now have a list of phases, each with its kind and steps.
`TrainingSettings` still encodes the list as two counts. Gateways of 0.5.0 patch their assignment's bytes, and old sensors read the same settings from their enrollment, so a stored list there would need a second encoding for good.
A schedule in another order than labelled and then review needs that encoding, and a list in place of `RoundUpdate.review_plans`.

For 300 random fleets and radios, the printed plans, the 53 refusals and every cohort's bytes equal those of 0.5.0. Three of four schedules on the deterministic network had the same voters, versions and times.
The fourth imports labels for half of 60 sensors in round 1, and now waits.

## Costs

- A restore during a schedule with a cohort always waits. It used to continue from the gateways' cursors if the fleet was not near a phase's end.
- A fleet in which over 2% of the sensors only poll waits for the whole longest sleep after `retrain`. From about 200,000 sensors, 0.5.0 waited a half to a quarter of that: [15.5 h against 11.0 h](early-start.md#measurements) until 99% hold the release. Such fleets save 7% of their idle polls.
- Sensors or a gateway that claim to poll can force that long wait, but no shorter one. A gateway's claim of listeners counts only up to its roster, and after any short wait a round needs half of its sensors.
