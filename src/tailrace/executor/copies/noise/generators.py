"""Keeps two copies of a random generator from passing the same numbers off as noise.

A generator's own numbers serve as noise in one copy only, which runs in one place from the job's first step.
Any other copy that takes noise is seeded before each call, from the step and the block. So its noise depends
neither on where it runs nor on the steps that it has seen. With a seed, only one call of the job may do so.
A copy that only fills a table must keep its numbers, so that all agree on the table. So does a call that
several pipelines make, if its function remembers something.
See journal/noise-by-step.md.
"""

import pickle
from collections import Counter
from collections.abc import Callable, Hashable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from typing import Any, Protocol

import numpy as np

from tailrace.executor.copies.noise import repeats
from tailrace.executor.copies.noise.kinds import Origin, reseed, set_state, state_of
from tailrace.executor.copies.tables import number_for
from tailrace.protocol.wire.tasks import Load

REFUSAL = (
    "this function draws from a random generator that was copied for several blocks, workers or calls, and "
    "every copy would give the same numbers. For noise, call "
    "np.random.default_rng() inside the function, with a seed from the step's time if it must be repeatable. "
    "For fixed numbers, draw them before the call"
)


@dataclass(eq=False)
class Right:
    """The right to a generator, which the first call in an executor to draw from it takes."""

    holder: object = None


@dataclass(eq=False)
class Claim:
    """What one call may do with one generator."""

    right: Right | None
    """None if other calls or blocks may draw in other executors."""
    is_unseeded: bool
    """Whether the call may have noise without the right."""
    salt: int = 0
    """It sets apart the calls and jobs that use a generator without a seed."""
    is_shared: bool = False
    """Whether several pipelines make this call."""
    is_spread: bool = False
    """Whether it runs in several places of a pipeline."""

    @property
    def is_open(self) -> bool:
        """Whether it has the right, or may still take it."""
        return self.right is not None and self.right.holder in (None, self)

    def take(self) -> bool:
        if self.right and self.is_open:
            self.right.holder = self
        return self.is_open


class Call(Protocol):
    """A call of a function in a copy."""

    def __call__(self, *arguments: Any) -> Any: ...

    def on_new_copy(self, *arguments: Any) -> Any:
        """Makes it on a copy that has run nothing, and is then thrown away."""

    def digest_of_variables(self) -> object:
        """Of all that the copy holds but its generators. It equals no other if that cannot be told."""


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
_BLOCK = ContextVar[Hashable]("block", default=None)


def in_block(number: int, function: Callable[..., Any], *arguments: Any) -> Any:
    """Runs the task of a `map` that has this number in every pipeline, wherever each has placed it."""
    token = _BLOCK.set(number)
    try:
        return function(*arguments)
    finally:
        _BLOCK.reset(token)


@dataclass(eq=False)
class _Watched:
    generator: Any
    claim: Claim
    seed: int
    may_be_first: bool
    """Whether no earlier copy of this call has had the generator's own numbers."""
    has_drawn: bool = False
    is_noise: bool = False
    """Whether it has turned out to give noise, which cannot be its own numbers."""

    @property
    def may_be_seeded(self) -> bool:
        return self.claim.take() or self.claim.is_unseeded


class Watcher:
    """Watches the generators of one loaded copy."""

    def __init__(self, claims: Sequence[tuple[Any, Claim]]) -> None:
        self._keeper = _KEEPER.get() or Keeper()
        self._load = load = self._keeper.load
        self._watched = []
        for generator, claim in claims:
            # A seed is meant to serve each run anew.
            has_past = load.has_earlier_steps or (load.has_earlier_runs and claim.is_unseeded)
            seed = number_for(state_of(generator)) + claim.salt
            self._watched.append(_Watched(generator, claim, seed, not has_past))
        self.partition: int | None = None
        """Where it runs, once it has used a right."""
        self._before: dict[int, dict[_Watched, bytes]] = {}
        """By open step, in the order in which those drew: the states that the generators had before."""
        self._turns: dict[int, Counter[Hashable]] = {}
        """By open step and block: how many seeded calls have drawn."""
        self._is_shared = any(x.claim.is_shared and x.claim.right and x.may_be_first for x in self._watched)
        self._variables_at_first: object = None
        self._remembers: bool | None = None
        """For a shared call that has drawn: whether it had changed its variables by then."""

    @property
    def generators(self) -> list[Any]:
        return [watched.generator for watched in self._watched]

    def spent_origins(self) -> list[Origin]:
        """Those whose own numbers have gone to another copy."""
        return [Origin.of(watched.generator) for watched in self._watched if not watched.claim.right]

    def call(self, call: Call, arguments: tuple[Any, ...]) -> Any:
        """Makes the call. If it draws numbers that other copies have too, a second call shows what for."""
        if self._is_shared and self._variables_at_first is None:
            self._variables_at_first = call.digest_of_variables()
        self._rewind()
        given = repeats.Arguments(arguments, saves_objects=self._awaits_first_repeat())
        before = {watched: state_of(watched.generator) for watched in self._watched if not watched.is_noise}
        turns = self._turns.get(self._keeper.step, Counter()).copy()
        try:
            result, _ = self._seeded(call, given.first())
        finally:
            drawn = self._drawn_without_right(call, before)
        if not drawn:
            return result
        self._turns[self._keeper.step] = turns
        return self._repeat(call, given, repeats.Answer(result), drawn)

    def _repeat(
        self, call: Call, given: repeats.Arguments, first: repeats.Answer, drawn: dict[_Watched, bytes]
    ) -> Any:
        """A function that has filled a table draws nothing now. One that sets a seed ends where it did."""
        may_be_seeded, is_first = all(x.may_be_seeded for x in drawn), not any(x.has_drawn for x in drawn)
        result, noisy = self._seeded(call, given.again(), [*drawn] if may_be_seeded else [])
        if not may_be_seeded and any(state_of(x.generator) != state for x, state in drawn.items()):
            raise RuntimeError(REFUSAL)
        for watched, state in drawn.items():
            watched.has_drawn, watched.is_noise = True, watched in noisy
            set_state(watched.generator, pickle.loads(state))
        if any(watched.is_noise for watched in drawn):
            return result
        # A new copy would have drawn a further table too, but not the same refill of a store of noise.
        may_be_refill = not is_first and all(watched.claim.take() for watched in drawn)
        if may_be_refill and not first.matches(call.on_new_copy(*given.again())):
            for watched in drawn:
                watched.is_noise = True
        return result

    def _seeded(
        self, call: Callable[..., Any], arguments: tuple[Any, ...], on_trial: Sequence[_Watched] = ()
    ) -> tuple[Any, list[_Watched]]:
        """Makes the call with the noise of this step and block. Also returns which generators gave any."""
        if not (sources := [watched for watched in self._watched if watched.is_noise or watched in on_trial]):
            return call(*arguments), []
        step, block = self._keeper.step, _BLOCK.get()
        if block is None and sources[0].claim.is_spread:
            # An elementwise function's tiles come in any order, so their values name them.
            block = self._keeper.partition, repeats.digest_of_arrays(arguments)
        turns = self._turns.setdefault(step, Counter())
        for watched in sources:
            key = repr((watched.seed, int(step), block, turns[block])).encode()
            reseed(watched.generator, np.random.SeedSequence(number_for(key)))
        states = {watched: state_of(watched.generator) for watched in sources}
        result = call(*arguments)
        noisy = [watched for watched in sources if state_of(watched.generator) != states[watched]]
        turns[block] += bool(noisy)
        return result, noisy

    def _awaits_first_repeat(self) -> bool:
        lacks_own_numbers = any(not (x.claim.is_open and x.may_be_first) for x in self._watched)
        lacks_own_numbers |= self._is_shared and not self._remembers
        return lacks_own_numbers and not any(watched.is_noise for watched in self._watched)

    def _gives_up_own_numbers(self, call: Call) -> bool:
        """A shared call does, unless a second call could spoil what its function remembers."""
        if self._is_shared and self._remembers is None:
            self._remembers = call.digest_of_variables() != self._variables_at_first
        return self._is_shared and not self._remembers

    def _drawn_without_right(self, call: Call, before: dict[_Watched, bytes]) -> dict[_Watched, bytes]:
        """Those generators, with their new states. The draws of the others are noted for `_rewind`."""
        drawn = {}
        for watched, state in before.items():
            if (after := state_of(watched.generator)) == state:
                continue
            if has_right := watched.claim.take():
                self.partition = self._keeper.partition
            if has_right and watched.may_be_first and not self._gives_up_own_numbers(call):
                self._before.setdefault(self._keeper.step, {}).setdefault(watched, state)
            else:
                drawn[watched] = after
        return drawn

    def _rewind(self) -> None:
        """After a new load the open steps run again, so their draws are taken back."""
        keeper, is_new_load = self._keeper, self._load is not self._keeper.load
        self._before = {
            step: states for step, states in self._before.items() if step >= keeper.first_open_step
        }
        first = min(keeper.step, keeper.first_open_step)
        self._turns = {} if is_new_load else {step: n for step, n in self._turns.items() if step >= first}
        while self._before and is_new_load:
            for watched, state in self._before.popitem()[1].items():
                set_state(watched.generator, pickle.loads(state))
        self._load = keeper.load
