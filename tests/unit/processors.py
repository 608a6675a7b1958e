"""Runs kernels with the code that narrower processors would get."""

import sys
from contextlib import contextmanager
from unittest.mock import patch

from tailrace.executor.kernels import chains
from tailrace.simd import _native, binding, compiler

LANES = (16, 8, 4)


@contextmanager
def limited_to(lanes):
    """Only x86 has several kinds of vector. Even a few values go to the compiled loops."""
    triple, name, features = compiler.processor()
    if lanes < 16 and "+avx2" in features:
        name, features = "haswell" if lanes == 8 else "x86-64", ""
    with patch.object(compiler, "processor", lambda: (triple, name, features)):
        _native.limit_lanes(lanes)
        binding._bind.cache_clear()
        try:
            with patch.object(chains, "FEW_ELEMENTS", -1):
                yield
        finally:
            _native.limit_lanes(sys.maxsize)
            binding._bind.cache_clear()
