# A noisy fleet exceeds the false-alarm setting, and lying sensors delay alarms (open)

## Found

`benchmarks.field.operating_point`. The `field` family has over ten times the false alarms of the default setting, and 10% lying
sensors cost up to 21 points of the leaks found in three nights.

## Cause

Both come from the one threshold that the cloud derives. [The alarm rule](../operating-point.md) has the designs that were tried.

## Why no rule fixes them

To separate the derivation from the scores, fixed thresholds were replayed with `replay_rules` on the benchmark's old season (seed 911,
10,000 sensors, the release that 0.2.0 trains). No derivation can do much better than the best of them:

| Threshold | `field`: false alarms per 1,000 | Leaks found in 3; 7; 14 nights | `builtin`: false alarms | Leaks found |
|---|---|---|---|---|
| 0.5 | | | 1.08 | 85; 90; 93% |
| 2.0 | 1.14 | 69; 75; 88% | 0.15 | 75; 82; 87% |
| 2.5 | 0.79 | 61; 67; 87% | 0.10 | 72; 79; 85% |
| 3.5 | 0.22 | 46; 53; 87% | | |
| 4.0 | 0.13 | 36; 44; 87% | | |
| 4.5 | 0.08 | 27; 36; 87% | | |

**The noisy fleet.** Twice the setting needs a threshold above 3.5, which loses a third of the leaks that are now found in three nights, and
the setting itself loses over half. The scores overlap, so only a better model can meet the setting without hiding leaks for up to
14 nights. The cap prefers the false alarms, and `evaluate` says so.

**The liars.** Take a `builtin` fleet whose liars each report one loud sound that ends, and an honest fleet in which the same sensors really
hear those sounds. The cloud gets the same statuses, and a crew finds no leak in either. The setting requires a higher threshold for the second fleet,
and the first then gets it too. At a setting of 1, the liars need only about 1% of the sensors to report all the allowed false alarms. A rule that ignores 10% of the sensors
ignores every false alarm that the setting is about. Fixing either fault thus worsens the other. The cap and the 14-night backstop bound the damage.

## A threshold per sensor

Liars cannot move a threshold that only a sensor's own false alarms raise. `python -m experiments.sensor_thresholds --family field --seed 711 --sensors 4000 --settings 0.1 --liars none mimic`
gives each sensor 16 nights to learn from. Each cell has the false alarms per 1,000, and the leaks found in three nights:

| The fleet's threshold | Not raised | Raised to the false alarm's peak | To 2 above it |
|---|---|---|---|
| Derived | 1.62; 76% | 1.52; 76% | 1.50; 75% |
| Derived, with imitating liars | 0.72; 64% | 0.69; 64% | 0.69; 63% |
| Fixed at 1, with or without liars | 2.55; 82% | 2.38; 82% | 2.33; 81% |
| Fixed at 2 | 1.03; 71% | 0.95; 71% | 0.95; 71% |

It removes at most 9% of the false alarms, where the setting needs 94%: few are a sensor's second one. It would also delay leaks at exactly the sensors whose repairs nobody has recorded. It was not built into the product.
A real fleet with fixed sources of noise may gain more than this synthetic one.

## Test

`test_false_alarms_of_a_noisy_fleet_stay_within_twice_the_default_setting` and `test_lying_sensors_delay_no_leak_alarms` in
`tests/model/test_known_limits.py`, which are expected to fail.
