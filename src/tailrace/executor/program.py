"""The compiled form of an analysis: what the compiler writes and an executor loads.

Each partition's tasks are pickled apart, and so is each function or constant that they mention. An
executor therefore unpickles its own partitions' tasks and what they use, and nothing else.
"""

import io
import pickle
from collections.abc import Callable, Iterable, Iterator, Mapping
from contextlib import contextmanager
from enum import Enum
from functools import cache
from importlib.metadata import version
from typing import Any, TypeAlias

from msgspec import msgpack

from tailrace.executor import bytecode, own_modules
from tailrace.protocol.control.jobs import MAX_RESULT_BYTES, Program

CALL, ALWAYS, PIECE, TIMESTAMP, STEPS, RECALL, SAVE, PUBLISH, SHARD = range(9)
"""The kinds of task, and what their `details` hold:

CALL     (function, *constants), called with the constants and then the inputs, unless one is ABSENT
ALWAYS   the same, but called with ABSENT inputs too
PIECE    (array, dtype, box, narrowed, summary, lists, lag), as in `Read`, but with a plain tuple for a
         summary. The lag of a static array is None.
TIMESTAMP (lag,): the simulation's time at that step. ("before", lag): the latest other time before it, or NaN
STEPS    (lag,): the step's number, and those of the accepted steps before it, back to that lag at least
RECALL   (slot, formula of the initial value): one chunk of the state before the step. The inputs are those
         of the formula, and then the slot's gates.
SAVE     a (slot, positions of its gates among the inputs) for each of the first inputs: the partition's state
         after the step. A slot stays as it was if its new value or one of its gates is ABSENT.
PUBLISH  (whether the store needs the result as plain numbers, how many of the last inputs follow from every
         SHARD). The first input is the result, and the others are its gates, or follow from every SAVE.
SHARD    (dtype, boxes): the partition's shard of a capture. The inputs are the time and each box's chunk.
"""

Record: TypeAlias = tuple[int, int, tuple[Any, ...], tuple[int, ...], tuple[int, ...], int]
"""A task's number, kind, details and inputs, the other partitions that use it, and its estimated bytes."""

DASK_VERSION = version("dask")

REMARK = -1
"""In a resumed state, in the place of a slot's number: the reason that the first step's result is to have."""
PADDED_STEPS = -2
"""Likewise: for how many more steps its lags hold the zeros that Tailrace 0.6.0 has padded them with."""

LITERAL, INPUT, APPLY = range(3)
Formula: TypeAlias = tuple[Any, ...]
"""(LITERAL, value), (INPUT, position) or (APPLY, function, formulas, formulas by keyword)."""


class Absent(Enum):
    """The value of a lag or window that is still warming up, and of whatever is computed from it."""

    ABSENT = 0


ABSENT = Absent.ABSENT


def evaluate(formula: Formula, *inputs: Any) -> Any:
    if formula[0] == INPUT:
        return inputs[formula[1]]
    if formula[0] == LITERAL:
        return formula[1]
    _, function, args, keywords = formula
    values = [inputs[arg[1]] if arg[0] == INPUT else evaluate(arg, *inputs) for arg in args]
    if not keywords:
        return function(*values)
    return function(*values, **{name: evaluate(arg, *inputs) for name, arg in keywords.items()})


def too_large(nbytes: int) -> str:
    return (
        f"the result takes {nbytes / 2**20:,.1f} MiB a step, and at most {MAX_RESULT_BYTES >> 20} MiB can be "
        "published: reduce it over some axes, or thin it with a slice such as x[:, ::4, ::4]. "
        "client.peek then fetches the whole array, once. "
        "For a PCA, pass thin=N or components=False, or publish single fields such as pca['scores']. "
        'To peek at its whole modes, also pass method="full"'
    )


def dump(partitions: Mapping[int, list[Record]]) -> Program:
    shared: dict[int, tuple[int, object]] = {}
    uses: dict[int, list[int]] = {partition: [] for partition in partitions}

    class Pickler(pickle.Pickler):
        # Pickle asks this only about objects other than numbers, strings and built-in containers.
        def reducer_override(self, value: Any) -> Any:
            if value is _shared or value is slice or type(value) is slice:
                return NotImplemented
            number, _ = shared.setdefault(id(value), (len(shared), value))
            uses[partition].append(number)
            return _shared, (number,)

    pickled = {}
    for partition, records in partitions.items():
        (file := io.BytesIO()).write(f"{DASK_VERSION}\n".encode())
        # The modules come before the tasks, so that they are in place when a function is looked up in one.
        Pickler(file, pickle.HIGHEST_PROTOCOL).dump((own_modules.to_send(), records))
        pickled[partition] = file.getvalue()
    return Program(pickled, uses, {number: bytecode.dumps(value) for number, value in shared.values()})


def load(
    packed: bytes | memoryview, partitions: Iterable[int], open_shared: Callable[[bytes], Any] = pickle.loads
) -> Iterator[tuple[int, Record]]:
    """`open_shared` turns the pickle of a function or a constant into what the tasks are given."""
    program = msgpack.decode(packed, type=Program)
    fetch: Callable[[int], Any] = cache(lambda number: open_shared(program.shared[number]))

    class Unpickler(pickle.Unpickler):
        def find_class(self, module: str, name: str) -> Any:
            return fetch if name == _shared.__name__ else super().find_class(module, name)

    for partition in partitions:
        if partition in program.tasks:
            file = io.BytesIO(program.tasks[partition])
            with _naming_versions(file.readline().decode().strip()):
                _, records = Unpickler(file).load()
            for record in records:
                yield partition, record


@contextmanager
def _naming_versions(compiled_with: str) -> Iterator[None]:
    """Tasks refer to Dask's private functions, which another version may lack."""
    try:
        yield
    except (AttributeError, ImportError, TypeError) as error:
        if compiled_with == DASK_VERSION:
            raise
        raise RuntimeError(
            f"the job was compiled with Dask {compiled_with}, and does not load with this worker's Dask "
            f"{DASK_VERSION}. Install one version on both, or submit a recipe ({error})"
        ) from None


def _shared(number: int) -> Any:
    """Stands in a partition's pickle for an object that is pickled apart. `load` puts in its own lookup."""
    raise pickle.UnpicklingError(f"shared object {number} can only be read by `load`")
