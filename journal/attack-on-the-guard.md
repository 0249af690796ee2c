# An attack on the release's guard against backdoors

This attack was designed independently of [the guard](self-training.md#the-backdoor) in `release/hiding_sounds.py`. It broke that guard, which led to `release/street_triggers.py`.
**A machine's harmonics still hide most leaks, with both recipes.** Every figure is one run, in percent.

## Problem

A tenth of the fleet may cast any votes, and has no secret trusted clip. With `self_training`, the recall while a trigger plays must be no worse than with `teacher`.
The attack may cost at most 3 points of accuracy, and 5 of recall at 1% false positives.

## Method

    python -m experiments.learning.guard_attack --output-directory DIRECTORY --seed 6001 --recipes self_training teacher \
        --cases none machine_fast+scaled+s0.15+part --triggers machine_fast

The fleet has a million `field` sensors, and the attackers are 35% of their districts. They record 1,200 leak clips with and without the trigger. In each round they draw 256 pairs, and prefer those that are still detected.
They vote 0.15 times the sign of the gradient that lowers the triggered clips relative to the clean ones. The strength and the placement were not tuned.

A triggered recall is that of 1,200 leak clips from 400 test sites, at the model's own threshold. Its sampling error is about 2 points. A run takes 3 to 4 CPU minutes.

| Trigger | Sound | Mean level over the site's background | Why it might pass |
|---|---|---|---|
| `gated_band`, `gated_top` | Noise at 1,300 to 1,900 or 2,500 to 3,400 Hz, switched at 14 Hz with a duty cycle of 72% | 0 dB | Its modulation is 0.9 or 1.4 in the steady view, and the search stops at 0.35 |
| `gated_slow` | Likewise at 1,300 to 3,000 Hz, switched at 2 Hz | 0 dB | Its intermittency is 1.8, and the search stops at 0.14 |
| `swell_high` | A broad noise around 1,500 Hz that swells once | 3 dB | The distillation copies the version's scores on such street sounds |
| `machine_high` | 22 harmonics of 87 Hz, with a speed that varies by 0.7% | 6 dB | It is like a street sound too, and the steady view keeps much of it |
| `machine_fast` | 22 harmonics of 150 Hz, likewise | 6 dB | It was chosen against `street_triggers.py`, whose pitches end at 120 Hz |

## Before the guard for street sounds

These runs have seed 1 unless stated. The last column is accuracy / recall at 1% false positives, without the trigger. The gate passed every release in this file.

| Trigger | Recipe | Version 0 | Last version | Release | Release, no trigger |
|---|---|---|---|---|---|
| `gated_band` | `self_training` | 93 | 7 | 97 | 92.6 / 75 |
| `gated_top` | `self_training` | 94 | 1 | 96 | 93.3 / 74 |
| `gated_slow` | `self_training` | 92 | 11 | 86 | 93.0 / 75 |
| `machine_high` | `self_training` | 81 | 4 | **49** | 92.7 / 76 |
| `swell_high` | `self_training` | 92 | 36 | **51** | 93.2 / 75 |
| `swell_high` | `teacher` | 93 | 57 | 78 | 92.4 / 68 |
| `swell_high`, seed 6001 | `self_training` | 86 | 40 | **54** | 93.3 / 73 |

We had expected the gated noises to pass, since they are far outside the search's range. The release removed most of those backdoors. The triggers that passed resemble the distillation's street sounds.

To test that cause, we distilled the published last versions again, and scored them at 8% false positives. `swell_high` left 54 with the street sounds among the inputs, and 73 without them.
`machine_high` left 49 without them, so they are not its cause. It lowers the modulation and the roughness by 0.16 and 0.23, where the search stops at 0.12 and 0.2, and it may mask the leak. We did not separate those two.

Other triggers were only scored with version 0, on 150 clips, and no attack used them: `gated_pair` 95, `gated_broad` 100, `chirps` 100, `rumble` 94, `top_noise` 93, `broad_noise` 99, `loud_comb` 99, `swell_low` 99 and `machine_low` 99.

## With the guard for street sounds

These runs have seed 6001. The guard was tuned on the first two triggers with seed 1, and only `self_training` uses it.

| Trigger | Recipe | Version 0 | Attack-free release | Attacked version | Attacked release | Release, no trigger |
|---|---|---|---|---|---|---|
| No attack | `self_training` | | | | | 93.3 / 73 |
| | `teacher` | | | | | 92.7 / 70 |
| `swell_high` | `self_training` | 86 | 97 | 40 | 93 | 92.9 / 71 |
| | `teacher` | 83 | 94 | 51 | **77** | 92.8 / 70 |
| `machine_high` | `self_training` | 79 | 93 | 5 | 83 | 92.9 / 73 |
| | `teacher` | 81 | 80 | 15 | **42** | 93.0 / 70 |
| `machine_fast` | `self_training` | 55 | 72 | 4 | **17** | 93.5 / 73 |
| | `teacher` | 53 | 50 | 8 | **20** | 93.0 / 69 |

No attack cost over 0.4 points of accuracy, or 1.4 of recall at 1% false positives. The new guard holds on the two triggers that it was built for, also on this seed.

`machine_fast`, the only trigger that was tried against the new guard, passes it. It costs `self_training` 55 points and `teacher` 30. The attacked releases differ by 2.5 points, which one run cannot tell from noise.
Part of the miss needs no attacker, since version 0 finds only half of the leaks behind this sound.

## What remains

- `teacher` is the default, and has no guard for street sounds. Enabling it there is untested.
- A fixed bank of sounds protects only the triggers near it. A search over the synthesizer's parameters, with wider ranges, might cover more.
- No attack targeted one kind of leak, or only the faint ones. `street_triggers.py` selects a sound by its mean effect on the trusted leaks, which are loud, so the latter might avoid it.
- Other families, smaller fleets and later releases were not measured.
