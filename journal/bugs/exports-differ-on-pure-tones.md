# The exports differ from `predict` on a pure tone

## Found

By an independent test of the exports. On a generated tone without noise, ONNX and C differed from `predict` by up to 1.5, against
a stated 0.0001.

## Cause

`predict` and C compute the spectrum in float32, and ONNX in float64. A tone whose period divides the sample rate has no
quantization noise in most bands, so these hold only rounding errors, and the features are their logarithms.

On five tones of amplitude 10,000 (16 bits), the largest difference was 1.2 without noise, 0.0015 with a noise of 1, 0.0008 with
10, and under 0.0001 from 30 on. The exports marked all of them uncertain, and agreed on every label.

## Fix

Each bin's density is at least 10⁻¹⁰ of its block's mean before the filters; afterwards, the steady view of a tone holds nothing but rounding errors. A maximum leaves
every higher bin unchanged, which a sum or a dither does not. On 24 tones, the exports then differ by at most 0.006, and by 0.048 with a floor of 10⁻¹¹.
On 100 clips of each of seven families, five kept every feature exactly. The other two changed by up to 0.005, in the coarse band that the Nyquist frequency cuts.
The constant is not in the specification's hash, since that would refuse every stored model. float64 would double the firmware's buffers.

A fixed dither in every implementation was tried, by adding one noise to the input of `predict` and ONNX. No level works, on five tones
and the example's 400 trusted clips:

| Dither, relative to the clip | Largest difference on a tone | Largest change of an ordinary score |
|---|---|---|
| None | 0.43 | 0 |
| -100 dB | 0.015 | 0.0002 |
| -80 dB | 0.0011 | 0.0016 |
| -50 dB | 0.00017 | 0.049 |

`predict` does not agree with itself either. With `OPENBLAS_CORETYPE` set to `Haswell` and to `Nehalem`, its scores of a 1 kHz tone differ by 0.0004, and by 0.0005
with a noise of 1, against 0.000004 with a noise of 10. So this is a [limit](../../docs/reference/fault-model.md#files) of both feature specifications.

## Test

`test_exports_agree_on_noiseless_tones`.
