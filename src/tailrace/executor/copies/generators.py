"""Fails a call that takes noise from a random generator of which another copy gives the same numbers.

Reseeding the copies would break a table that each of them draws once. See journal/bugs/4614-*.md.
"""

import pickle
import random
from collections.abc import Callable, Hashable, Mapping, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

KINDS = random.Random, np.random.RandomState, np.random.Generator, np.random.BitGenerator
REFUSAL = (
    "this function draws from a random generator that was copied for several blocks, workers or calls, and "
    "every copy would give the same numbers. For fresh noise, call np.random.default_rng() inside the "
    "function. For fixed numbers, draw them before the call"
)


@dataclass(eq=False)
class Claim:
    """The right to draw from one generator, which its copies in an executor compete for."""

    is_void: bool
    """Whether copies in other executors may draw too, so that none can have the right."""
    holder: object = None

    def take(self, generator: object) -> bool:
        """Raises if another call has drawn. This one may remember its steps, so it cannot run twice."""
        if self.is_void:
            return False
        if self.holder is not None and self.holder is not generator:
            raise RuntimeError(REFUSAL)
        self.holder = generator
        return True


def state_of(generator: Any) -> Hashable:
    if isinstance(generator, random.Random):
        return generator.getstate()
    if isinstance(generator, np.random.RandomState):
        return pickle.dumps(generator.get_state(legacy=False))
    bits = getattr(generator, "bit_generator", generator)
    return pickle.dumps(bits.state), getattr(bits.seed_seq, "n_children_spawned", 0)


def claims_for(
    origins: Mapping[int, Sequence[Hashable]], places: Mapping[int, set[Hashable]]
) -> dict[int, list[Claim]]:
    """For each of a program's copies: a claim for each generator, from its origin and where the copy runs."""
    confined = [number for number in origins if len(places[number]) == 1]
    claims = {number: [Claim(is_void=True) for _ in origins[number]] for number in origins}
    shared: dict[Hashable, Claim] = {}
    for number in confined:
        for position, origin in enumerate(origins[number]):
            is_elsewhere = any(origin in origins[n] and places[n] != places[number] for n in confined)
            claims[number][position] = shared.setdefault(origin, Claim(is_elsewhere))
    return claims


def watching(claims: Sequence[tuple[Any, Claim]], call: Callable[[], Any]) -> Any:
    """Makes the call. If it draws without the right, a second call tells whether that was noise.

    A function that fills a memo, or that seeds the generator itself, then leaves the state as it is.
    """
    before = [state_of(generator) for generator, _ in claims]
    result = call()
    drawn = [
        (generator, after)
        for (generator, claim), state in zip(claims, before, strict=True)
        if (after := state_of(generator)) != state and not claim.take(generator)
    ]
    if drawn:
        result = call()
        if any(state_of(generator) != state for generator, state in drawn):
            raise RuntimeError(REFUSAL)
    return result
