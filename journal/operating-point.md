# The alarm rule, and lying sensors

## Problem

At 5% false positives per clip, 200,000 sensors raise 10,000 false alarms a night. A rate of 1 per 1,000 is a property of the top
0.1% of the reports, and 10% of them may be forged.

The signal families draw each clip independently, which makes any rule over several nights look perfect. The benchmark therefore
keeps a background for 2 nights on average, and a leak's sound for good. That persistence is an assumption.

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

`python -m benchmarks.field.operating_point MODEL --kept-shares ... --support-shares ...` compares such limits.

## A fault that only the whole month showed

After a new release, the first few statuses replaced a rule that was above the new limit, and 219 of 1,500 sensors raised an alarm that
night. A derivation now waits for 80% of the rollout, and a sample too small to resolve the setting never relaxes the rule further.
