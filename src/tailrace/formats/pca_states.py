"""Lets a truncated PCA go on from a state that an earlier release saved, with fewer probes.

Such a state is known by its arrays' shapes, which are rewritten here to what they are now. The rows that it
lacks are then read as zeros, and `pod.with_probes` widens its record on the first step.
"""

import ast
import re

import numpy as np

from tailrace.analyses.pca import pod, svd

_STATE = re.compile(
    r"(?P<type>int\d+)\[(?P<rows>\d+)"
    r"(?P<others>[\d, ]*\], float32\[[\d, ]*\], \w+\[[\d, ]*\], uint8\[[\d, ]*\], (\w+\[[\d, ]*\], )+)"
    r"(?P<record>\[\('counts', [^\]]*\])\[1\]"
)
"""It matches a `Stack` from its spare rows on, and the record that follows it."""


def present_shapes(saved: str) -> str:
    """The `Signature.shapes` of a saved state, as they are once the state has been taken up."""
    return _STATE.sub(_widened, saved)


def _widened(state: re.Match[str]) -> str:
    old = np.zeros(1, ast.literal_eval(state["record"]))
    new = pod.with_probes(svd.PROBES, old)
    parts = 2 if old.dtype["gram"].base.kind == "c" else 1
    rows = int(state["rows"]) + parts * (new.dtype["gram"].shape[0] - old.dtype["gram"].shape[0])
    return f"{state['type']}[{rows}{state['others']}{new.dtype}[1]"
