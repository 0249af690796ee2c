# ONNX gave a certain result for a sample rate that `predict` refuses

Found by an independent test of the exports: a rate of 0 gave a NaN score and a certain `no_leak`. The graph checked a clip's length and values, but
not its rate. A rate outside the limits now makes it `incomplete`. Test: `test_onnx_marks_a_sample_rate_that_predict_refuses_as_uncertain`.
