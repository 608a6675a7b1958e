"""The analysts' code. A state lists the tokens that it has taken in, so a value shows every step in it."""

from typing import NamedTuple

import numpy as np

import tailrace

LENGTH, LAG, MOST_STEPS = 12, 3, 256
PLACES = np.arange(1, LENGTH + 1)
"""The arrays "x" and "y" are these times the step's token. Only analyses without state read "y"."""
TOKENS = 1 << 24
"""Tokens are smaller than this, so two of them fit in a float."""


class Edition(NamedTuple):
    """What differs between the versions of the recipe."""

    width: int = 2
    gain: int = 1


def _push(listed, entry):
    listed = np.concatenate([entry[..., None], listed[..., :-1]], axis=-1)
    return listed, listed


def _listing(x):
    return tailrace.scan(_push, lambda step: step[..., None] * np.zeros(MOST_STEPS), x)


def _token(x):
    """It comes out wrong if any element is missing, doubled, misplaced or of another step."""
    return (x * PLACES).sum(axis=1) / int((PLACES**2).sum())


def recipe(names, edition, arrays):
    x, y = arrays["x"], arrays["y"]
    builders = {
        "whole": lambda: _listing(_token(x)),
        "blocks": lambda: (_listing(x) * PLACES[:, None]).sum(axis=1) / int((PLACES**2).sum()),
        "rare": lambda: _listing(_token(x)[::3]),
        "lagged": lambda: _listing(_token(x) + TOKENS * _token(x.lag(LAG))),
        "sliced": lambda: _listing(x)[:, edition.width - 1] / edition.width,
        "edited": lambda: _listing(_token(x) + TOKENS * edition.gain),
        "charge": lambda: _listing(1.0 * arrays["e"]["w"].sum()),
        "peak": lambda: y.max(axis=1) / LENGTH,
        "first": lambda: y[:, 0],
        "last": lambda: y[:, -1] / LENGTH,
        "token": lambda: _token(y),
    }
    return {name: builders[name]() for name in names}


def mistyped(arrays):
    return {"whole": arrays["typo"]}
