"""One public call, in a form that gives the same result on other blocks, and runs no analyst's code.

Tailrace's own calls are made again, so that they follow the new blocks. A `map`, a `scan` or an `apply` has
already made tasks or a copy of its function. Those are kept, and only their inputs are exchanged.
"""

import io
import pickle
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from functools import partial
from importlib import import_module
from operator import attrgetter, is_
from types import ModuleType
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from tailrace.executor import bytecode, nested
from tailrace.executor.copies.ownership import is_own
from tailrace.executor.copies.tables import Table
from tailrace.executor.copies.taking import Copy, refusing
from tailrace.graph import VirtualArray
from tailrace.graph.api.array import apply_elementwise
from tailrace.graph.dask.tracing import Traced
from tailrace.graph.ir.expressions import Elementwise, Expression, Field, Selection
from tailrace.graph.ir.fields import Drawn
from tailrace.graph.rules.freezing import reduce_unopened

WITH_FUNCTIONS = {"apply", "map", "map_blocks", "scan"}
"""The public calls that are given an analyst's function."""


class OwnCall:
    """A call of Tailrace's own, with a copy of its arguments."""

    def __init__(self, call: "partial[Any]") -> None:
        self._module, self._name = call.func.__module__, call.func.__qualname__
        with_holes = nested.split((call.args, call.keywords), VirtualArray)[0]
        self._arguments = Copy([with_holes], call.func.__name__, builds_analyses=True)

    def __call__(self, inputs: Sequence[VirtualArray]) -> Any:
        found = attrgetter(self._name)(import_module(self._module))
        function: Any = found.fget if isinstance(found, property) else found
        open_copy, packed = self._arguments.__reduce__()
        opened = open_copy(*packed)
        arguments, keywords = nested.fill(opened.value(0), *inputs)
        with opened.entered():
            return function(*arguments, **keywords)


class KeptResult:
    """What a `map`, a `scan` or an `apply` has returned. Its pickle has holes for the inputs' expressions."""

    def __init__(self, result: VirtualArray, inputs: Sequence[VirtualArray]) -> None:
        self._attributes = vars(result)  # The array itself would never be freed.
        self.arguments = _expressions_of(inputs)

    def __call__(self, inputs: Sequence[VirtualArray]) -> VirtualArray:
        result = object.__new__(VirtualArray)
        timeline = replace(self._attributes["timeline"], run=inputs[0].timeline.run)
        vars(result).update(self._attributes, timeline=timeline)
        return result


class KeptElementwise:
    """An elementwise `map`, with the copy of its function and what the trials have shown of that."""

    def __init__(self, result: VirtualArray, operands: OwnCall) -> None:
        """`operands` is the call that `with_type_of` gives."""
        self._operands, self._attributes = operands, vars(result)
        result.rewritten(self._note)

    def __getstate__(self) -> dict[str, Any]:
        """`has_given_numbers` is set only once the call has been noted."""
        return vars(self) | {"_attributes": {"has_given_numbers": self._attributes["has_given_numbers"]}}

    def _note(self, x: Expression) -> Expression:
        field = x.field if isinstance(x, Selection) else None
        call = field.arguments[0] if isinstance(field, Drawn) else x
        assert isinstance(call, Elementwise)
        self._function, self._is_drawn = call.function, call is not x
        return x

    def __call__(self, inputs: Sequence[VirtualArray]) -> VirtualArray:
        result: VirtualArray = self._operands(inputs).rewritten(self._with_function)
        return result.altered(**self._attributes)

    def _with_function(self, x: Expression) -> Expression:
        assert isinstance(x, Elementwise)
        call = Elementwise(self._function, x.operands, x.dtype, x.weak)
        return Drawn(call).view() if self._is_drawn else call


KeptCall: TypeAlias = OwnCall | KeptResult | KeptElementwise


def with_type_of(result: VirtualArray, call: "partial[Any]") -> "partial[Any]":
    """An elementwise `map` without its function: it only lines up the operands."""
    return partial(_line_up, result.dtype, call.args[0], *call.args[2:])


def _line_up(dtype: np.dtype[Any], *operands: Any) -> VirtualArray:
    return apply_elementwise(lambda *_: np.zeros((), dtype), *operands)


def is_traced_from(inputs: Sequence[VirtualArray], result: Any) -> bool:
    """Whether another call has made a `map` of just these, as `x["name"]` does for a Python object."""
    if not isinstance(result, VirtualArray) or any(x.ragged for x in (result, *inputs)):
        return False
    if not (isinstance(result.step, Selection) and isinstance(field := result.step.field, Traced)):
        return False
    given = _expressions_of(inputs)
    return result.opaque and len(given) == len(field.arguments) and all(map(is_, given, field.arguments))


def _expressions_of(arrays: Sequence[VirtualArray]) -> list[Expression]:
    return nested.split([array.step for array in arrays], Expression)[1]


class PackedCall(NamedTuple):
    pickled: bytes
    imports: list[str]
    """The modules that a worker may import for the call."""


def pack(call: KeptCall, tables: dict[int, bytes]) -> PackedCall:
    """Adds the large arrays of its copies to `tables`, by their numbers."""
    pickler = _Pickler(file := io.BytesIO(), call.arguments if isinstance(call, KeptResult) else [], tables)
    with refusing("a call", pickler):
        pickler.dump(call)
    return PackedCall(file.getvalue(), sorted(pickler.imports))


def make_again(pickled: bytes, tables: Mapping[int, Table], inputs: Sequence[VirtualArray]) -> Any:
    lookups: dict[str, Callable[[int], Any]] = {
        _argument.__name__: lambda place: _expressions_of(inputs)[place],
        _table.__name__: tables.__getitem__,
    }

    class Unpickler(pickle.Unpickler):
        def find_class(self, module: str, name: str) -> Any:
            is_lookup = module == __name__ and name in lookups
            return lookups[name] if is_lookup else super().find_class(module, name)

    return Unpickler(io.BytesIO(pickled)).load()(inputs)


class _Pickler(bytecode.Pickler):
    def __init__(self, file: io.BytesIO, arguments: Sequence[Expression], tables: dict[int, bytes]) -> None:
        super().__init__(file, 5)
        self._places, self._tables = {id(x): place for place, x in enumerate(arguments)}, tables
        self.imports: set[str] = set()

    def reducer_override(self, item: Any) -> Any:
        kind = type(item)
        if issubclass(kind, Expression | Field):
            return self._reduce_graph(item)
        if kind is Table:
            self._tables[item.number] = bytes(item.contents)
            return _table, (item.number,)
        if kind is Copy:
            self.imports.update(item.imported_modules)
        elif issubclass(kind, ModuleType) and not is_own(item):
            self.imports.add(item.__name__)
        reduced = reduce_unopened(item)
        return super().reducer_override(item) if reduced is NotImplemented else reduced

    def _reduce_graph(self, item: Expression | Field) -> Any:
        if id(item) in self._places:
            return _argument, (self._places[id(item)],)
        if isinstance(item, Selection):
            return Selection, (item.field, item.ranges, item.axes, item.lag)
        if isinstance(item, Field) and item.construction:
            return item.construction, ()
        raise TypeError("its function uses a Dask array of another call's step: pass that in as an argument")


def _argument(place: int) -> Any:
    """Stands in a call's pickle for an expression of its inputs. `make_again` puts in its own lookup."""
    raise pickle.UnpicklingError(f"the lookup of {place} is only there in `make_again`")


def _table(number: int) -> Any:
    """Stands in a call's pickle for one of the transcript's tables, as `_argument` does for an input."""
    return _argument(number)
