"""The compiled form of an analysis: what the compiler writes and an executor loads.

A program is a few pages, each for a run of neighbouring partitions. A page has the templates of their tasks,
and a compressed table of those tasks' numbers and inputs. An executor opens only the pages of its own
partitions, and makes records only of those partitions' tasks.

Each function or constant that a template mentions is pickled apart, once for all pages. Those may in turn
refer to a call's copy of the analyst's code, and that to its tables, which are all kept apart too.
"""

import io
import pickle
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from enum import Enum
from functools import partial
from importlib.metadata import version
from itertools import groupby, islice
from operator import itemgetter
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple, TypeAlias, TypeVar

import numpy as np
from msgspec import msgpack
from zstandard import ZstdCompressor, decompress

from tailrace.executor import bytecode, own_modules, templates
from tailrace.executor.copies.opened import Opened
from tailrace.executor.copies.tables import Table, number_for
from tailrace.executor.copies.taking import Copy, refusing
from tailrace.executor.kernels import elementwise
from tailrace.executor.own_code import noise
from tailrace.executor.templates import IntegerTuples, Several, Slices, Varying, unpack_tuples, unpack_varying
from tailrace.protocol.arrays.integers import Integers, pack_columns, unpack_columns
from tailrace.protocol.control.jobs import MAX_RESULT_BYTES, Program
from tailrace.protocol.state_machine import Payload

CALL, ALWAYS, PIECE, TIMESTAMP, STEPS, RECALL, SAVE, PUBLISH, SHARD = range(9)
"""The kinds of task, and what their `details` hold:

CALL     (function, *constants), called with the constants and then the inputs, unless one is ABSENT
ALWAYS   the same, but called with ABSENT inputs too
PIECE    (array, dtype, box, narrowed, summary, lists, column, lag), as in `Read`, but with a plain tuple
         for a `SummarySpec`. The lag of a static array is None.
TIMESTAMP (lag,): the simulation's time at that step. ("rise", lag): that step's `Rise`, or None
         ("before", lag): `intervals.doubtful_time` for the interval that ends at that step
         ("shift", lag): how far the simulation's window has moved at that step
STEPS    (lag,): the step's number, and those of the accepted steps before it, back to that lag at least
RECALL   (slot, formula of the initial value): one chunk of the state before the step. The inputs are those
         of the formula, and then the slot's gates.
SAVE     a (slot, positions of its gates among the inputs) for each of the first inputs: the partition's state
         after the step. A slot stays as it was if its new value or one of its gates is ABSENT.
PUBLISH  (whether the store needs the result as plain numbers, how many of the last inputs follow from every
         SHARD). The first input is the result, and the others are its gates, or follow from every SAVE.
SHARD    (name, dtype, boxes) for each array: the partition's shard of a capture or a stream. The inputs are
         the time, the shift and each box's chunk.
"""

Record: TypeAlias = tuple[int, int, tuple[Any, ...], tuple[int, ...], tuple[int, ...], int]
"""A task's number, kind, details and inputs, the other partitions that use it, and its estimated bytes."""

DASK_VERSION = version("dask")
_APART = Copy, Opened, Table
_BUILT_IN = frozenset(["tailrace", "numpy", "builtins", "cloudpickle", "functools", "operator", "_operator"])
"""The packages whose code may run in an engine."""
_IN_PAGE = slice, range, Varying, Several, IntegerTuples, Slices
"""Objects of these classes are part of a page's pickle, as numbers, strings and built-in containers are."""

REMARK = -1
"""In a resumed state, in the place of a slot's number: the reason that the first step's result is to have."""
PADDED_STEPS = -2
"""Likewise: for how many more steps its lags hold the zeros that Tailrace 0.6.0 has padded them with."""

LITERAL, INPUT, APPLY, IN_BLOCK = range(4)
Formula: TypeAlias = tuple[Any, ...]
"""(LITERAL, value), (INPUT, position) or (APPLY, function, formulas, formulas by keyword).

(IN_BLOCK, block, formula) gives a formula the noise of that block.
"""


class Absent(Enum):
    """The value of a lag or window that is still warming up, and of whatever is computed from it."""

    ABSENT = 0


class Page(NamedTuple):
    """The tasks of some partitions, in the order of their numbers. The arrays are as in `Record`."""

    templates: list[tuple[int, Any, int]]
    """For each run of tasks: their kind, their details as in `executor.templates`, and how many they are."""
    numbers: Integers
    partitions: Integers
    nbytes: Integers
    input_counts: Integers
    inputs: Integers
    """Those of the first task, then those of the second, and so on."""
    target_counts: Integers
    targets: Integers

    def records(self, partitions: Sequence[int]) -> list[tuple[int, Record]]:
        """Instantiates the templates for these partitions. Each record comes with its partition."""
        is_own, kinds, details, first = np.isin(self.partitions, partitions), list[int](), list[Any](), 0
        for kind, template, count in self.templates:
            if len(rows := is_own[first : first + count].nonzero()[0]):
                kinds += [kind] * len(rows)
                details += templates.instances(templates.take(template, rows), len(rows))
            first += count

        def tuples(items: Integers, counts: Integers) -> Iterator[tuple[int, ...]]:
            own = iter(items[is_own.repeat(counts)].tolist())
            return (tuple(islice(own, count)) for count in counts[is_own].tolist())

        inputs, targets = tuples(self.inputs, self.input_counts), tuples(self.targets, self.target_counts)
        numbers, nbytes = self.numbers[is_own].tolist(), self.nbytes[is_own].tolist()
        records = zip(numbers, kinds, details, inputs, targets, nbytes, strict=True)
        return sorted(zip(self.partitions[is_own].tolist(), records, strict=True), key=itemgetter(0))


ABSENT = Absent.ABSENT


def evaluate(formula: Formula, *inputs: Any) -> Any:
    if formula[0] == INPUT:
        return inputs[formula[1]]
    if formula[0] == LITERAL:
        return formula[1]
    if formula[0] == IN_BLOCK:
        with noise.in_block(formula[1]):
            return evaluate(formula[2], *inputs)
    _, function, args, keywords = formula
    values = [inputs[arg[1]] if arg[0] == INPUT else evaluate(arg, *inputs) for arg in args]
    if not keywords:
        return function(*values)
    return function(*values, **{name: evaluate(arg, *inputs) for name, arg in keywords.items()})


def as_bits(mask: Integers) -> bytes:
    """A set of tasks, for `has_bit`."""
    return np.packbits(mask, bitorder="little").tobytes()


def has_bit(bits: bytes, number: int) -> bool:
    return number // 8 < len(bits) and bool(bits[number // 8] >> number % 8 & 1)


def too_large(nbytes: int) -> str:
    return (
        f"the result takes {nbytes / 2**20:,.1f} MiB a step, and at most {MAX_RESULT_BYTES >> 20} MiB can be "
        "published: reduce it over some axes, or thin it with a slice such as x[:, ::4, ::4]. "
        "client.peek then fetches the whole array, once. client.stream gives every step of it. "
        "For a PCA, pass thin=N or components=False, or publish single fields such as pca['scores']. "
        'To peek at its whole modes, also pass method="full"'
    )


class _SharedObjects:
    """The pickles of what tasks mention, by number."""

    def __init__(self, what: str) -> None:
        self._what = what
        self.pickles: dict[int, bytes] = {}
        self.tables: dict[int, bytes] = {}
        self.is_built_in = True
        self._known: dict[int, tuple[object, list[int]]] = {}

    def add(self, value: object) -> list[int]:
        """Returns the value's number, and then those of all that its pickle refers to."""
        if isinstance(value, Table):
            self.is_built_in = False
            self.tables[value.number] = bytes(value.contents)
            return [value.number]
        if id(value) not in self._known:
            pickled, needs = self._pickle(value)
            # A copy is numbered by its contents, so that equal pickles still mean equal values.
            number = number_for(pickled) if isinstance(value, _APART) else len(self.pickles)
            while number in self.pickles:  # Two calls have a copy each, however alike those are.
                number += 1
            self.pickles[number] = pickled
            self._known[id(value)] = value, [number, *needs]
        return self._known[id(value)][1]

    def _pickle(self, value: object) -> tuple[bytes, list[int]]:
        pickler = _SharedPickler(file := io.BytesIO(), value, self)
        with refusing(self._what, pickler):
            pickler.dump(value)
        return file.getvalue(), pickler.needs


class _SharedPickler(bytecode.Pickler):
    def __init__(self, file: io.BytesIO, value: object, shared: _SharedObjects) -> None:
        super().__init__(file, 5)
        self._value, self._shared = value, shared
        self.needs: list[int] = []

    def reducer_override(self, item: Any) -> Any:
        self._shared.is_built_in &= _is_built_in(item)
        if item is self._value or type(item) not in _APART:
            return super().reducer_override(item)
        self.needs += (numbers := self._shared.add(item))
        return _table if type(item) is Table else _shared, (numbers[0],)


def _is_built_in(item: Any) -> bool:
    """For one of the objects that a pickle is made of. It is asked about each one's class or function too."""
    if isinstance(item, np.ufunc):
        return getattr(np, item.__name__, None) is item or item is getattr(
            np._core.umath, item.__name__, None
        )
    if isinstance(item, type | FunctionType | BuiltinFunctionType):
        module = item.__module__ or ("" if isinstance(item, FunctionType) else "builtins")
        return module.partition(".")[0] in _BUILT_IN and not module.startswith("numpy.random")
    return type(item) not in _APART and not isinstance(item, ModuleType)


def dump(pages: Mapping[int, Page], width: int, what: str = "the analysis") -> Program:
    """`width` is as in `Program`, and `what` names the analysis in an error."""
    shared, modules = _SharedObjects(what), own_modules.to_send()
    uses: dict[int, list[int]] = {number: [] for number in pages}
    by_name = {*map(id, (_shared, unpack_varying, unpack_tuples, *_IN_PAGE))}

    class Pickler(pickle.Pickler):
        # Pickle asks this only about objects other than numbers, strings and built-in containers.
        def reducer_override(self, value: Any) -> Any:
            if type(value) in _IN_PAGE or id(value) in by_name:
                return NotImplemented
            was_built_in = shared.is_built_in
            uses[number] += (numbers := shared.add(value))
            if value is modules:  # Every program of a recipe has them, whether or not it calls them.
                shared.is_built_in = was_built_in
            return _shared, (numbers[0],)

    packed, compress = {}, ZstdCompressor(level=1).compress
    for number, page in pages.items():
        (file := io.BytesIO()).write(f"{DASK_VERSION}\n".encode())
        # The modules come before the tasks, so that they are in place when a function is looked up in one.
        contents = modules, page.templates, pack_columns(page[1:], compress)
        Pickler(file, pickle.HIGHEST_PROTOCOL).dump(contents)
        packed[number], uses[number] = compress(file.getvalue()), list(dict.fromkeys(uses[number]))
    if shared.is_built_in and modules:  # An engine must not import from them.
        shared.pickles[shared.add(modules)[0]] = pickle.dumps(None)
    return Program(packed, uses, shared.pickles, shared.tables, width, is_built_in=shared.is_built_in)


Function = TypeVar("Function", bound=Callable[..., Any])


def light(function: Function) -> Function:
    """Marks a task's function as one that touches no elements, so that it takes no time however many."""
    function.is_light = True  # type: ignore[attr-defined]
    return function


def is_light(function: Any) -> bool:
    function = function.func if type(function) is partial else function
    return type(function) is FunctionType and vars(function).get("is_light") is True


def load(
    packed: bytes | memoryview,
    partitions: Iterable[int],
    open_shared: Callable[[bytes], Any] | None = None,
    tables: Mapping[int, Payload] = {},
    copies: list[Opened] | None = None,
) -> Iterator[tuple[int, Record]]:
    """With `open_shared`, tasks get what it makes of the pickle of a function or a constant.

    `tables` has the contents of those tables that came apart from the program.
    The copies of the analyst's code that it opens are added to `copies`.
    """
    program = msgpack.decode(packed, type=Program)
    open_page = PageOpener(program, open_shared, tables, copies)
    for number, own in groupby(partitions, lambda partition: partition // program.width):
        if number in program.pages:
            for partition, record in open_page(number).records(list(own)):
                yield partition, _on_loan(record, program.borrowed) if program.borrowed else record


class Reloader:
    """Loads one pipeline's share of its program in each epoch.

    A built-in program has no variables that a new load would reset. So only its new partitions are opened.
    """

    def __init__(self) -> None:
        self._program = Program({}, {}, {})
        self._records: dict[int, list[Record]] = {}
        self._partitions: Sequence[int] = ()

    @property
    def keeps_program(self) -> bool:
        return self._program.is_built_in

    def has(self, packed: Payload, partitions: Sequence[int]) -> bool:
        """Whether it has last loaded just these partitions of this built-in program."""
        is_same_share = self.keeps_program and partitions == self._partitions
        return is_same_share and msgpack.decode(packed, type=Program) == self._program

    def load(
        self, packed: Payload, partitions: Sequence[int], tables: Mapping[int, Payload], copies: list[Opened]
    ) -> list[tuple[int, Record]]:
        old, new = self._program, msgpack.decode(packed, type=Program)
        pairs = (old.pages, new.pages), (old.shared, new.shared), (old.borrowed, new.borrowed)
        is_same = all(before.get(key, part) == part for before, now in pairs for key, part in now.items())
        records = {n: self._records[n] for n in partitions if is_same and n in self._records}
        for partition, record in load(
            packed, [n for n in partitions if n not in records], None, tables, copies
        ):
            records.setdefault(partition, []).append(record)
        if new.is_built_in:
            self._program, self._records, self._partitions = new, records, partitions
        return [(partition, record) for partition in partitions for record in records.get(partition, ())]


class PageOpener:
    """Opens a page by its number. What several pages share is opened once, and goes with this object."""

    def __init__(
        self,
        program: Program,
        open_shared: Callable[[bytes], Any] | None = None,
        tables: Mapping[int, Payload] = {},
        copies: list[Opened] | None = None,
    ) -> None:
        self._program, self._open_shared, self._copies = program, open_shared, copies
        self.tables = {n: Table(n, contents) for n, contents in {**program.tables, **tables}.items()}
        self._shared: dict[int, Any] = {}

    def __call__(self, number: int) -> Page:
        file = io.BytesIO(decompress(self._program.pages[number]))
        with _naming_versions(file.readline().decode().strip()):
            _, listed, table = _PageUnpickler(file, self).load()
        return Page(listed, *unpack_columns(table, decompress))

    def shared(self, number: int) -> Any:
        if number not in self._shared:
            pickled, opener = self._program.shared[number], self._open_shared
            value = opener(pickled) if opener else _PageUnpickler(io.BytesIO(pickled), self).load()
            if self._copies is not None and type(value) is Opened:
                self._copies.append(value)
            self._shared[number] = value
        return self._shared[number]


class _PageUnpickler(pickle.Unpickler):
    def __init__(self, file: io.BytesIO, opener: PageOpener) -> None:
        super().__init__(file)
        self._lookups = {_shared.__name__: opener.shared, _table.__name__: opener.tables.__getitem__}

    def find_class(self, module: str, name: str) -> Any:
        is_lookup = module == __name__ and name in self._lookups
        return self._lookups[name] if is_lookup else super().find_class(module, name)


def _on_loan(record: Record, slots: Mapping[int, int]) -> Record:
    """The task as it is in a program that recalls another's slots, and saves nothing."""
    number, kind, details = record[:3]
    if kind == RECALL:
        details = (slots[number], *details[1:])
    elif kind == SAVE:
        kind, details = ALWAYS, (elementwise.nothing,)
    return number, kind, details, *record[3:]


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
    """Stands in a page's pickle for an object that is pickled apart. `load` puts in its own lookup."""
    raise pickle.UnpicklingError(f"shared object {number} can only be read by `load`")


def _table(number: int) -> Any:
    """Likewise for the contents of a table."""
    return _shared(number)
