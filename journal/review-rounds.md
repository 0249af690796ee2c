# Review rounds

**Problem.** With labels at few sensors, attackers cast most votes. In hard cases with 240 or 400 trusted clips, 13 of 30 deployed models lost over 3 points,
and [three rounds of tuning the filter](bugs/few-labelled-sensors.md) had not helped.

**Decision.** The labelled rounds give only a teacher. All sensors then vote with equal weight on labels that they infer, under the unchanged rule.
[Learning](../src/maskvote/training/review_votes.py) has the design, and [Robustness](../docs/reference/robustness.md#few-labels) the results. Unless stated, figures below are last versions on tuning seeds.

## The prototype

Attack-free / attacked, means of three seeds. The first two cases have 60 and 40 trusted clips.

| Design | `basis_noise` | Every leak holder attacks | Uncovered material, a fifth labelled |
|---|---|---|---|
| 0.3.0 | 85.7 / 80.2 | 87.9 / 82.3 | 80.3 |
| A stronger version 0 alone | 85.9 / 82.5 | 90.2 / 85.7 | 86.3 |
| Review rounds alone | 87.5 / 83.7 | 89.3 / 87.7 | 79.0 |
| That version 0, the plain mean, and a jury of sensors as the gate | 84.8 / 80.7 | 85.0 / 81.8 | 89.0 |
| **That version 0 and review rounds** | 86.9 / 85.4 | 90.4 / 88.7 | 84.3 |
| without labelled rounds | 84.9 / 84.1 | 87.3 / 85.4 | 75.0 |
| without the rule's mode for few voters | 86.9 / 85.2 | 90.4 / 88.7 | 79.1 |

- In one schedule with equal weights, unlabelled sensors outvoted the labelled ones about an uncovered material: 71.6 against 86.1.
- Labels from the current version alone drifted, from 79.5 to 75.7.
- Presuming that every clip is leak-free gained 1.3 where leaks are rare, and lost 8 to 12 where 28% of the clips are leaks.
- The best of seven jury statistics passed 0 of 15 harmful models, but withheld 26 of 54 good ones.

## The sensor's vote

The prototype used NumPy's generators, all shared clips and a linear solver. The product has public random words, 8 sounds that the cloud has preprocessed, and a closed-form line fit.
Each row changes one thing in its block's first row: 20 review rounds with the plain mean from a fixed teacher, means of seeds 1 and 2. Differences under 0.4 are noise.

| Change | `independent_a` | Its teacher poisoned by `site_hiding` | `field`, 2% labelled | `hydrophone` | Uncovered |
|---|---|---|---|---|---|
| The teacher | 91.1 | 85.0 | 90.4 | 93.0 | 85.2 |
| *Frozen labels, as in the prototype* | 91.9 | 90.8 | 91.3 | 93.6 | 84.7 |
| The true labels, as a bound | 92.0 | 91.9 | 93.3 | 94.5 | 89.8 |
| **Half of each margin from the current version** | 91.7 | 91.4 | 92.6 | 94.0 | 84.3 |
| **A prior for one run of leaks** | 91.9 | 90.7 | 91.4 | 93.2 | 84.3 |
| Version 0 alone where it has more alarms | 91.9 | 91.2 | 90.0 | 92.7 | 84.9 |
| Hard labels | 91.8 | 90.9 | 91.4 | 93.6 | 85.0 |
| The shared clips' vote as a prior | 91.9 | 90.8 | 91.2 | 93.4 | 84.2 |
| All 32 clips in each vote | 91.9 | 90.7 | 91.2 | 93.3 | 84.8 |
| *With half from the current version* | 91.7 | 91.4 | 92.6 | 94.0 | 84.3 |
| With 0.8 from it | 91.8 | 90.9 | 93.0 | 94.4 | 83.3 |
| Margins raised by 0.7 | 91.8 | 90.7 | 90.1 | 93.0 | 85.4 |
| Margins relative to the site's quiet clips | 92.1 | 91.4 | 90.3 | 92.5 | 85.7 |
| **Fainter transplants** | 91.8 | 91.4 | 93.3 | 93.4 | 83.1 |
| No use of version 0 | 91.8 | 90.4 | 93.0 | 94.5 | 85.1 |
| 40 rounds | 91.9 | 91.3 | 92.3 | 94.1 | 84.8 |

The prior for runs gained 3 points of recall at 1% false positives on `field`, and no accuracy. We had expected more. On `utility`, no variant gained over 0.4, not even the true labels.
**Whatever removes a noisy site's false alarms also erodes an uncovered material**, since both are frequent, weak alarms at some sites. Keeping the teacher's number of alarms at such sites
gained 1.0 there, and lost 0.8 on `field`. We chose for `field`, because `trusted add` removes the other cause.

## The schedule

With the real rule, on seeds 1 and 2. In the first two columns attackers are 9.6% of the fleet and 60% of the labelled sensors, and 60% of the districts report; attack-free is 92.0.

| Change | `site_hiding` | `informed_noise` | `field`, a tenth labelled: attack-free | All of them attack |
|---|---|---|---|---|
| None, with slightly louder transplants | 89.5 | 89.5 | 92.5 | 89.4 |
| The full learning rate | 89.6 | 90.1 | | |
| 18 labelled and 32 review rounds | 89.6 | 89.9 | 92.4 | 90.4 |
| **Retracting 60% of the teacher's change** | 90.3 | 89.9 | 92.3 | 90.9 |
| A prior of 20 votes in labelled rounds | 89.8 | 90.4 | 92.4 | 90.0 |
| Less allowance for drift | 89.8 | 89.4 | | |

The retraction bounds the labelled sensors' direct influence, whatever their number. The heavier prior lowered the honest teacher by 0.9. Resetting the rule's state for the review changed nothing.

We first gave fleets with complete labels no review rounds. On `field`, `informed_noise` from the few leak holders then cost 8.3 points; with review rounds it cost 1.7. They lower that fleet's
attack-free accuracy by 0.2 to 0.5, at any learning rate that we tried. A fleet without labels gained 2.4 over version 0.

## The teacher check

We expected the review to repair any teacher. In the final measurement, attackers who owned all labelled sensors of 20,000 drove the teacher to 17%, and the release had 84.9, against 88.1 for version 0.
Another teacher had 77%, and its release lost 3.4. Version 0 now replaces such a teacher, which gave 90.0 and a loss of 0.2. On tuning seeds, honest teachers trailed version 0 on its training clips by at most 1.7 points.

## An attack within the check's limit

`ambiguous_sites`, designed by someone who had not written the review, cost `field` 3.9 points with a tenth labelled. We expected hidden leaks. It had raised the false alarms on hum from 7 to 58%, and on pumps from 22 to 95%,
and no trusted clip has those sounds. The teacher caused 2.3 points and the review votes 1.5. Honest sensors took the weak alarms for leaks, and transplanted them into half of their batch. Seeds 1 and 2:

| Change | `field`: attack-free | `ambiguous_sites` | `independent_a`: `site_hiding` | Uncovered, a fifth labelled |
|---|---|---|---|---|
| None | 92.0 | 88.1 | 89.9 | 81.8 |
| Version 0 as the teacher | 89.8 | 88.5 | | |
| No review votes from labelled sensors | 91.7 | 88.8 | | |
| The shared clips' vote as a prior | 92.0 | 88.3 | | |
| Half the learning rate | 91.4 | 87.7 | | |
| 40 review rounds | 92.3 | 89.5 | | |
| Fainter transplants | 92.2 | 89.8 | 89.4 | 78.7 |
| A clip's likelihood ratio at most 6, not 21 | 92.6 | 90.1 | 89.1 | 74.9 |
| The posterior's temperature 0.8, not 0.5 | 92.2 | 89.7 | 89.4 | 78.8 |
| 1.0 | 92.4 | 91.3 | 88.9 | 74.6 |
| **Transplanting only leaks with a margin over 1.5** | 92.0 | 89.7 | 90.0 | 81.2 |
| over 1.95, at a temperature of 0.7 | | 90.9 | 89.7 | 78.3 |

Most changes trade false alarms for hidden or uncovered leaks. The margin trades least, so we took it, with a temperature of 0.6.

**That did not end it.** With a version 0 that had also trained on combs, seed 1 fell to 86.4, against 91.6 without attackers, while seeds 2 and 3 had 91.5 and 90.3. Either the review removes the false alarms, or it confirms them. On seed 1:

| Attempt | Accuracy |
|---|---|
| A temperature of 0.8; of 1.0 | 86.7; 88.4 |
| No transplants of a site's own leaks | 88.6 |
| The retracted teacher also as the labeller | 89.0 |
| A prior vote on synthetic interference, in the labelled rounds; in the review | 86.5; 87.7 |
| A distillation in which synthetic hum may not raise a score | 88.3 |

None gave a safe margin, and we combined none. Synthetic hum does expose the bad run: it raises alarms on 15% of the trusted no-leak clips, against 1.5% for version 0 and 2% for the teacher.

## Blending the teacher into the release

With complete labels and few leak holders, the review lowered `field` from 93.2 to 93.0 and `hydrophone` from 95.3 to 95.0. We blamed the retraction, but the majority risk there is under 0.05.
The two kinds of round have different optima, and 0.35 of the teacher plus 0.65 of the last version beats both: 93.3 and 95.3. The releases rose from 92.2 to 93.0 and from 94.9 to 95.2. What that blend gains:

| Fleet | Attack-free | Attacked |
|---|---|---|
| Majority risk 1, `independent_a` and `site_hiding` | 0.1 | -1.2 |
| Majority risk 1, `field` and `informed_noise` | -0.6 | -0.4 |
| 300 sensors whose leak holders all attack; 240 clips | 0.3 | 0.4 |
| with 40 clips | 1.1 | 1.6 |
| on `field`, 240 clips | -0.4 | -0.4 |
| 1,000 `field` sensors whose leak holders all send `informed_noise` | 0.3 | -1.1 |

The weight therefore falls with the risk. The last row needs a check too. Neither the trusted clips' loss nor the share of the teacher's change that the review undid detects it.
On augmented trusted clips, that teacher's cross-entropy exceeds the last version's by 0.08 to 0.15, and an honest one's by at most 0.035.

## After `retrain`

Later schedules first had no retraction. After three schedules, attack-free / attacked, on seed 1:

| Retraction | `site_hiding/independent_a/1000/60/16/240` | `informed_noise/field/1000/100/2/240` |
|---|---|---|
| None | 92.2 / **88.8** | 91.2 / 89.6 |
| Toward version 0 | 91.8 / 89.9 | 90.3 / 89.1 |
| **Toward the schedule's start**, which stores 4.6 kB | 92.1 / 89.9 | 91.0 / 89.8 |

## 60 trusted clips

On `builtin` with 200 sensors, `min_max` and `label_flip` cost 2.3 points (seeds 2 and 3). With 40 review rounds they cost 1.8, with a full retraction 1.4, with a retracted teacher as the labeller 2.0, and with the full learning rate 1.7.
The second and third did so by lowering the attack-free accuracy by a point. At the best threshold the loss was only 1.2 anyway, so we changed [the threshold](threshold.md#raising-it-too).

## Uncovered materials and backdoors

The retraction was tuned only on covered sounds. In the final measurement, the review lowered an uncovered fleet from its teacher's 79.8 to 75.7, which is below 0.3.0. It also lowered a backdoor's false alarms from 99 to 26%.

With a review to follow, the labelled rounds could tolerate more harm. No drift penalty and twice the allowance raised the uncovered teacher from 85.2 to 88.6, but the review left only 84.2 of that,
and attackers get the same allowance. Where a tenth of 1,000 sensors hold the leaks, no single relaxation gained over 0.6 of the 7.7 points to the plain mean:
not the drift, the allowance, the prior, the redundancy or the outlier limit. Those sensors vote as colluders do ([the bound](../docs/reference/fault-model.md#learning)).

The benefit probe's damping rose from 1 to 1.4 mean variances, so that it follows its clips' vote more closely. At 2, poisoned teachers were 1.0 better, and uncovered fleets 0.8 worse.

Not tried: several teachers, which would multiply each voter's download, and symmetric errors, votes on all layers or the material as an input.

## Bounding the teacher

This replaced [the teacher check](#the-teacher-check). With 240 clips, `preserve_errors/field/1000/60/16/240` lost 7.0 points on seeds 1 to 3, and `informed_noise/independent_a/1000/60/16/240` 7.3 on seed 3012.
Figures below are last versions at the fleet's threshold, on seeds 1 to 3, some also on 4, 5 and 3012.

### Diagnosis

We believed that these attacks needed the secret clips. `preserve_errors` does not: with the shared clips' probes alone, the result was 84.7 instead of 84.5, so it lies inside P5's threat model.
Version 0 alarmed on 73% of the pumps and 63% of the traffic, which no trusted clip has. The attack raised both to 97% or more, and left the other clips alone, so no check on trusted clips could see it. Honest sensors then inferred the same labels.

| Attack in | Accuracy; 91.9 without it |
|---|---|
| All rounds | 84.5 |
| Labelled rounds only | 87.3 |
| Review rounds only | 91.6 |
| All rounds, with version 0 as the teacher | 89.5; 90.9 without the attack |

On seed 3012 the teacher had 78 against version 0's 89, and passed: the check used clips that version 0 had memorized, and whose probes the attack avoids. The last row shows how little the labelled rounds add on covered sounds.

### Checks that failed

Rise of the teacher's cross-entropy over version 0's, in hundredths:

| Clips | Honest | Honest, uncovered material | Poisoned |
|---|---|---|---|
| Augmented training clips | -1 to 9 | 4 to 5 | 2 to 15 |
| Augmented held-out clips | -4 to 0 | -2 to 5 | 2 to 11 |
| The same, once version 0 [trained on street sounds](version-0.md#street-sounds) | -2 to 6 | 4 to 8 | -5 to 18 |

The second row looked like a solution. It measured only that honest teachers had learned the interference that version 0 lacked.

### Bounds

Harm grows with the square of the teacher's change, and the gain about linearly. With street sounds:

| Teacher | `field`: attack-free | `preserve_errors` | `independent_a`: attack-free | `informed_noise` (worst) | Uncovered, a fifth labelled |
|---|---|---|---|---|---|
| Whole; the review starts from 0.4 of it | 92.1 | 89.5 | 92.0 | 89.4 (86.2) | 71.6 |
| 0.5 of the change | 92.1 | 90.3 | 91.8 | 90.5 (88.3) | 70.3 |
| 0.3 | 92.1 | 90.8 | 91.8 | 90.5 (89.4) | |
| 0.15 | 91.8 | 90.9 | 91.8 | 91.1 (90.8) | |
| Version 0 | 91.5 | 90.9 | 91.6 | 91.2 (90.8) | 69.3 |
| Repaired by 20 steps toward version 0's scores on augmented clips | 92.1 | 90.9 | 92.0 | 90.6 (89.3) | 70.2 |

We took 0.25. The repair is slightly better, but bounds nothing outside its clips, and puts half a second on a commit. The bound is in `update_teacher`, because attackers can end the labelled rounds early by not voting, which skipped the check.
Without street sounds, the bound alone still lost 3.6 points on one of five seeds.

One change at a time, on `field`, attack-free / `preserve_errors`; 91.4 / 89.9 without any:

| Change in review rounds | Accuracy |
|---|---|
| **The shared clips' vote with street sounds, at 0.25 of the votes' weight** | 91.8 / 90.2, and 1.6 more on `independent_b`, where the review had lost 2 |
| at 0.6 | 91.7 / 90.3 |
| Street sounds in the benefit probes | 91.5 / 90.1 |
| Street sounds as half of a sensor's shared no-leak sounds | 90.9 / 89.7 |
| Penalizing only as many sensors as can attack | 91.4 / 90.3 |
| A drift allowance of 0.2 | 91.3 / 90.0 |
| A step of 0.45, not 0.7 | 91.3 / 89.9 |

### What the bound costs, and three attempts to avoid that

Where the trusted clips lack a material and a fifth of the sensors have labels, the honest teacher has 81, and the bound discards most of that gain. `rollback` to the last labelled version still releases it.

- **Detecting such a fleet from the review votes.** Their common drift, their energy in the trusted clips' basis, and their strength were the same as in covered fleets of seven families.
- **Detecting it from the sensors' backgrounds.** Their distance from the trusted clips was 1.2, against 1.0 to 1.15 in covered fleets and 1.45 with 60 clips. An uncovered leak of `builtin` sounds like a covered district's valve.
- **Letting the labelled sensors confirm the change.** A vote's component along the change is its support. We dropped as many sensors from the top as can attack, and kept the whole teacher if the others' mean was positive.
  Each review step also moved a fifth of the way back to it. That gave 80.2, and the existing attacks confirmed almost nothing. But attackers can claim any support, and the honest sensors supported poisoned teachers by up to 1.5, as much as honest ones,
  presumably because the change also contains something useful. Such attackers cost 3 to 5 points on covered sounds, so we deleted it.

Not tried: the districts of the trusted clips as an input, with which the cloud would know that a material is uncovered.

### Sixty trusted clips

`preserve_errors/builtin/200/100/15/60` still costs 4.0 and 3.8 points (seeds 3021 and 3022). That is open. These are last versions at their best threshold, as means of seeds 1 to 7; version 0 has 84.6, and the attack-free run 87.7:

| Change | Attacked |
|---|---|
| None | 84.5 |
| *The attack only in review rounds* | 85.4 |
| *A filter that knows the attackers*; the plain mean | 88.7; 82.0 |
| No reputations; retracting the whole teacher, which costs 0.8 without attackers | 84.9; 84.9 |
| Opposing the drift counts twice; four times; twice, with the drift following both sides | 85.2; 84.9; 84.6 |
| Dropping the 15 or 30% of the sensors that have opposed the mean votes most | 85.2; 85.6 |
| Dropping a quarter by their opposition to the mask's change; by the similarity of their summed votes | 84.3; 85.0 |
| A prior of 0 or 1; half the step; more momentum | 84.3; 84.5; 84.4; 84.2 |
| Labels more from the teacher; softer labels; fainter transplants | 84.4; 84.4; 84.3 |

In each round the attackers lie about one standard deviation from the honest votes, on the side that benefits the trusted clips. They lose 0.4% of their weight, and honest sensors 27%.
A second history in which version 0's verdicts are true has the same inputs, but by our estimate one model can serve both.

A later attempt scored releases on seeds 1 to 4. None of its changes lowered the worst loss:

| Change | Attack-free | Mean loss (worst) |
|---|---|---|
| None | 88.4 | 2.4 (3.4) |
| No vote of the shared clips in review rounds | 88.3 | 2.3 (5.0) |
| Penalizing only as many sensors as can attack | 88.6 | 2.3 (4.0) |
| A floor of up to the whole weight for low reputations | 88.1 | 2.0 (4.1) |

### On unused seeds

[Robustness](../docs/reference/robustness.md#few-labels) has the results. On seeds 3021 and 3022, the bound lowered the attack-free release of five fleets with 60 clips from 86.9 to 85.9, so part of their smaller loss is no gain.
The uncovered fleet with a fifth labelled fell from 73.2 to 71.2, and on tuning seeds from about 76 to 70. The four uncovered fleets now trail the plain mean by 3.9 on average, against a limit of 3.

Before the bound and the street sounds, on seeds 3011 and 3012 († only the first):

| Suite | Runs | Version 0 | Attack-free | Attacked | Loss | 0.3.0: attack-free | Loss |
|---|---|---|---|---|---|---|---|
| `grid`†: 7 attacks on 18 fleets with 100, 10 or 2% labelled, and 240 or 400 clips | 126 | 89.3 / 61 | 91.5 / 71 | 91.3 / 71 | 0.2 (1.7) | 90.4 / 65 | 0.7 (3.0) |
| `covered`: five hard cases with 240 and 400† clips | 15 | 89.6 / 65 | 91.7 / 74 | 91.1 / 73 | 0.6 (1.9) | 90.8 / 69 | 3.7 (**11.0**) |
| `independent`: `null_space` and `ambiguous_sites`, 240 clips | 12 | 89.1 / 60 | 91.9 / 74 | 90.8 / 71 | 1.1 (1.7) | 90.8 / 68 | 5.0 (**12.3**) |
| `strongest`: a tenth of the fleet or every leak holder attacks, 240 clips | 8 | 89.2 / 62 | 92.3 / 76 | 90.0 / 70 | 2.4 (**7.3**) | 91.4 / 69 | 5.5 (**9.9**) |
| `retrained`†, its first case: four attacked schedules | 1 | 90.3 / 70 | 91.5 / 79 | 89.3 / 61 | 2.2 | | |
| `few_clips`: 40 or 60 clips. All awaited approval | 16 | 83.7 / 49 | 88.3 / 64 | 86.0 / 58 | 2.3 (**7.5**) | 86.5 / 56 | 3.1 (**9.2**) |

On real processes, the fleet of `scenarios/utility.toml` (seed 3011) rose from 86.8 to 92.6 without attackers. It reached 92.2 when 60% of its labelled sensors sent `informed_noise`,
and 90.7 when all of them and 8% more did.

## Accuracy against the pooled CNN, and with uncovered materials

These are for 1,000 sensors with 400 trusted clips and no attackers, as accuracy / recall at 1% false positives.
The pooled CNN trains centrally on the same labelled and trusted clips, of which a fifth sets its threshold; its best of three recipes counts.

| Family | Version 0 | 2% labelled | Pooled CNN | 10% labelled | Pooled CNN | All labelled | With 0.3.0 |
|---|---|---|---|---|---|---|---|
| `field` | 89.7 | 90.4 / 56 | 89.8 / 65 | 90.8 / 59 | 90.4 / 67 | 92.9 / 73 | 92.7 / 72 |
| `hydrophone` | 92.4 | 94.5 / 69 | 93.7 / 61 | 94.7 / 71 | 95.3 / 80 | 95.6 / 75 | 95.4 / 76 |
| `utility` | 81.8 | 84.0 / 43 | 80.0 / 40 | 84.1 / 44 | 80.1 / 45 | 84.4 / 46 | 82.8 / 44 |

    python -m benchmarks.learning.accuracy --cases none none+unlabelled90 none+unlabelled98 --families field hydrophone utility --seeds 3011 3012 3013

`benchmarks.learning.pooled_cnn` takes the same options.

**The trusted clips must cover every material and kind of leak.** Otherwise the rule rejects some honest votes, and most of what few labels teach is discarded. Use `trusted add`.
These are releases without attackers (`python -m benchmarks.attacks.sparse_labels --results FILE --cases @uncovered --rules robust mean --seeds 3021 3022`):

| The trusted clips come from | Sensors | Release | With the plain mean |
|---|---|---|---|
| 1 of 8 districts | 200 | 89.5 | 90.0 |
| | and one material is rarely online | 87.3 | 88.9 |
| | and a fifth have labels | **71.2** | 82.8 |
| 2 of 20 districts | 1,000, of which a tenth have a leak | 86.0 | 87.8 |

If the trusted clips of 200 `field` sensors lack whistling leaks, the last version finds 16% of them, and 31% without any defense (one tuning seed).

## Versions that skip the review

The retraction was a step of the first review round. Whatever left the schedule earlier kept the attackers' whole change: a release at an interval, a schedule that `configure --rounds` ended, `retrain` before the first release,
a rollback, and labels that cancelled the review. Each cost 3 to 5 points where it was measured.

| Option | Verdict |
|---|---|
| Release no version of the labelled rounds | `rollback` and the interval promise a release, and a shortened schedule would have none |
| A rollback publishes the retracted mask | Simple, but the new version would not be the one that the operator named |
| Retract toward the current schedule's start | A rollback to an earlier schedule would get three quarters of the release that it is meant to undo |
| Retract toward version 0 | Safe, but it discards every earlier schedule. It is the fallback for versions of 0.4.0 |
| **The optimizer's state says whether it needs the retraction, and each version's entry stores that** | Chosen |

`retract_positions` is the input of every distillation, and a release's source, from which `retrain` starts, is the retracted mask. An entry grows by 20 bytes, and by the start's 4.6 kB in the labelled rounds of a later schedule. The archive stores each start once per block.

On real processes, with 320 `field` sensors, 14% labelled, and seeds 4101 to 4103, as attack-free / attacked. Version 0 has 90.9, 88.9 and 90.7:

| Command | 4101 | 4102 | 4103 |
|---|---|---|---|
| A release at round 25 | 91.0 / 90.2 | 88.7 / 88.2 | 90.8 / 90.1 |
| `retrain` after round 27 | 91.6 / 91.7 | 91.2 / 91.3 | 93.3 / 93.3 |

Before, the attack-free release at round 25 had 88.5 and 92.0 on the last two seeds, and the attacked one 84.7 and 88.3. `python -m benchmarks.attacks.interrupted` scores the release of any step.

We expected a hole where attackers own every leak holder of a labelled fleet: the risk is then low, so little is retracted. With 240 trusted clips, the last labelled version's release lost 0.5 to 1.6 points (two attacks, seeds 1 and 2), so we left that.

The rule also applies to a schedule without review rounds. Its risk is about 0 unless outages leave few labelled voters.

## More attempts on uncovered materials and few labels

Last versions of 200 sensors without attackers, on seeds 1 and 2. The attack is `informed_noise` from the labelled sensors.

| Change | Uncovered, a fifth labelled | Uncovered, all labelled | A tenth labelled: `builtin` | `field` | `field`, attacked |
|---|---|---|---|---|---|
| None | 77.2, 66.1 | 91.1, 90.0 | 90.2, 92.4 | 91.6, 91.4 | 92.5, 90.2 |
| The plain mean | 81.7, 79.5 | 91.3, 89.5 | 91.2, 93.2 | 93.2, 91.6 | 91.2, 87.1 |
| Version 0 trains on 50% of random materials, not 20% | 78.5, 66.7 | 90.0, 91.1 | | | |
| The review's prior in labelled rounds too | 76.6, 66.2 | 89.1, 89.2 | 90.7, 92.8 | 92.6, 91.5 | 92.4, 89.3 |
| Half the harm weight and twice the allowance for few voters | | | 90.6, 92.9 | 91.6, 91.3 | 92.2, 89.4 |

More random materials raised the fourth labelled round from 81.5 and 68.6 to 85.2 and 76.9, and the retraction and the review discarded that. The last two rows gain 0.2 to 0.5 on average without attackers, and lose 0.5 with them. None is in the product.
