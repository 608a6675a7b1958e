"""The kinds of random generator, and how to read and set their states."""

import pickle
import random
from collections.abc import Hashable
from typing import Any, NamedTuple

import numpy as np

KINDS = (
    random.Random,
    np.random.RandomState,
    np.random.Generator,
    np.random.BitGenerator,
    np.random.SeedSequence,
)
_ENTROPY_BITS = range(97, 129)
"""NumPy takes 128 bits from the system if it is given no seed. A seed of that size passes for none."""


class Origin(NamedTuple):
    """Which of the analyst's generators a copy holds."""

    identity: int
    seed: Hashable
    """Its state, if it does not know its seed."""
    is_unseeded: bool

    @classmethod
    def of(cls, generator: Any) -> "Origin":
        seeds = _seeds_of(generator)
        return cls(
            id(generator), repr(seeds.entropy) if seeds else state_of(generator), _is_unseeded(generator)
        )


def _bits_of(generator: Any) -> Any:
    """NumPy's `BitGenerator` inside it, or else the generator itself."""
    return getattr(generator, "_bit_generator", generator)


def _seeds_of(generator: Any) -> np.random.SeedSequence | None:
    seeds = getattr(_bits_of(generator), "seed_seq", None)
    return seeds if isinstance(seeds, np.random.SeedSequence) else None


def _is_unseeded(generator: Any) -> bool:
    seeds = _seeds_of(generator)
    return (
        seeds is not None and isinstance(seeds.entropy, int) and seeds.entropy.bit_length() in _ENTROPY_BITS
    )


def state_of(generator: Any) -> bytes:
    if isinstance(generator, random.Random):
        return pickle.dumps(generator.getstate())
    if isinstance(generator, np.random.SeedSequence):
        return pickle.dumps(generator.state)
    if isinstance(generator, np.random.RandomState):
        return pickle.dumps(generator.get_state(legacy=False))
    return pickle.dumps(_bits_of(generator).state)


def set_state(generator: Any, state: Any) -> None:
    """A `RandomState` may also hold a normal deviate for its next call."""
    if isinstance(generator, np.random.RandomState):
        generator.set_state(state)
    elif isinstance(generator, random.Random):
        generator.setstate(state)
    elif isinstance(generator, np.random.SeedSequence):  # Only its constructor sets its state.
        np.random.SeedSequence.__init__(generator, **state)
    else:
        _bits_of(generator).state = state


def reseed(generator: Any, seeds: np.random.SeedSequence) -> None:
    if isinstance(generator, random.Random):
        generator.seed(seeds.generate_state(4).tobytes())
    elif isinstance(generator, np.random.SeedSequence):  # It becomes one of its own descendants.
        key = seeds.generate_state(4).tolist()
        set_state(generator, {**generator.state, "spawn_key": key, "n_children_spawned": 0})
    else:
        set_state(generator, type(_bits_of(generator))(seeds).state)
