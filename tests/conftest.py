"""Tests use one BLAS thread, as the command line does: more would change the last bits of float32 sums."""

import os

os.environ["OPENBLAS_NUM_THREADS"] = "1"
