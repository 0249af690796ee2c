"""Identifies how this process rounds, which differs between processors and between builds of NumPy."""

import hashlib
import platform
from functools import cache

import numpy as np
from threadpoolctl import threadpool_info, threadpool_limits


@cache
def compute_arithmetic_fingerprint() -> str:
    """Return the BLAS kernels' name, and a hash of results that depend on them and on SIMD dispatch."""
    digest = hashlib.sha256()
    with threadpool_limits(1):
        for dtype in ("float32", "float64"):
            matrix = np.random.default_rng(0).random((67, 301)).astype(dtype)
            gram = matrix @ matrix.T
            results = [gram @ matrix, matrix @ matrix[0], *np.linalg.eigh(gram), matrix.sum(1)]
            results += [np.exp(matrix), np.log(matrix), np.tanh(matrix), matrix**0.3]
            for result in results:
                digest.update(result.tobytes())
    kernels = sorted(
        {str(pool.get("architecture")) for pool in threadpool_info() if pool["user_api"] == "blas"}
    )
    return f"{platform.machine()} {'/'.join(kernels)}, NumPy {np.__version__}, {digest.hexdigest()[:8]}"
