# Starting a cluster from a model file

`init --model` keeps all that decides the model's scores, and makes its mask version 0. A release has only keep probabilities of 0
and 1, so the worry was that votes could not move it, above all at the lower learning rate of `retrain`.

`experiments/start_from_model.py` trains a release on one fleet of 1,000 sensors, and starts another fleet from it. Balanced accuracy on
the second fleet, without attackers:

| Family, seed | Imported model | Trained without it | From it, full rate | From it, rate of `retrain` |
|---|---|---|---|---|
| `builtin`, 11 | 92.9 | 93.6 | 94.2 | 94.0 |
| `builtin`, 12 | 92.8 | 92.9 | 93.3 | 93.1 |
| `independent_c`, 11 | 90.3 | 91.8 | 91.9 | 92.0 |
| `independent_c`, 12 | 91.1 | 91.6 | 91.3 | 91.7 |

Training gains 0.9 points over the imported model at either rate. The lower one was kept: it was never below a start without a model,
and it makes `init --model` behave as `retrain` does.
