# The signal families `field` and `hydrophone`

**This page describes held-out tests. Do not tune the detector with it.**

## Problem

In the first four families, trusted clips and the fleet's clips come from one distribution, labels are right, and a leak is steady
noise. They could not show three failures: false alarms on sounds that no trusted clip has, a defense that unlearns one kind of
leak, and features that a recorder's artifacts dominate.

Both families were written from the acoustics, without reading the new features or the release's distillation. Their constants are
a model's estimates and were not fitted to recordings. Each names its clips' contents, so that results can be broken down, and can
render the same clip with and without a sound.

## `field`

An accelerometer on a valve spindle, 1.5 s at 8 kHz. Attenuation is proportional to distance and frequency, from 0.1 dB per meter and
kHz in cast iron to 1.8 in polyethylene. Next to the leak, the jet's spectrum peaks at 620 to 110 Hz.

| Leak | Share | Model |
|---|---|---|
| Broadband | 40% | A turbulent jet |
| Whistling | 15% | Vortex shedding: a jittering tone 13 to 21 dB above its jet |
| Resonant | 15% | Three quarter-wave modes of a service pipe, with Q from 8 to 30 |
| Cavitating | 15% | 25 to 400 log-normal impulses a second, above the jet's band |
| Surging | 15% | A jet modulated by 45 to 95% at 0.8 to 5 Hz |

Flow, taps, drips and pressure reducers occur in all clips. Hum, pumps, traffic, sirens and five artifacts (gain ramp, leading
zeros, dropouts, clicks, bias settling) occur only in the fleet's, independently of the label. About 15% of the sites have one leak, which
lasts 20 to 60% of their nights. Label errors follow repair orders: 5% of the leaks are never found, half of the orders are a night off,
and 1% of the other sites get one by mistake. Inverting 5% of all labels instead would make nearly half of the `leak` labels wrong;
`signals.wrong_label_share` does that.

## `hydrophone`

Pressure in a hydrant, 2.5 s at 4.8 kHz, on steel, concrete and fiberglass. Every source passes through the pipe and gets the echo of
a junction. Leaks are pinholes, fractures, fluttering gaskets, Helmholtz cavities and rattling gravel. The fleet's own sounds are dosing
pumps, rectifiers, trains, bells and gliding motors. It shares only signal-processing primitives and the artifacts with `field`, but the same
model wrote both, so they are less independent than two sets of recordings.

## Calibration

The aim was a pooled accuracy of 90 to 96%, and at least 5 points less with 400 clips. The classifiers were throwaway scikit-learn
models on the median, 20th and 90th percentile of log band powers: 12,000 balanced training clips, 6,000 test clips of other sensors, seed 1.

| | Logistic regression | MLP on 400 clips | MLP |
|---|---|---|---|
| `field`, leaks at 1 to 15 dB | 79.1 | 76.6 | 86.9: too hard, with 74% of the whistles found |
| **`field`**, 4 to 17 dB, whistles 3 dB louder | 83.4 | 82.4 | 91.1 |
| **`hydrophone`**, first version | 92.0 | 88.6 | 94.0 |

A clip takes 0.6 to 0.9 ms (`field`) and 1.2 ms of CPU.

## Limits

A whistle and a pump's blade tone can be the same spectrum, so some errors are unavoidable. A clip has at most one sound and one
artifact, and the distance to a leak is drawn anew for each clip.
