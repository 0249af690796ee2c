# The alarm rule, and lying sensors

## Problem

At 5% false positives per clip, 200,000 sensors raise 10,000 false alarms a night. A rate of 1 per 1,000 is a property of the top
0.1% of the reports, and 10% of them may be forged.

The signal families draw each clip independently, which makes any rule over several nights look perfect. The benchmark therefore
keeps a background for 2 nights on average, and a leak's sound for good. That persistence is an assumption.

The next three sections describe the first design. [The second](#the-second-design) keeps its limit and backstop, and replaces its estimate and its rules of 1 or 2 nights.

## Estimating the rate

Counting all alarms as false fails once real leaks outnumber the setting. Counting those that end by themselves, or that a crew
refutes, needs no labels. Derived on 16 nights and measured on the next 20 (`builtin`, seed 1, 5,000 sensors), the settings 0.2, 1
and 5 gave 0.26, 1.10 and 4.79.

## Limiting the threshold

Liars fake three loud nights in every five. With the setting 1, each cell has the false alarms per 1,000 without liars, and the leaks
found in 3 nights without and with them. The `builtin` model has 4.8% false positives per clip, and the `field` model 15.5%.

| Limit | `builtin` | `field` |
|---|---|---|
| None | 1.1; 86%, 0% | |
| Keep 50% of the trusted leak clips | 1.1; 86%, 35% | 0.7; 42%, 41% |
| Keep 80% (the first choice) | 1.1; 86%, 64% | 3.5; 69%, 69% |
| Keep 90% | 1.1; 86%, 76% | 8.7; 86%, 86% |
| Keep 95% | 1.1; 86%, 81% | 13.3; 91%, 91% |
| Keep 95%, or 50% at scores that 12% of the sensors reach | 1.1; 86%, 35% | 1.0; 53%, 41% |
| The same for 15% | 1.1; 86%, 61% | 1.4; 58%, 41% |
| 18% | 1.1; 86%, 69% | 1.9; 62%, 47% |
| 22% | 1.1; 86%, 76% | 2.5; 66%, 56% |

No fixed share serves both fleets. A noisy fleet differs from a lying one in how many sensors are ever loud, so the limit is 90%, or
70% at scores that 16% reach.

Liars still cost recall, so a backstop on the sensor ignores the rule after 14 leak nights. With liars and the 18% limit, 83% and 91%
of the leaks were then found within 14 nights, against 91% and 91% without liars. It added 0 and 0.25 false alarms per 1,000.

Not built: rules of up to 7 nights would keep the threshold low, but let liars delay every alarm by 4 nights. Medians over districts
fail against liars in all districts. Ignoring alarms that even the limit cannot remove fails against liars just below it.

## A fault that only the whole month showed

After a new release, the first few statuses replaced a rule that was above the new limit, and 219 of 1,500 sensors raised an alarm that
night. A derivation now waits for 80% of the rollout, and a sample too small to resolve the setting never relaxes the rule further.

## The second design

The first left three wrong results: a new season raised 5 to 7 times the set rate, `field` stayed at 1.2 false alarms for a setting
of 0.1, and liars cost 7 to 28 points of three-night recall. The figures below are from seed 1, with 4,000 sensors (`hydrophone`: 2,500).
`field` was used for tuning here, so it is no longer held out for the alarm rule. `hydrophone` was inspected, but set no constant.

### Seasons

The season moves `builtin`'s scores without a leak by 2.9 at the median and 3.1 at the 99th percentile, and those of leaks by only 0.7.
The median therefore measures what the tail needs, on the first night, and 10% liars move it only to the 56th percentile. Districts
moved by 2.1 to 3.7, so each also follows its own lower quartile, less three standard errors. The price is recall until the fleet retrains.

An alarm needs 3 nights so that the offset arrives first. With a rule that was two nights old, the season's second night still had
42 alarms instead of 5, from one loud old night and two new ones; the season's mean was 1.84 at a setting of 1. The cloud now derives
hourly instead of every 6 hours, and a rule that is one night old gives 1.23.

### Own history: a wrong guess

The guess was that `field`'s false alarms come from lasting sources at a few sensors. They do not: a sensor's mean explains a quarter
of the variance. Three-night recall on `field`, with the threshold fitted to each rate, and 26 nights of history:

| The lowest of 3 nights' scores, and | 1 per 1,000 | 0.1 |
|---|---|---|
| nothing else | 69% | 38% |
| less half of the sensor's own median | 72% | 35% |
| less a quarter of its own maximum | 71% | 39% |
| above all of its earlier nights | 68% | 38% |
| less the district's median | 68% | 37% |
| plus the rise of its band levels | 67% | 49% |
| plus the distance to its nearest earlier spectrum | 67% | 50% |

With 13 nights the last two gave 39% and 41%, and on `builtin` none gained over 2 points. None was built. The column for 0.1 rests on about 3 alarms.

What separates a leak is that it lasts. The threshold now falls with each night, to the backstop. Recall on `field` at 0.1:

| Fall | Threshold | 3 nights | 7 | 10 | 14 |
|---|---|---|---|---|---|
| One step at night 14 | 4.6 | 26% | 32% | 33% | 86% |
| **Quadratic** | 4.6 | 26% | 35% | 53% | 86% |
| Linear | 5.3 | 18% | 43% | 66% | 86% |

The quadratic fall adds almost no false alarms, which matters because 16 nights cannot show that a long run ends. So 0.1 is reachable on
`field`, but with this model's scores it costs more than half of the three-night recall.

### Liars

*Loud* liars fake three loud nights in five. *Imitating* liars know the design: each fakes one alarm, and together they form the heaviest
tail that it accepts. Each cell has the false alarms without liars, and the three-night recall with no, loud and imitating liars. The setting is
0.13, the lowest that 4,000 sensors resolve (`python -m experiments.alarm_thresholds`).

| Design | `builtin` | `field` |
|---|---|---|
| The first limit, from the trusted leaks | 0.11; 70, 67, 67% | **1.08**; 70, 53, 53% |
| Extrapolate from the score that a quarter of the sensors reach, and ignore the tail | **0.03**; 65, 61, 61% | **0.28**; 48, 39, 39% |
| Envelope: the count in each band of scores bounds all higher bands; 40% of the trusted leaks are kept | 0.12; 70, 74, 39% | 0.19; 39, 46, 28% |
| Envelope, limited by the loudest trusted no-leak clip | 0.12; 70, 74, 66% | 0.19; 39, 46, 30% |
| Envelope, limited by the extrapolation | 0.12; 70, 74, 57% | 0.20; 40, 46, 30% |

The extrapolation alone gave 0.16 on `builtin` at a setting of 1. The fourth design rests on one clip: the two families' trusted clips
have the same 99th percentile (1.9 and 1.8), though they need thresholds of 1.9 and 4.5.

**The choice** is the envelope under the first limit. The last row was built first, with a backstop that followed the season by up to 2. It
gave up two guarantees: that 70% of the trusted leaks pass the threshold, and that no forged rule hides a faint leak. A hidden leak
is worse than a false alarm, so both were restored, and the limit also bounds the offsets. On `builtin` (seed 911, 10,000 sensors, setting 0.1):

| | False alarms, old; new season | Three-night recall, old; new | With imitating liars | 14 nights, new season |
|---|---|---|---|---|
| Limited by the extrapolation | 0.11; 0.08 | 76; 50% | 55; 23% | 74% |
| **The first limit and backstop** | 0.11; 0.22 | 76; 60% | 69; 60% | 86% |

So `field` stays at 1.0 for a setting of 0.1. The fixed backstop can add false alarms from a season's 14th night until the fleet
retrains; the benchmark covers only three such nights. Liars at 35% of a district raise its offset: under the looser limit its honest sensors found
63% in three nights, where the whole fleet without liars found 76%. That case was not repeated.

**The roofline.** In 12 nights, 10% of `field`'s sensors hold a score above 0 for three nights, against 2% of `builtin`'s. Liars at 10% of
a `builtin` fleet can thus report `field`'s whole tail. A rule that tells fleets apart by that tail, and meets the setting on `field`, then picks `field`'s thresholds on
`builtin`: 2.2 and 4.0 for the settings 1 and 0.1, which cost about 11 and 22 points. On `hydrophone`, whose leaks vary more between nights, imitating liars under the looser limit cost
46 points in 3 nights and 7 in 14.

Not built: a memory of months, in which each sensor counts once. Imitating liars need all of their sensors in every window, so it
would dilute them, but only after those months.

### Releases

A sensor rescored its nights with a new release at once, under the old rule. A first release, or a rollback in a new season, could thus
raise thousands of alarms. Gateways now serve a deferring rule until the release has its own. A sensor also keeps the nights whose clips
are deleted; with their old scores they looked like drift, so its status now omits them.

## Both settings, with liars

The figures use synthetic sounds, one clip a night, and an assumed persistence of each sound.
`python -m benchmarks.field.operating_point --family F` follows 10,000 sensors for 16 nights of each season, without retraining (seed 3021):

| Family, setting | False alarms: old; new season | Leaks found in 3; 14 nights | In 3: new season | In 3: 10% lying loudly; plausibly |
|---|---|---|---|---|
| `builtin`, 0.1 | 0.09; **0.26** | 77; 88% | 58% | 77; 71% |
| `builtin`, 1 | 1.1; 1.1 | 86; 94% | 71% | 86; 71% |
| `field`, 0.1 | **1.6; 1.1** (capped) | 74; 86% | 69% | 61; 61% |
| `field`, 1 | 1.6; 1.1 | 74; 86% | 69% | 70; 61% |

Liars who are 35% of a district cost its honest sensors up to 20 points in 3 nights, depending on the seed. No liars cost over 8 points in 14 nights. The setting
does not cover `uncertain` alarms, which add 0.1 to 1.5. A rate of 0.1 rests on 16 alarms, and varies with the trained release: with seed 3022, `builtin` had 0.27, and **1.3** in the new season.
