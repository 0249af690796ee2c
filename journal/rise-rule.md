# Ranking sensors by their rise

## Problem

The alarm list judges each sensor alone against one threshold, and sorts by the latest score. In [the fleet-year](fleet-year.md), crews that follow it find 26% of the new leaks in 14 nights. Old noisy sites and short sounds take their visits.

## Design

`field/rises.py` is a pure function of the night table, the districts and the age of each sensor's last visit. For runs of 3 to 21 nights it takes what the run has held above the district's median, and subtracts the median of the nights before the run.
The priority is that rise plus the held margin, less a penalty for short runs and for a baseline with a high upper quartile. `field/visits.py` cuts the list at the capacity, and forms groups and surveys.

| Question | Chosen | Rejected |
|---|---|---|
| Baseline | All reported nights before the run | Fixed nights 49 to 15 before, refreshed weekly. That needs stored state, and has nothing to offer in the first weeks |
| After a visit | The nights up to the visit become the baseline | Suppression for 45 nights, which hides a leak that begins behind a closure |
| The district | Subtract each night's median score first | The median of the sensors' differences, which needs every baseline before any night can be judged |

## Experiments

Fleet-year cells are means of seeds 1 to 3: found in 3 / 7 / 14 nights, visits per leak. Each row changes one thing from the design of its time, so compare within a row.

| Change | Before | After |
|---|---|---|
| Penalty of a run of 3 nights from 30 to 70, and less for long runs | 14.0 / 31.3 / 39.7, 3.07 | 1.5 / 28.0 / 42.5, 2.74 |
| Subtract 3/4 of the baseline's upper quartile less its median | 1.5 / 28.0 / 42.5, 2.74 | 2.9 / 29.3 / 43.7, 2.72 |
| The held margin moves from the run's floor 3/4 of the way to its median (5/8 was kept) | 4.8 / 30.4 / 43.3, 2.76 | 1.8 / 33.0 / 44.7, 2.75 |
| An uncertain night that scores as a leak counts as loud | 6.9 / 31.3 / 44.9, 2.82 | 6.5 / 31.2 / 44.6, 2.82 |
| A visit also covers unlisted sensors within 200 m | 6.2 / 30.8 / 44.6, 2.78 | 6.5 / 31.2 / 44.6, 2.82 |
| Skip a night whose district median is 12 bins up (22 was kept) | 7.9 / 33.2 / 44.5, 2.86 | 6.5 / 31.2 / 44.6, 2.82 |
| Every sixth visit is a survey, not every eighth: older leaks 42 to 46% | 6.5 / 31.2 / 44.6, 2.82 | 6.1 / 30.5 / 43.8, 2.78 |
| Failed: a penalty of 30 for visited sensors | 4.9 / 31.5 / 43.4, 2.77 | 5.9 / 29.6 / 41.5, 2.89 |
| Failed: a penalty for a short baseline | 6.5 / 31.2 / 44.6, 2.82 | 6.8 / 31.5 / 44.6, 2.84 |

Two of these gain nothing there, and were kept for [the audio network](audio-network.md), at 0.5 visits per 1,000 sensors and day:

| Change | Before | After |
|---|---|---|
| Covering unlisted neighbors, seeds 1 and 2 | 18% in 7 nights, and 18 of 90 visits repeated | 32%, and 12 repeated |
| Skipping wet nights, seeds 1 to 4 | 33%, at 0.26 false visits | 37%, at 0.21 |

I expected wider groups to end the repeated visits, but links of 300 or 500 m removed none. The repeats were fainter neighbors that reached the list days later.
Three generations of an evolution strategy over 15 parameters gained about 1 point in 7 nights and none in 14, so the optimum is flat and scores alone have little more to give.

## Result on seeds 6001 to 6003

[The manual](../docs/backtest.md#results) has the main figures. At 0.25 false visits per 1,000 sensors and night, the audio network's curve has 38.9% in 7 nights, against 22.1% for the alarm list. The goal is 50%.

| Found in 7; 14 nights | With the change | Control | Cost |
|---|---|---|---|
| The leaks of the season's 90 nights | 33.8; 49.7% | 36.5; 49.1% without a season | 2.7; none |
| The leaks of the 60 nights after a new release | 27.2; 37.7% | 29.2; 39.7% with that release throughout | 2.0; 2.0 |
| The same against the first release | | 29.4; 43.1% | 2.2; **5.4** |

The second release is the weaker model. With it throughout, the year has 29.9 and 42.4% and 2.83 visits per leak, which misses the required 30%, 43% and 2.8. So the margin over those limits depends on the release.

## What is open

- Three nights cost too much: the first table's first row trades 12 points in 3 nights for 3 in 14 and fewer false visits. A loud leak is listed on its third night, but waits behind longer rises when the crews are busy.
- A forged leak looks like any other, and a tenth of the sensors forging one a year lowers 46% to 25%.
- Sensors in half of a district can raise its median, and so hide its leaks or have its nights skipped.
- The cluster does not use the ranking yet. Its queue needs an alarm for each listed sensor, and the visits' ages from the closures.
