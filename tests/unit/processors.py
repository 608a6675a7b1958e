"""Runs kernels with the code that narrower processors would get."""

import sys
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from unittest.mock import patch

from tailrace.executor.kernels import chains
from tailrace.simd import _native, binding, compiler

LANES = (16, 8, 4)
NARROWER = {
    8: partial(compiler.object_code, processor="haswell"),
    4: partial(compiler.object_code, processor="x86-64"),
}


@contextmanager
def limited_to(lanes):
    """Only x86 has several kinds of vector. Even a few values go to the compiled loops."""
    has_several = " avx2 " in Path("/proc/cpuinfo").read_text()
    with patch.object(
        compiler, "translate", NARROWER[lanes] if has_several and lanes < 16 else compiler.translate
    ):
        _native.limit_lanes(lanes)
        binding._bind.cache_clear()
        try:
            with patch.object(chains, "FEW_ELEMENTS", -1):
                yield
        finally:
            _native.limit_lanes(sys.maxsize)
            binding._bind.cache_clear()
