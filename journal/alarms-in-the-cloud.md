# Alarms in the cloud

In 0.3.0 a sensor judged UTC days by its wall clock, and the leader logged its events. With 3 of 7 gateways down, `alarms` listed nothing. A clip of 02:00 counted 22 hours later,
at UTC+3 a leak of three nights was missed, and an alarm had no ID. Now each cloud node derives all of this from the reports. The rule itself is unchanged: on the same scores,
`benchmarks.field.operating_point` prints the same 16 lines before and after. Options without a number below were only reasoned.

## The ID

| Option | Result |
|---|---|
| The first night's date | A late report, a time zone or a better anchor changes it |
| The batch that starts the run, since journals arrive as prefixes | Two nodes whose thresholds differ by a bin, or of which one sees the rescored batches first, name different batches. One then has to rename its alarm |
| A number from the leader | None in an outage |
| **The sensor's count of alarms** | Nodes need only agree on how many alarms ended before. Events are keyed by (number, step), and the version logged first wins |

The count fails only if nodes are apart while an alarm ends and the next starts, or if every copy of an alarm is lost. So each alarm after a restore also has that restore's index, and of two versions the lower wins. Starting the count at that index instead
would leave two open alarms if one node derived it before the restore and another after. Keeping the plain ID where the gateways still have all reports fails if a lost rule had counted differently. Silences are counted apart, since they depend on each node's clock and contacts.

Merging invites loops: a node with a lower threshold reopens what another has ended, without end. So a night can end an alarm only once, unless it gets more clips or a later release, and a new alarm needs
nights after the last end. A silence starts at its deadline, and ends only with a scored night and ten minutes to spare.

Deriving the whole history as a pure function of the reports was the first plan. Each new rule or release would then add and remove past alarms that crews have visited. Each node keeps the last evaluated night instead.

## When a night counts

| Option | Result |
|---|---|
| At noon | Right, and too late for the morning |
| With the first report after 05:00 | A sensor that wakes once, at 03:00, is a day late |
| As soon as it has the usual number of clips | The first of five clips decides, after nights with one |
| **From 05:00, unless the usual clips that are missing could change the outcome** | More clips than usual after 05:00 can still undo it, which is an event of its own |

## Dates

The prototype used file times only to order a scan's clips. It left 24% of the clips of a sensor that scans at its wakes without a label under ranges of a week, and 91% under ranges of a day,
and gave 241 copied clips the label of their arrival. Stamps at capture left 0.4 and 1.1%. An option to trust file times was proposed; it became the default where the bounds confirm them.

That alone is wrong for a recorder that steps by less than the time between two scans. Two signs widen the range again: a nearby scan that needs an offset which this one allows too, and a daily schedule that has moved.
A clock that was always slightly wrong shows neither.

Dating every refuted file by its stamps put files that a recorder delivers late into one night. Files whose times advance faster than the stamps now keep their nights. The first version of that dated
the rest of such a night by its arrival, so the night's first clip alone started an alarm.

In 1,000 random histories, 7 labels of 4 histories were still wrong. All had bounds of several days, with a step that no measurement showed. A model of the sensor's scans, a thousand times faster than the cluster, gave these rates on tuning seeds:

| Rule | Histories with a wrong label, per 1,000 | Clips without a day's label |
|---|---|---|
| Before | 4.4 | 9.7% |
| The last scan's estimate is no measurement of the sensor's clock; a file outside the bounds, or a nearby wrong clock, puts the scan's other files in doubt | 1.4 | 10.0% |
| In bounds of over a day, any irregularity puts all files in doubt | 0.6 | 10.8% |
| **The same by the planned times, which old tokens do not widen; a file from the future puts every scan in doubt that allows its error** | 0.5 | 10.7% |

The remaining ones have the inputs of a history with right clocks: a recorder whose clock steps by 5 or 13 hours and also triggers the recordings, or two steps that cancel between two measurements.

One history missed a continuing leak: after days without power and two steps, the files without a usable time all joined the night of the scan's one dated file. They now take the scan's unused nights.

Dates must not depend on which wakes happen to send a report. A change of the cross-checks removed one anchor before a power cut, and hid a leak of three nights: the estimate divided the unplanned time evenly among the boots,
and a file before that estimate counted as unexpected. Any division is now expected. The same change exposed that a scan with confirmed planned sleeps (20 minutes of range) missed the limit for a measurement (16).

A boot's only anchor can be an arrival that a backhaul outage has delayed. One from 01:00 to 14:00 merged two nights of a sensor that boots for each wake, and hid a leak of three.
A stamped batch at an unusual time of day now moves back to the usual one, if its bounds allow.

The oldest retained batch loses its earlier token a day before it expires. Its range then began at 0, which withdrew its label on the sensor. Pages now leave such batches out.

## Cost

Deriving one sensor with 90 nights takes 4.7 ms, and 5.3 ms with labels: 80 minutes for a million. So a node stores a summary per sensor in the transaction of its report, and the views read only those.
A sweep compares each summary with its inputs (time, threshold, labels, time zone), in place of an invalidation path for each.

With one queue, the morning's alarms would have waited behind those 80 minutes. Sensors with an alarm or a recent loud night now go first, and quiet ones are not derived again at 05:00.
Half of the time goes into dating all 90 nights; dating only the last 16 for sensors without labels is the next gain.

## The rule without a commit

Every node derives the rule. Its deadband makes it depend on its own past, so three independent nodes would drift apart, and a restore would lose it. The leader therefore still commits its result when it can,
and the others adopt that. The wait for a rollout is timed by each node's running time. That deleted the logged start time and its conversions, and with them the bug that a step of the cloud clocks ended the wait.

## Labels that end in the future

Limiting each row by its entry's time would also cover the API, but one leader with a slow clock would drop labels silently, and importing the same open range again would not extend it.
`labels import` ends such rows with the operator's today.

## What was lost

A report says neither which clips a vote used, nor their labels in `labels.csv`. `evaluate` omits every clip that had a label before the release, and sees only imported labels.

## Clock faults and outages, measured

`python -m tests.field.random_histories` runs 1,000 histories of clock faults, outages and lying gateways. No continuing leak was missed. With stamps, no list or label was wrong, and 1% of the clips lacked a day's label.
With plain files, 9 lists were wrong and 12% of the labels missing; one history had wrong labels, from [a recorder's clock that no input exposes](../docs/reference/fault-model.md#alarms-and-labels).

`python -m benchmarks.field.outage`: with 5 of 11 gateways or two cloud nodes down, a new alarm was listed at most 2.6 s after its sensor's start, or 3.5 s if both of its gateways then restarted.

`python -m benchmarks.field.nights` runs 2,000 sensors for 30 nights on real nodes, with 15 kills or disk wipes, a new season and a retraining. It checks that no label or alarm is lost.
