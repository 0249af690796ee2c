# Review rounds on the cluster

[review-rounds.md](review-rounds.md) has the algorithm. The cluster added three problems: sensors sleep for hours, the cloud does not know which of them have labels,
and firmware of 0.3.0 must keep voting. Numbers marked *estimated* come from the planner or the message layouts.

## Changing the cohort in mid-schedule

Labelled rounds prefer labelled sensors, and review rounds must not. A sensor is told its next wake up to 44 rounds ahead.

| Option | Cost | Result |
|---|---|---|
| Two schedules, as the prototype had | The second waits for the longest sleep: 4.3 h of a 9 h job at 200,000 sensors (estimated) | Rejected |
| Change the rates without waiting | Sleeping sensors miss their invitations, so attackers decide the first review rounds | Rejected |
| An equal cohort in all rounds | With 2% labelled, a cohort of 800 has 16 labelled sensors | Rejected |
| **One schedule, with the review's plan announced from its start** | About 120 bytes per district and version on the backhaul (estimated) | Chosen |

The review's ring has its own key, and its cursors start at 0, so a label import moves none of its invitations. Gateways give the earlier of a sensor's two wakes, even if the
labelled one is past the last labelled round. That costs at most a poll, and keeps a delayed or repeated labelled round able to invite further sensors.

## Labels that only sensors hold

`init` precedes every import, and a sensor's `labels.csv` never reaches the cloud.

| Option | Result |
|---|---|
| No import means no labels | A fleet with complete local labels would lose its labelled rounds |
| Any voter shows labels | In a fleet without labels, attackers would be all voters, and would train the teacher alone |
| A flag in every poll | A census takes a poll interval, and needs a new report |
| **The first round's abstentions decide** | Chosen. It needs no message. P4 keeps attackers below a third of the answers, so only a larger share counts |

If that round has a few votes, they are counted, but the teacher is the version before them. Discarding them would have made honest votes late.

## Abstentions

A sensor sets the abstention flag before it knows the round's kind. A section that says "I can review" would add 2 bytes to every poll of 98% of the fleet. Counting the second
abstention of a round fails, because a lost reply causes one too. So a session with sections reviews by default, and one bit says that it cannot.

The first scheduler set that bit whenever it had no vote. A sensor that received too few labels in a labelled round then abstained from the review. The directed tests missed it;
22 of the first 240 fault schedules with review rounds showed it.

## The teacher at gateways

Gateways keep it only in memory. They serve no sensor before the cloud has answered their boot's nonce, and that answer can carry it. This avoids a table, its repair and a migration.
A version is not certified before its teacher is, so no gateway opens a review round without one.

## First runs on real processes

`scenarios/utility.toml` and a tenth of it, with seed 3001. These runs precede the teacher's retraction and the limit of 25 review rounds. Neither had a delayed round or a violation.
The review gained nothing against this overt attack.

| Sensors | Labelled + review rounds | Version 0, teacher, release | Recall at 1% | Radio per sensor | Hours | Busiest channel in a review round |
|---|---|---|---|---|---|---|
| 20,000 | 48 + 32 | 88.7, 92.9, 92.2 | 71 | 2.82 s | 11.9 | 37% |
| 200,000 | 70 + 47 | 87.9, 92.6, 92.3 | 69 | 1.90 s | 14.9 | 36% |
