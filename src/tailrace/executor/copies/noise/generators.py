"""Keeps two copies of a random generator from passing the same numbers off as noise.

One call of a job has the right to a generator's numbers. If it moves, it goes on with a new stream. Any other
copy that takes noise is seeded anew if the generator had no seed, and otherwise fails. A copy that only fills
a table must keep its numbers, so that all agree on the table. See journal/bugs/4614-*.md.
"""

import pickle
import random
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from tailrace.executor import nested
from tailrace.protocol.wire.tasks import Load

KINDS = (
    random.Random,
    np.random.RandomState,
    np.random.Generator,
    np.random.BitGenerator,
    np.random.SeedSequence,
)
REFUSAL = (
    "this function draws from a random generator that was copied for several blocks, workers or calls, and "
    "every copy would give the same numbers. For noise, call "
    "np.random.default_rng() inside the function, with a seed from the step's time if it must be repeatable. "
    "For fixed numbers, draw them before the call"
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
            id(generator), repr(seeds.entropy) if seeds else _state_of(generator), _is_unseeded(generator)
        )


@dataclass(eq=False)
class Claim:
    """The right to a generator's own numbers, which its copies in an executor compete for."""

    is_void: bool
    """Whether copies in other executors may draw too, so that none here can have the right."""
    may_reseed: bool
    holder: object = None

    def take(self, generator: object) -> bool:
        if self.holder is None and not self.is_void:
            self.holder = generator
        return self.holder is generator


class Keeper:
    """Takes an executor's copies that have used a right from one load of its program to the next."""

    def __init__(self) -> None:
        self.opened: dict[int, Any] = {}
        """The loaded copies that hold generators, by their numbers in the program."""
        self.load = Load(-1, -1, [], -1)
        self.step = self.partition = 0
        """Those of the task that is running."""
        self.first_open_step = 0
        """The steps before it are committed, and so will not run again."""

    @contextmanager
    def loading(self, load: Load) -> Iterator[None]:
        """A copy is kept only if all steps so far have run here."""
        self.load, goes_on = load, load.has_earlier_steps and not load.has_missed_epoch
        self.opened = {
            number: copy
            for number, copy in self.opened.items()
            if goes_on
            and (partition := copy.watcher.partition) is not None
            and load.primaries[partition] == load.worker
        }
        token = _KEEPER.set(self)
        try:
            yield
        finally:
            _KEEPER.reset(token)


_KEEPER = ContextVar[Keeper | None]("keeper", default=None)


class Watcher:
    """Watches the generators of one loaded copy."""

    def __init__(self, claims: Sequence[tuple[Any, Claim]]) -> None:
        self._claims, self._keeper = dict(claims), _KEEPER.get() or Keeper()
        self._load = load = self._keeper.load
        self.partition: int | None = None
        """Where it runs, once it has used a right."""
        self._before: dict[int, dict[Any, bytes]] = {}
        """By open step, in the order in which those drew: the states that the generators had before."""
        self._begun_elsewhere = {
            generator
            for generator, claim in claims
            if load.has_earlier_steps or (load.has_earlier_runs and claim.may_reseed)
        }
        """An earlier copy may have used their first numbers. A seed is meant to serve each run anew."""

    def spent_origins(self) -> list[Origin]:
        """Those whose own numbers have gone to another copy."""
        return [Origin.of(generator) for generator, claim in self._claims.items() if claim.is_void]

    def call(self, function: Callable[..., Any], arguments: tuple[Any, ...]) -> Any:
        """Makes the call. If it draws without the right, a second call tells whether that was noise.

        A function that fills a memo then draws nothing, and one that sets a seed ends where it did before.
        """
        self._rewind()
        before = {generator: _state_of(generator) for generator in self._claims}
        try:
            result = function(*(arguments if self._has_all_rights() else nested.apply(_own_copy, arguments)))
        finally:
            drawn = self._drawn_without_right(before)
        if not drawn:
            return result
        may_reseed = all(
            self._claims[found].may_reseed or self._claims[found].holder is found for found in drawn
        )
        for generator in drawn if may_reseed else ():
            seed = None if self._claims[generator].may_reseed else [self._keeper.step, *drawn[generator]]
            _reseed(generator, np.random.SeedSequence(seed))
        restarted = {generator: _state_of(generator) for generator in drawn}
        result = function(*arguments)
        noisy = [found for found in drawn if _state_of(found) not in (drawn[found], restarted[found])]
        if noisy and not may_reseed:
            raise RuntimeError(REFUSAL)
        for generator in drawn if may_reseed else ():
            if generator in noisy:
                del self._claims[generator]
            else:
                _set_state(generator, pickle.loads(drawn[generator]))
        return result

    def _has_all_rights(self) -> bool:
        return self._begun_elsewhere.isdisjoint(self._claims) and all(
            claim.holder is generator for generator, claim in self._claims.items()
        )

    def _drawn_without_right(self, before: dict[Any, bytes]) -> dict[Any, bytes]:
        """Those generators, with their new states. The draws of the others are noted for `_rewind`."""
        drawn = {}
        for generator, claim in self._claims.items():
            if (after := _state_of(generator)) == before[generator]:
                continue
            if claim.take(generator) and generator not in self._begun_elsewhere:
                self.partition = self._keeper.partition
                self._before.setdefault(self._keeper.step, {}).setdefault(generator, before[generator])
            else:
                drawn[generator] = after
        return drawn

    def _rewind(self) -> None:
        """After a new load the open steps run again, so their draws are taken back."""
        keeper = self._keeper
        self._before = {
            step: states for step, states in self._before.items() if step >= keeper.first_open_step
        }
        while self._before and self._load is not keeper.load:
            for generator, state in self._before.popitem()[1].items():
                _set_state(generator, pickle.loads(state))
        self._load = keeper.load


def _own_copy(value: Any) -> Any:
    """A function may change its argument in place, which a second call must not see."""
    return value.copy("K") if isinstance(value, np.ndarray) and value.flags.writeable else value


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


def _state_of(generator: Any) -> bytes:
    if isinstance(generator, random.Random):
        return pickle.dumps(generator.getstate())
    if isinstance(generator, np.random.SeedSequence):
        return pickle.dumps(generator.n_children_spawned)
    if isinstance(generator, np.random.RandomState):
        return pickle.dumps(generator.get_state(legacy=False))
    return pickle.dumps(_bits_of(generator).state)


def _set_state(generator: Any, state: Any) -> None:
    """A `RandomState` may also hold a normal deviate for its next call."""
    if isinstance(generator, np.random.RandomState):
        generator.set_state(state)
    elif isinstance(generator, random.Random):
        generator.setstate(state)
    elif isinstance(generator, np.random.SeedSequence):  # Only its constructor sets that count.
        arguments: dict[str, Any] = {**generator.state, "n_children_spawned": state}
        np.random.SeedSequence.__init__(generator, **arguments)
    else:
        _bits_of(generator).state = state


def _reseed(generator: Any, seeds: np.random.SeedSequence) -> None:
    if isinstance(generator, random.Random):
        generator.seed(seeds.generate_state(4).tobytes())
    elif isinstance(generator, np.random.SeedSequence):  # It goes on from some far child.
        _set_state(generator, int(seeds.generate_state(1)[0]) // 2)
    else:
        _set_state(generator, type(_bits_of(generator))(seeds).state)
