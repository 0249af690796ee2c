# Releases go to a sample first

**Problem.** Every release reached all sensors at once, on the evidence of a few hundred trusted clips.

## The mechanism

| Option | Verdict |
|---|---|
| Sensors keep two releases, and score with both | Needs a wire change, and a second mask in the C sensor's flash |
| **The sample takes the release as any other, and the cloud keeps the previous scores** | Chosen. Both sensors already score their last 16 nights again, so the radio format and the firmware stay as they are |
| Whole districts as the sample | Two gateways would own it, and it confounds the release with the pipe material |

- **A stop gives the deployed mask a new number,** since the sample accepts no lower one. The whole fleet downloads it, as after a rollback. Serving it only to the sample would leave
  two numbers for one mask in every later comparison. The alarm rule is carried over, or a large fleet's alarms would wait for the rollout.
- **A sensor gets the staged release only once it holds the deployed one.** Otherwise a stage that follows a release closely has no pairs.
- **A later candidate waits for the verdict, as a job.** If it replaced the staged one, the sample's two latest scores would both be of staged releases, and the gate would have compared it with the wrong release.
- **A timeout decides nothing.** Whoever can withhold reports could force any default verdict. The stage goes on, and `status` asks the operator.
- **A restore does not resume a stage,** which may have been stopped after the backup. The candidate waits for `approve`.
- **Labelled sensors are sampled more often.** With labels at 2% of the sensors, a uniform 2,000 would have 40.
- **Labels from before the release count,** unlike in `evaluate`: at a stage there are no others. That favors a release that has memorized them.

## The statistic

The liars report the opposite of their claim under the deployed release, and then the claim, so each contributes 100 points. A plain mean moves by 10 points.

We compared estimators on trained versions of 400 sensors (four families, seed 1), with 200 in the sample; `python -m experiments.stage_statistics` repeats that.
Each got the limit at which it stops 3% of the opposed releases that are 0.5 to 3 points better. The figure is the share of vouched releases, 5 points worse, that it then stops.

| Estimator | Stopped |
|---|---|
| by label: mean | 0% |
| by label: mean, clipped to 25 points | 2% |
| by label: mean, clipped to 10 points | 30% |
| by label: signs | 36% |
| by label: winsorized mean | 11% |
| by label: trimmed mean | 41% |
| by label: trimmed mean of soft scores | 50% |
| by sensor: trimmed mean | 76% |
| **by sensor: trimmed mean, leak holders apart** | 81% |
| by sensor: the same of soft scores | 83% |

The first guess was a clipped mean. It fails, because real differences have long tails: half of the sensors have none, and a few lose most of their clips.

We then built the trimmed mean of each label, and blamed its misses on losses at few sites. That was wrong: the quantiles showed that a third to a half of the sensors had lost something. The trim was paid twice, since
different sensors are worst in each label, and a shift of the threshold looked like a loss in one label and was trimmed as a gain in the other. One value per sensor has neither fault. With 400 sampled of 800 sensors, 66% of the
releases 5 points worse and 94% of the better ones passed before (seed 3031), and 17% and 99% after (seed 3032). Soft scores add little, and need each clip's score, which a report lacks.

- **The labels decide a sensor's pool, not its reports.** Otherwise all liars could join the smaller pool, or invent clips for labels whose clips honest sensors have deleted.
- **The 60% turnout must last for one sleep.** With the stage's age alone, the first sensors to return from an outage decided.
- **Rejected: no verdict from a pool that a tenth of the fleet could own.** With labels at 2% of the sensors, accuracy would never count, even without an attacker.

A loss that is spread over the sensors is found reliably. These are the shares stopped of 300 scripted releases (`tests/field/scripted_scores.py`, seeds 0 to 299), with a third of the sensors at a leak:

| Labelled sensors in the sample | 5 points worse, vouched | Equal, opposed | 1 better, opposed |
|---|---|---|---|
| 50 | 50%, and 28% undecided | 6% | 1% |
| 100 | 81%, and 8% undecided | 12% | 2% |
| 200 | 95% | 21% | 1% |
| 600 | 100% | 25% | 0% |

Trimming halves the loss, to 2.7 points, and opposing liars move an equal release by 1.1, hence the limit of 1.5. Where the two errors compete, it prefers to keep the deployed release.

## Deploying needs evidence

The rule above deployed whatever it did not stop. On seed 4001 and seven families, these shares of the trained versions that are 5 points worse were deployed:

| Sensors | Labelled | No liars | A random tenth vouches | A tenth vouches, leak holders first |
|---|---|---|---|---|
| 800 | All | 4% | 20% | 65% |
| 200 | All | 19% | 33% | 59% |
| 800 | 30% | 15% | 29% | 94% |
| 800 | 2% | 94% | 93% | 94% |

We had rejected "no verdict from a pool that a tenth of the fleet could own", because accuracy would then never count with few labels. The last row shows that it hardly counted anyway.

The trimmed mean still stops a release. To deploy one, the stage must now rule out a loss. It drops only the most favorable sensors, as many as a tenth of the *fleet* could be among the sensors with leak clips or among the others,
in the worst of six divisions. The mean of the rest, less two standard errors, must be above a limit. Every cell of the table is then 0%.

- **Its pools follow the reports.** Our first version took them from the labels, as the trimmed mean does. Liars could then invent leak clips whose scores do not change, stay below the trim, and dilute the loss.
- **Each label's variance includes an unseen sensor that has changed by 50 points.** A handful of sensors without any change would otherwise have no error.
- **A loss in the plain mean holds the release,** from the first stage on. A tenth that opposes a better release gives the same reports as a release that fails at those sites, so 99% of such releases now wait, where 98% were deployed.
- **With labelled leaks at a tenth of the sensors or fewer, accuracy cannot stop a release either.** It waits.

**Labels that the release has trained on** still count, since a stage has no others. We measured the bias instead, as the gain over version 0 on the sensors' clips less that on test clips, for three families with 100 and 200 sensors:
0 to 1.8 points after one schedule, and 0 to 2.4 after three. So the limit must also hold back a release that *appears* 3 points worse. Shares deployed, on seed 1:

| Limit | 3 points worse, lying leak holders: 200 sensors | 800 sensors | 0.5 to 3 better: 200 sensors | 800 sensors | 800, with 30% labelled |
|---|---|---|---|---|---|
| 4 | 3.9% | 17% | 57% | 71% | 26% |
| **3.5** | 0.6% | 3.9% | 52% | 70% | 19% |
| 3 | 0.1% | 0.3% | 47% | 69% | 12% |

At 3, only 38% of the scripted releases that are equal deployed with 500 sampled sensors, against 77%. [Operations](../docs/operations.md#stages) has how many better releases wait. Nearly all of `field` and `utility` do, even with complete labels,
because 13% of their sensors have a leak. Liars who sit exactly at the harmed sites can still hide a loss, since those sites have no other witness.

The bias grows as the fleet shrinks. With 100 sensors and three schedules it was 2.9 points, which `test_stage_does_not_favor_a_version_on_the_labels_that_it_was_trained_on` shows as an expected failure.
