# Recording dates instead of inferring them

## Problem

Dates, clocks and the identity of clips account for 81 bug files. The cloud guessed which files had come late, which clock a recorder used, and at what time of day a stamped clip is usually made.
Each guess used the dates before it, so a journal had to be dated in order. The sensor guessed whether a second import corrects a date, and a clip that was scanned and then imported stayed in two batches, which the cloud had to tell apart.

## The design

The sensor decides once whether a clip is live, and records what bounds its time: a stamp, or two scans. Everything else is an import. A clip is in one batch at a time, and an import that takes it out of one withdraws that batch.
A night depends on the batch, the times of its stamps, and for plain files the adjacent scans. No date depends on another date.

The report format did not change. The imports of a first scan have the start (0, 1), which older gateways forward and older sensors never send.

## Options

`python -m tests.field.random_histories run generated 1 201` runs 200 histories of clock faults with plain files, and 4,100 clips. The 314 scenarios are those of `test_clock_scenarios.py`.

| Dating of plain files | Wrong alarm lists | Wrong labels of one day | Missing labels | Failed scenarios |
|---|---|---|---|---|
| 0.5.0 | 3 | 0 | 817 | 0 |
| The first of three offsets that fits the two scans | 3 | 13 | 550 | 5 |
| The same, but the offset nearest to 01:00 | 4 | 13 | 550 | 2 of the 28 that I ran |

I expected dozens of scenarios to fail with the first rule. The guesses that it dropped had bought almost nothing for the alarms.
But 12 of its wrong labels came from a recorder whose own clock steps within the two scans, which only its daily schedule shows. That check therefore stayed, as did the one for files from the future. Both only widen a label's range.
Of several offsets that fit, the one that keeps the previous clip's time of day passes all scenarios.

| Other option | Result |
|---|---|
| A label must always cover both scans | Only reasoned. No label would be wrong, but a sensor that wakes daily would get none for a range of one day, with right clocks |
| Report a first scan with the source of an import | It lacks the sensor's clock. With a shared clock that was five days ahead, clips got the labels of other days |
| `example` writes uptime stamps | They end with the boot, and cannot precede it. Stamps that state a time were added instead |
| A second import keeps the earlier time | A copy can have a wrong clock's earlier time. `--correct-dates` is explicit, and its stamp keeps the date after a loss of the state |
| Identify a plain file by its hash alone | A recorder that repeats its samples would count once, as [before](clip-identity.md). The rule for a directory that is copied without its times stayed too |
| Read every changed stamp file | A recorder that reuses a name writes the next stamp beside the previous clip, which would count again. Only a changed import stamp counts |
| Keep the usual time of day for stamped clips | The gateways' times of receipt have replaced it. Without it, one case of a known issue passes |

## Results

| Seeds from 6001 | Wrong alarm lists | Missed continuing leaks | Wrong labels | Missing labels of one day |
|---|---|---|---|---|
| Plain files, 200 histories, 0.5.0 | 4 | 0 | 0 | 522 of 4,128 |
| Plain files, now | 4 | 0 | 0 | 532 of 4,128 |
| Stamps with `--once`, 80 histories, 0.5.0 | 2 | 0 | 0 | 228 of 1,667 |
| Stamps with `--once`, now | 1 | 0 | 0 | 229 of 1,667 |

The first run of the plain files had a fifth wrong list, seed 6165: the previous clip's time was corrected by an error that began after it. I fixed that and repeated the run, so these seeds are not fully held out.

| CPU on a shared machine, best of 3 or 7 | 0.5.0 | Now |
|---|---|---|
| Date 91 nights of stamped clips | 0.9 ms | 0.7 ms |
| Date 91 nights of plain files | 4.6 ms | 2.4 ms |
| A scan of 100 unchanged clips | 0.9 ms | 1.0 ms |
| A scan of 20,000 unchanged clips | 162 ms | 280 ms |

A scan now reads the change time of each stamp file, since only a clip's owner could mark the clip itself.

## What an independent test found

| Fault | Fix |
|---|---|
| A stamp that was added after the scan was ignored, although the sensor's warning suggests one | A clip without a capture stamp is dated again when it gets one |
| A sensor whose clock was behind sent late time stamps as plain files, which then counted as one night | It omits the earlier scan, so the cloud takes any such time that precedes the report |
| A sensor of 0.5.0 lost the alarm of four nights that arrived at once, and it ignores time stamps | The rule for late files returned for those sensors. Reports have no version, so newer sensors declare the time 0 for such files. Doing so after an unplanned start hid a leak in one history, so they then keep the times |

## What it did not gain

The source is no shorter. The first step removed 641 lines and added 645, and those fixes added about 90. `dating.py` has about 280 lines in place of 360, and two modules are gone. Time stamps, `--correct-dates`, the hashes and the warnings took their place.
A plain file between two distant scans still needs an estimate, and sensors of 0.4.0 and 0.5.0 need it for good.

`sensor import --alarms` is gone. The sensor still reads the stamps that it wrote, and time stamps share their source in a report.
