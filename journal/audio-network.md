# A pipe network on synthesized audio

## Problem

An alarm rule that is tested on scores from its author's own statistical model shares that author's assumptions. The
signal families cannot replace such a model, since they draw each clip independently: no leak keeps its spectrum or
reaches a neighbor, and nothing happens to a whole district. `benchmarks/audio_network` generates the audio of a town,
and the production model scores it. It was written without reading the alarm and ranking rules, and frozen before any
rule ran on it. `tests/benchmarks/test_audio_network.py` pins its events and waveforms.

    python -m benchmarks.audio_network train MODEL                     # 130 CPU seconds
    python -m benchmarks.audio_network cache MODEL CACHE.npz --seed 1  # 390 CPU seconds for 2,000 sensors and 90 nights
    python -m benchmarks.audio_network export DIRECTORY --seed 1 --sensor-count 300    # 620 MB
    python -m benchmarks.audio_network score DIRECTORY_OR_CACHE VISITS.csv

Tune on seeds 1 and 2, and report on seeds from 6001.

## Assumptions

No figure here is measured on a real network. The losses, jet spectra, site backgrounds and recorder artifacts are those
of the [`field` family](signal-family-field.md), so that a model trained on it applies. Levels are relative to the mean
flow noise. Rates are per million sensors and night unless stated.

| Part | Assumption |
|---|---|
| Streets | An irregular grid with blocks of 55 to 125 m, less 15% of the pipes. A district has about 100 sensors and closed boundaries. It has one main material, and a quarter of its streets draw their own. Half of the junctions have a sensor, more of them on plastic |
| Transmission | Along the path of least loss: 0.10, 0.16, 0.9 and 1.8 dB per meter and kHz in cast iron, ductile iron, PVC and polyethylene, and 3 dB per junction |
| New leaks | 100, times the factor, anywhere on the pipes. Five kinds, at 10 ± 7 dB. 40% grow by 25 dB over 10 to 60 nights. They last 150 nights on average, and at least 14 |
| Leaks that predate the sensors | 1.5 per 100 sensors, which is the rate times the duration |
| Pressure | Per district: correlated noise of 0.8 dB, lower weekends, and lasting steps of ± 2.5 dB every 250 nights. Leaks, valves and draws follow it, and each source varies by another 1 dB (temporary ones by 3 dB) |
| Lasting noises | 60, times the factor: 40% throttled valves (2 ± 6 dB, with a leak's spectrum), 35% pumps and 25% transformers (9 ± 6 dB). Half of the pumps are idle on some nights |
| Always-noisy sites | 4 such machines per 100 sensors, and the family's sites with intermittent hum, pumps or traffic |
| Draws | 3,000, doubling with the season: a leak's spectrum at 4 ± 6 dB. 75% last one night, the others 4 on average |
| Roadworks | 150, for 2 to 15 nights at 15 ± 5 dB |
| Rain | 0.15 events per night, on a disk with a radius of 0.4 to 6 km, for 1.5 nights on average. Drops on the cover, and flow in the drains that decays by 10 dB per night. Each site has a fixed exposure of ± 5 to 6 dB |
| Storms | 0.04 per night, on whole districts, for 1 to 5 nights, 8 dB louder than rain and with gusts |
| Season | Within about three weeks, the flow noise rises by 1 to 5 dB and the jets fall by up to 2 dB |
| Missing nights | 3% singly, outages of sensors (7 nights) and of districts (2 nights): about 5% in all |

## Ground truth

A leak's *ratio* at a sensor is its nominal power over the site's background in the best octave from 25 to 3,200 Hz. The
background is the flow, the amplifier and the permanent machines, without weather or season.

- A leak is **audible** from the first night on which its ratio at the best sensor is 6 dB. The scorer accepts other limits.
- A crew **finds** an active leak that is audible at the visited sensor, or has -3 dB there and is within 400 m of pipe, or is within 50 m.
- A leak is **new** if it becomes audible after the cold start, and **pre-existing** if before. New leaks of the last 13 nights are not counted, so that all horizons have one denominator. "Within 3 nights" means a visit after at most three audible nights.
- A visit that finds no leak is **false**, and gets the cause that was present. One that finds only known leaks is a **repeat**.

| Seed | 1 | 2 | 6001 | 6002 | 6003 |
|---|---|---|---|---|---|
| Leaks that start | 73 | 87 | 94 | 77 | 66 |
| Counted as new | 30 | 42 | 50 | 38 | 33 |
| Pre-existing | 27 | 25 | 26 | 19 | 22 |
| Clips with rain or storm | 16% | 32% | 14% | 18% | 11% |

Of the 106 leaks of seed 1, 44 are audible at no sensor, 23 at one, 15 at two and 24 at three or more.

## What biases a result

- **`event_rate_factor`**, 5 by default, multiplies new leaks and lasting noises, so their ratio stays realistic. Multiply the crews' capacity by it too, and divide the false visits with the cause `lasting` by it. Weather and draws are not multiplied, so the share of successful visits is too high. More sensors hear a leak than in a real fleet, which raises thresholds that are fleet quantiles, merges more events and rewards chance: 10% of random visits find a leak.
- **Visits repair nothing.** The audio is fixed in advance, so a found leak goes on. A dispatcher must not expect the level to fall.
- **The sample is small.** The three reporting seeds have 121 new leaks, so a share has a standard error of up to 4.5 points. Each has only a few storms. Compare rules on the same seeds.
- **Weather covers much of the fleet**, because 2,000 sensors span only 6 km.
- **The model has seen these kinds of leak**, but no rain. A valve or a draw has a broadband leak's spectrum, so only level and duration can separate them.
- A source's spectrum never changes, sound does not cross between districts, and no sensor is moved or lies.

## Checks

Spectrograms of each kind of source, rain and a storm showed the intended bands, tones, impulses and modulation. A test
compares each kind's rendered power with the power that defines audibility. No parameter was changed after these
checks. The table has the scores of seed 1 with the model of `train --seed 700`, less its threshold. Rows with a source have no rain.

| Clips | Count | Percentiles 10 / 50 / 90 | Above the threshold | Uncertain |
|---|---|---|---|---|
| No source, dry, first 20 nights | 16,819 | -3.9 / -3.2 / -0.4 | 8% | 0% |
| No source, dry, last 20 nights | 16,239 | -3.8 / -3.0 / -0.4 | 8% | 1% |
| Rain | 6,078 | -1.7 / 1.7 / 4.5 | 73% | 1% |
| Storm | 7,620 | 1.4 / 3.7 / 5.6 | 97% | 17% |
| Leak, -3 to 6 dB | 5,545 | -3.1 / -1.1 / 1.8 | 30% | 1% |
| Leak, 6 to 12 dB | 2,723 | -0.4 / 2.1 / 4.5 | 86% | 0% |
| Leak, 12 to 18 dB | 1,827 | 1.3 / 4.3 / 5.7 | 98% | 0% |
| Leak, from 18 dB | 1,677 | 2.4 / 5.2 / 6.2 | 99% | 9% |
| Valve, from 6 dB | 323 | 0.2 / 2.9 / 4.5 | 91% | 0% |
| Pump, from 6 dB | 918 | -2.9 / -0.8 / 2.7 | 35% | 0% |
| Transformer, from 6 dB | 973 | -3.4 / -2.4 / -0.1 | 9% | 0% |
| Draw, from 6 dB | 722 | -1.4 / 2.7 / 5.4 | 79% | 2% |
| Roadworks, from 6 dB | 1,109 | -2.7 / -0.5 / 3.9 | 42% | 1% |

The model takes rain for a leak, and rarely marks it as uncertain. The season barely moves its scores, so it tests
rules on band powers more than rules on scores.

## Options not taken

| Option | Why not |
|---|---|
| The family's own leak generators | They draw a new distance, level and spectrum for each clip |
| Three clips per night by default | A clip costs 2.3 ms, so a cache would take 20 CPU minutes. `--clips-per-night` selects it |
| Audio that reacts to repairs | Each rule would need its own rendering, and an export could not show it |
