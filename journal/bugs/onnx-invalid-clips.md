# The ONNX graph called an invalid clip a certain `no_leak`

## Found

The documents said that the graph does not refuse invalid clips. A check of what it returns gave `no_leak`, not uncertain, for a
clip with one NaN or infinite sample, and for one below the minimum duration.

## Cause

Every comparison with NaN is false, so no cause was set, and the graph had no test of the duration.

## Fix

A graph cannot raise an error, so such a clip has no usable samples, which makes it `incomplete`. Constant clips were already
uncertain.

## Test

`test_onnx_marks_a_clip_that_predict_refuses_as_uncertain` in `tests/export/test_agreement.py`.
