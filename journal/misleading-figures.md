# Three figures of the simulator that misled

All three passed the earlier tests because those compared a run only with itself: one set of files, one machine, one command.

## Test clips that are copies

`simulate` refused one file in two splits, but scored a copy under another name. A hash of the bytes or samples would miss a copy
in FLAC, at another gain or resampled, so copies are found among the features: the RMS difference of the lowest 48 bands' log power,
without their mean, searched with a k-d tree.

| Pair (32 clips each of `builtin` and `field`) | Difference |
|---|---|
| Leading zeros added | 0 |
| Half the gain, requantized | 0.001 to 0.02 |
| Resampled to 44.1 kHz | 0.01 to 0.16 |
| 100 samples cut off | 0.04 to 0.16 |
| Two clips of one sensor | 0.27 or more |
| Two recordings of white noise, 5 s; 60 s | 0.11 or more; 0.032 or more |

A fixed limit of 0.01 missed resampled copies, and one of 0.12 would reject long recordings of a steady sound. The limit is therefore
0.12 divided by the square root of the duration in seconds. Copies are left out of the
test set, because a warning would leave the wrong accuracy in `summary.json`.

Spectra cannot find overlapping windows of one recording, the usual way in which a split leaks. Cross-correlating all pairs is quadratic,
and music fingerprints rely on spectral peaks, which here are the hum that unrelated clips share. `recordings/fingerprints.py` hashes the
noise itself, after each peak of the whitened envelope. Percent found in the worst of six families (`python -m benchmarks.recordings.copies 911`):

| Copy | Spectrum | Fingerprint |
|---|---|---|
| Resampled to 44.1 kHz | 57 | 100 |
| 333 samples cut off | 83 | 100 |
| The second half | 0 | 97 |
| That half, spliced to half of another clip | 0 | 63 |
| Another clip of the same sensor (900 clips) | 0 | 0 |

A splice changes the whitening filter. With one hash key per code it was found in 11%, with each word as a key in 42%, and with a smoother
filter and denser, shorter codes in 60%. The fingerprints cost a second read, 0.3 to 0.7 ms per second of audio. The spectra stay for clips under 0.2 s.
[Shorter windows](bugs/spliced-test-clips.md) later raised the splices to 97%.

## A resolved scenario without its recordings

`resolved-scenario.toml` had the manifest's district sizes but not the manifest, so it repeated the run on synthetic clips. It now has
the path, and a hash of the rows and clips, so that edited recordings are refused too.

## "P3 BROKEN" on another processor

`verify` recomputes each round bit for bit, and other BLAS kernels round differently. Making the rule independent of rounding would
take integer linear algebra on the commit path. Instead each node records its kernels and a hash of some probe computations. A verifier
whose own differ recomputes only the round after each checkpoint, because the rule's samples depend on every bit of the state. It accepts
a version if fewer than a quarter of the changed levels, plus 0.5% of all, differ. With the Nehalem kernels, none did in ten
rounds. That caught wrong votes but not one vote counted twice, which
[a later change](bugs/verify-other-rounding.md) does.
