# A year of a fleet, scored by the leaks that crews find

## Problem

`benchmarks.field.operating_point` counts alarms over 16 nights, with independent sensors. It cannot say what a utility gets from a fixed number of visits: it has no neighbors, weather or sounds that begin and stay,
and no crew. `benchmarks/fleet_year` has 20,000 sensors on pipe grids for 30 nights of warm-up and a year. Each morning the crews visit the top of a list, and the score is the share of all new leaks that they find in time.

## Assumptions

| Per sensor and year | Rate | Notes |
|---|---|---|
| New leaks | 3.5% | A quarter grow over 30 to 120 nights. Most reach several sensors |
| Leaks before the installation | 1%, once | |
| Valves that begin and stay | 2% | A broadband leak's sound, 5 dB lower on average |
| Pumps and transformers that begin and stay | 3% | |
| Temporary draws; works | 15%; 15% | The median lasts 2 nights, and a tenth over a week |
| Always-noisy sites | 39% | Also rain, pressure steps, a season, remounted sensors and 5% missing reports |

A crew finds a leak on the sensor's pipes, or one that it can hear there, in nine of ten visits. The reports go on after a repair, so the sensors that heard the leak are excluded until its natural end.

## Options

| Option | Cost of one fleet-year | Verdict |
|---|---|---|
| Synthesize and score every clip | 7,900,000 clips, which is about 5 CPU hours at 2.3 ms each | Kept as the case `audio`, with 2,000 sensors and 90 nights |
| Draw scores from fitted distributions | Seconds | They would hold the rule's own assumptions |
| **Predict a real release's scores from band powers, and add held-out residuals** | 35 to 55 s | Chosen. The score's error is 0.83, against a deviation of 2.73 |

An emulator cannot show what it was not fitted on, so a rule must also pass [the audio network](audio-network.md), which shares no code with it.

The alarm list's figures on seeds 6001 to 6003 are 8.6, 18.5 and 26.1% in 3, 7 and 14 nights, with 2.90 visits per leak. Its vectorized rule is compared with `find_alarm_change` for five sensors a night.
A share has a standard error of about 1 point over three seeds, and of 2.7 for the leaks of one 60-night period.
