"""`tailrace.noise`: a random generator whose numbers depend only on its seed, the step and the block.

The executor says which step and block each task is for. A generator seeds itself from those when the task
first uses it, so nothing that it has drawn before matters. See journal/noise-from-facts.md.
"""

import secrets
from collections.abc import Callable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from contextvars import ContextVar
from dataclasses import dataclass
from functools import cached_property, wraps
from threading import RLock
from typing import Any

import numpy as np

from tailrace.protocol.scopes import setting

WITHOUT_BLOCK = (
    "tailrace.noise has numbers for each block of a step, but this function gets other parts of it: "
    "draw them in x.map_blocks(f) or x.apply(f)"
)
CALLED_ONCE = (
    "this function is called only once, so its random numbers would be the same on every step: "
    "for fresh noise draw them in x.map_blocks(f), and for fixed numbers use a generator with a "
    "seed, such as np.random.default_rng(0)"
)
WITHOUT_SEED = (
    "a tailrace.noise() that is made on a worker needs a seed, as in tailrace.noise(1), "
    "since every worker must agree on it. Or else make it outside the function"
)


@dataclass(eq=False)
class _RunningTask:
    """What is running, as far as noise is concerned."""

    step: int = 0
    block: tuple[int, ...] = ()
    refusal: str = ""
    """Why it cannot have noise, if it cannot."""

    @cached_property
    def id(self) -> int:
        """A task that runs again gets another, and so starts its numbers again."""
        return secrets.randbits(63)


_TASK = ContextVar[_RunningTask | None]("task")
_running: list[_RunningTask] = []
"""The tasks with a block. The threads that they start have no `_TASK`, and take the last of these."""
_SEEDING = RLock()


def in_step(step: int) -> AbstractContextManager[object]:
    """A context for the tasks of a step. Those that have noise enter `in_block` too."""
    return setting(_TASK, _RunningTask(int(step), refusal=WITHOUT_BLOCK))


def refusing(refusal: str) -> AbstractContextManager[object]:
    """A context in which a draw raises ValueError."""
    return setting(_TASK, _RunningTask(refusal=refusal))


def on_trial(function: Callable[..., Any], /, *arguments: Any, **keywords: Any) -> Any:
    """Makes a call whose values do not matter, so that it may draw any numbers."""
    with setting(_TASK, None):
        return function(*arguments, **keywords)


@contextmanager
def in_block(block: tuple[int, ...]) -> Iterator[None]:
    outer = _TASK.get(None)
    _running.append(task := _RunningTask(outer.step if outer else 0, block))
    try:
        with setting(_TASK, task):
            yield
    finally:
        _running.remove(task)


def _present_task() -> _RunningTask | None:
    return _TASK.get(next(reversed(_running), None))


class Noise(np.random.Generator):
    """Outside an analysis, it gives the numbers of `np.random.default_rng(seed)`.

    Saved states may name this class, so it must keep its name, its place and its parameters.
    """

    def __init__(self, seed: int | Sequence[int] | None, chosen_seed: int | None = None) -> None:
        """`chosen_seed` stands in for a missing `seed`. Each call that copies the generator chooses one."""
        super().__init__(np.random.PCG64(seed))
        self.seed, self._chosen_seed = seed, chosen_seed
        self._task_id: int | None = None
        """The id of the task that it was last seeded for."""

    def reduce_for_a_call(self) -> tuple[Any, ...]:
        return Noise, (self.seed, secrets.randbits(128) if self.seed is None else None)

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy that a task makes, as for a process of its own, goes on with the task's numbers."""
        task, arguments = _present_task(), (self.seed, self._chosen_seed)
        if not task or task.refusal or arguments == (None, None):
            return Noise, arguments
        return Noise, arguments, (self.bit_generator, task.id)

    def __setstate__(self, state: Any) -> None:
        bits, self._task_id = state
        super().__init__(bits)

    def __repr__(self) -> str:
        return f"tailrace.noise({self.seed!r})"

    __str__ = __repr__

    @property
    def bit_generator(self) -> np.random.BitGenerator:
        self._seed_for_task()
        bits: np.random.BitGenerator = _BITS.__get__(self)
        return bits

    _bit_generator = bit_generator
    """SciPy uses this name."""

    def spawn(self, n_children: int) -> list[np.random.Generator]:
        return [*map(np.random.Generator, self.bit_generator.spawn(n_children))]

    def _seed_for_task(self) -> None:
        if (task := _present_task()) is None:
            return
        if task.refusal:
            raise ValueError(task.refusal)
        if (seed := self._chosen_seed if self.seed is None else self.seed) is None:
            raise ValueError(WITHOUT_SEED)
        with _SEEDING:
            if self._task_id != task.id:
                seeds = np.random.SeedSequence(seed, spawn_key=(task.step, *task.block))
                super().__init__(np.random.PCG64(seeds))
                self._task_id = task.id


def _seeded_first(draw: Callable[..., Any]) -> Callable[..., Any]:
    @wraps(draw)
    def method(generator: Noise, *arguments: Any, **keywords: Any) -> Any:
        generator._seed_for_task()
        return draw(generator, *arguments, **keywords)

    return method


_BITS = vars(np.random.Generator)["_bit_generator"]
for _name in vars(np.random.Generator).keys() - vars(Noise).keys():
    if not _name.startswith("_"):
        setattr(Noise, _name, _seeded_first(getattr(np.random.Generator, _name)))


def noise(seed: int | Sequence[int] | None = None) -> np.random.Generator:
    """A NumPy generator for the functions of `apply` and `map_blocks`.

    Its numbers depend only on the seed, the step and the block, so no fault or move changes them.
    Two calls with one seed get the same numbers. Without a seed, each call gets numbers of its own.
    """
    if seed is None:
        return Noise(None)
    numbers = np.array(seed, object)
    if numbers.ndim > 1 or not all(isinstance(n, int | np.integer) and n >= 0 for n in numbers.flat):
        raise TypeError(f"a seed is a whole number from 0 on, or a list of those, and not {seed!r}")
    return Noise([*map(int, numbers)] if numbers.ndim else int(numbers.item()))
