# The alarm rule during a rollout

A release changes the scale of the scores, so its rule needs the fleet's reports. With the previous release's rule, a large fleet could raise thousands of false alarms at once.
0.4.0 therefore served a threshold of 15.75 until 80% of the sensors had reported, without a time limit. That disabled the rule, and P12 had been narrowed to say so.

## Options

`python -m benchmarks.field.rollout --seed 4001 --liars none` replays 10,000 sensors of `builtin` with a trained release, as if the rollout never ended. The setting is 0.1 false alarms per 1,000 sensors and night.

| Rule | False alarms: old; new season | Leaks found in 3, 7 and 14 nights | In the new season |
|---|---|---|---|
| The derived one, for comparison | 0.26; 0.88 | 76, 83, 86% | 61, 71, 86% |
| 15.75, as in 0.4.0 | 0.00; 0.21 | **0, 0**, 78% | **0, 0**, 84% |
| **The higher of the previous threshold and the new release's 70% cap** | 0.01; 0.86 | 55, 62, 80% | 61, 71, 86% |

No derived threshold exceeds the cap, so the chosen rule adds no false alarm. The other 21 points of recall wait for at most two longest sleeps, which is one night.
The benchmark's new release is the same model, so it does not measure a change of scale.

Not built: a rule per sensor, by the release that scored its nights. It would spare sensors on the old release the cap, but a run of nights can mix both releases.

## Ending the wait

- The wait ends after 1.75 longest sleeps. A node that learns of the release late knows its age within a twelfth of that, so all stay below two.
- The timer belongs to the first release without a rule. With one timer per release, frequent releases or rollbacks would extend the wait without end.
- The sensors that have reported by then may be mostly liars, who never sleep and could lower the seasonal offset at will. So a partial sample can raise a threshold, but not lower it below the previous one.
- A partial sample is used again only when it has doubled. An hourly derivation with that floor would ratchet the threshold up by its noise.

## Cost

The policy in the log holds one byte per trusted clip. After a deployment, a node serves 15.75 for up to 3 s and one job of its worker, until it has scored them.
