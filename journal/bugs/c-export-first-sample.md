# The C export's score was wrong after a loud first sample

## Found

An independent test of the clients compared it with `predict` on clips that start with a pop. Scores differed by up to 0.028,
against a tolerance of 0.0001, and one label changed.

## Cause

`compute_mean` summed each value's difference from the first one in float32. With an outlier in that position, the sum grew until
it rounded the signal away.

## Fix

Compensated summation. A second pass relative to the first one's result was tried first, and still left differences of 0.0005,
since the pop's own sum is large.

## Cost

Three more additions per sample. Firmware needs a new export, compiled without `-ffast-math`, which removes the compensation.

## Test

`test_compiled_c_agrees_with_predict_after_a_loud_first_sample` in `tests/export/test_agreement.py`.
