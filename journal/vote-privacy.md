# What a vote reveals

## Problem

The documentation said that no feature leaves a sensor. On f7e13b8, twelve votes gave the spectrum of a sensor's only clip within 0.5 dB
in half of the cases, and one vote told whether it had heard speech (ROC area 0.89).

## A minimum of clips

A sensor with fewer than 4 labelled clips now abstains. A higher minimum would silence the sensors of short repair orders, which hold the scarce leaks.

We expected more clips to blur the spectrum. `benchmarks/learning/privacy.py` shows that they do not: from 12 votes, the median error is 3.1 dB for one clip,
1.9 dB for four and 1.7 dB for 32. A gradient weighs each clip by its error, so the worst clip dominates however many there are. A single clip is usually
classified well, and its weak vote drowns in the dither. The attack is ours and differs from the earlier one, so 3.1 against 0.5 is no measure of progress.

More clips do hide a *given* clip: a voice in one of them is detected with an area of 0.62 among four and 0.53 among 32. A sound in all of them only gets
clearer (0.99).

## Not built

Local differential privacy over 4,642 bits would need far more votes for the same accuracy, and secure aggregation would hide the single votes that the rule
inspects. Neither was measured. The documentation states what a vote reveals instead.

## Results

| Labelled clips | 1 (abstains) | 4 | 32 |
|---|---|---|---|
| Error of a spectrum recovered from 12 votes, in dB: median; best tenth | 3.1; 0.8 | 1.9; 0.5 | 1.7; 1.0 |
| From one vote | 3.0; 1.1 | 2.9; 0.9 | 2.3; 1.2 |
| One vote detects a voice in one clip; in all clips (ROC area, 0.5 is chance) | 0.63 | 0.62; 0.87 | 0.53; 0.99 |

    python -m benchmarks.learning.privacy --families builtin --seeds 901

Guessing the fleet's mean spectrum errs by 3.4 to 3.9 dB.

## Labelled and review votes

| Vote | Median error of a recovered spectrum; a guess errs by over 3 dB | Best tenth | ROC area of one vote for a voice in all clips | In one clip |
|---|---|---|---|---|
| Labelled, 12 votes on 4 clips | 1.9 dB | 0.5 dB | 0.87 to 0.99 | 0.53 to 0.62 |
| Review, 12 votes on 4 clips | 2.2 dB | 1.5 dB | 0.97 | 0.71 |
| Review, 12 votes on 32 clips | 2.8 dB | 1.7 dB | 0.99 | 0.47 |
