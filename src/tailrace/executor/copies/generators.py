"""Ordinary random generators in a copy. Every copy would give the same numbers, so none may be drawn from."""

import pickle
import random
from typing import Any

import numpy as np

KINDS = (
    random.Random,
    np.random.RandomState,
    np.random.Generator,
    np.random.BitGenerator,
    np.random.SeedSequence,
)
REFUSAL = (
    "this function draws from a random generator that was copied with it, and every copy would give the same "
    "numbers. For noise, write `rng = tailrace.noise(seed)` where you make the generator. Inside the "
    "function, `np.random.RandomState(rng.bit_generator)` or `random.Random(rng.bytes(16))` gives the other "
    "kinds. For fixed numbers, draw them before the call"
)


def state_of(generator: Any) -> object:
    """It changes with each draw, and with each child that the generator spawns."""
    if isinstance(generator, random.Random):
        return generator.getstate()
    if isinstance(generator, np.random.SeedSequence):
        return generator.n_children_spawned
    if isinstance(generator, np.random.RandomState):
        return pickle.dumps(generator.get_state(legacy=False))
    return pickle.dumps(getattr(generator, "bit_generator", generator).state)
