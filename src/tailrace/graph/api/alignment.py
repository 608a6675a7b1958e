"""Lines up the axes of a function's operands. Wherever two labelled arrays meet, they come through here.

An array whose names all occur in another is arranged by name, as in xarray. Any other axes pair by position,
as in NumPy, and are refused if their labels say that they do not belong together.
"""

from collections.abc import Hashable, Iterator, Sequence
from dataclasses import dataclass, replace
from itertools import combinations, product
from typing import Any

import numpy as np

from tailrace.executor import nested
from tailrace.graph.api.base import ArrayBase
from tailrace.graph.ir.fields import Constant
from tailrace.graph.rules import labelling, selecting
from tailrace.graph.rules.axis_arrays import AxisArray, was_handed_out
from tailrace.graph.rules.calls import constant
from tailrace.graph.rules.labelling import Axis
from tailrace.graph.rules.timeline import Timeline
from tailrace.graph.templates.regions import with_axis
from tailrace.protocol.arrays.labels import TIME_DIM

_BY_POSITION = "to pair them by position, drop the labels of one with y.labelled(None), or pass np.asarray(y)"


@dataclass(frozen=True)
class _Operand:
    """A virtual array or a NumPy array, with the labels of its spatial axes."""

    values: Any
    axes: Sequence[Axis] = ()
    """Empty for a number, and for a constant that has no labels."""
    is_constant: bool = True

    @property
    def first_axis(self) -> int:
        """The number of its first spatial axis."""
        return int(has_time(self.values))

    def length(self, n: int) -> int:
        return int(self.values.shape[self.first_axis + n])


def has_time(x: Any) -> bool:
    return isinstance(x, ArrayBase) and not x.static


def is_constant(x: ArrayBase) -> bool:
    """Whether it is made of the analyst's own numbers alone."""
    return all(isinstance(view.field, Constant) for view in x.expression.views)


def _operand(x: Any) -> _Operand:
    """The labelled constants are an `xarray.DataArray` and an `AxisArray`."""
    if isinstance(x, ArrayBase):
        return _Operand(x, x.axes, is_constant(x))
    if not (dims := getattr(x, "dims", None)):
        return _Operand(x)
    values = constant(x)
    axes: list[Axis] = []
    for name in dims:
        if name == TIME_DIM:
            if values.shape[len(axes)] > 1:
                raise ValueError(
                    "a constant is the same on every step: choose one time, as in y.isel(time=0)"
                )
            values = values.squeeze(len(axes))
        else:
            axes.append(labelling.of_constant(x, name))
    return _Operand(values, axes)


def with_labels(x: Any, other: ArrayBase) -> Any:
    """Turns a labelled constant into a static array, so that its labels follow it through any function.

    `other` is a virtual array that it meets.
    """
    if isinstance(x, ArrayBase):
        return x
    if not (own := _operand(x)).axes:
        return own.values
    return other.derive(Constant(own.values).view(), own.axes).altered(
        timeline=Timeline(other.timeline.run, None)
    )


def broadcast(given: Sequence[Any], joined: int | None = None) -> list[Any]:
    """The operands, ready for NumPy's broadcasting. They take the order of the first with the most axes.

    `joined` is an axis, counted back from the end, along which they are put end to end rather than paired.
    """
    operands = [*map(_operand, given)]
    lead = max(operands, key=lambda x: (len(x.axes), sum(a.name is not None for a in x.axes), x.first_axis))
    for x in operands:
        _require_plain_axis(x, lead)
    operands = [_by_name(x, lead.axes) for x in operands]
    terms = [[None if n == joined else n for n in range(-len(x.axes), 0)] for x in operands]
    return _paired(operands, terms)


def _require_plain_axis(x: _Operand, frame: _Operand) -> None:
    """Refuses a plain profile that NumPy would lay along the last axis, if it may be meant for another."""
    if x.axes or not isinstance(x.values, np.ndarray | list) or np.ndim(x.values) != 1 or len(x.values) < 2:
        return
    for n, axis in enumerate(frame.axes[:-1]):
        if frame.length(n) == len(x.values) and was_handed_out(axis):
            raise ValueError(
                f"a plain array of {len(x.values)} values could be meant for the last axis, or for "
                f"{axis.name!r}, whose coordinates you have used: write profile[None] for the last axis, or "
                f"0 * x.coords[{axis.name!r}] + profile for that one"
            )


def paired(given: Sequence[Any], terms: Sequence[Sequence[Hashable]]) -> list[Any]:
    """The operands of a function that says itself which axes meet: those with the same symbol, as in einsum.

    A term has a symbol for each axis, time included, or None for one that meets no other.
    """
    operands = [*map(_operand, given)]
    return _paired(operands, [t[len(t) - len(x.axes) :] for x, t in zip(operands, terms, strict=True)])


def along(x: ArrayBase, given: Any, axes: Sequence[int]) -> Any:
    """Implements `VirtualArray.aligned`."""
    shape = [x.expression.shape[n] for n in axes]
    frame = _Operand(np.broadcast_to(False, shape), [x.axes[n] for n in axes], is_constant=False)
    _require_plain_axis(_operand(given), frame)
    operands = [frame, _by_name(_operand(given), frame.axes)]
    return _paired(operands, [range(-len(operand.axes), 0) for operand in operands])[1]


def beside_picked(
    picked: Sequence[Sequence[Axis]], given: Sequence[Any]
) -> tuple[list[Any], tuple[Axis, ...]]:
    """Fits operands to picked values that have these last axes. Returns them, and the result's last axes.

    A picked value cannot be rearranged, so the axes must agree as they lie.
    """
    frames = [
        _Operand(np.broadcast_to(False, [*map(_known_length, axes)]), axes, is_constant=False)
        for axes in picked
    ]
    operands = [*frames, *map(_operand, given)]
    for meeting in _from_the_end(operands):
        if len(names := {axis.name for axis, _ in meeting if axis.name}) > 1:
            raise ValueError(
                f"the axes {sorted(names)} would be paired, since after maths with a field of a "
                "Python object, such as an alert's, they go by position: combine the labelled arrays first"
            )
    fitted = _paired(operands, [range(-len(x.axes), 0) for x in operands])[len(frames) :]
    axes = []
    for meeting in _from_the_end([*frames, *map(_operand, fitted)]):
        named = [(axis, _known_length(axis), is_constant) for axis, is_constant in meeting if axis.name]
        axes.append(labelling.of_result(named, max(n for _, n, _ in named)) if named else Axis())
    return fitted, tuple(reversed(axes))


def _known_length(axis: Axis) -> int:
    return 1 if axis.coords is None else len(axis.coords)


def _from_the_end(operands: Sequence[_Operand]) -> Iterator[list[tuple[Axis, bool]]]:
    """The axes that meet by position, each with whether it is a constant's."""
    for n in range(1, 1 + max(len(x.axes) for x in operands)):
        yield [(x.axes[-n], x.is_constant) for x in operands if len(x.axes) >= n]


def check_arguments(given: Any, broadcasts: bool = False) -> None:
    """The arguments of an analyst's own function are never rearranged, since only it knows how they meet.

    Two of one shape and with the same names could be paired by position unnoticed, so they must agree.
    So must all virtual arrays, if the caller `broadcasts` them. Whatever their shapes, no two may have an
    axis' coordinates in different orders.
    """
    operands = [_operand(x) for x in nested.split(given, object)[1] if _is_labelled_step(x)]
    # They count as virtual arrays, since a constant would be looked up.
    for a, b in combinations([replace(x, is_constant=False) for x in operands], 2):
        if _lengths(a) == _lengths(b) or (
            broadcasts and all(isinstance(x.values, ArrayBase) for x in (a, b))
        ):
            _paired([a, b], [range(-len(x.axes), 0) for x in (a, b)])
        for one, other in product(a.axes, b.axes):
            _require_one_order(one.made_from or one, other.made_from or other)


def _require_one_order(a: Axis, b: Axis) -> None:
    if a.name != b.name or a.coords is None or b.coords is None:
        return
    if labelling.same_coordinates(np.sort(a.coords), np.sort(b.coords)):
        _on_coordinates(_Operand(None, [b], is_constant=False), 0, a)


def _is_labelled_step(x: Any) -> bool:
    """A constant that has a time axis is a table for the function to look into."""
    if isinstance(x, ArrayBase):
        return any(axis.name for axis in x.axes)
    if isinstance(x, AxisArray):
        return bool(x.dims)
    return hasattr(type(x), "variable") and TIME_DIM not in x.dims and x.dtype.kind in "biufc"


def _lengths(x: _Operand) -> tuple[Any, ...]:
    """The names in no order, and the lengths in theirs."""
    return {axis.name for axis in x.axes}, [x.length(n) for n in range(len(x.axes))]


def _by_name(x: _Operand, frame: Sequence[Axis]) -> _Operand:
    """Gives it the frame's axes, with length 1 for those that it lacks, if all its names are among them."""
    own, wanted = [axis.name for axis in x.axes], [axis.name for axis in frame]
    if own == wanted or not own or None in own or not set(own) <= set(wanted):
        return x
    order = [x.first_axis + own.index(name) for name in wanted if name in own]
    key = [slice(None) if name in own else None for name in wanted]
    values = np.transpose(x.values, [*range(x.first_axis), *order])[..., *key]
    return replace(x, values=values, axes=[x.axes[own.index(n)] if n in own else Axis() for n in wanted])


def _paired(given: Sequence[_Operand], terms: Sequence[Sequence[Hashable]]) -> list[Any]:
    """Compares the axes that have the same symbol: their names, and then their coordinates."""
    operands = list(given)
    meetings: dict[Hashable, list[tuple[int, int]]] = {}
    for number, term in enumerate(terms):
        for n, symbol in enumerate(term):
            if symbol is not None and operands[number].axes[n].name is not None:
                meetings.setdefault(symbol, []).append((number, n))
    for places in meetings.values():
        names = [*dict.fromkeys(operands[i].axes[n].name for i, n in places if operands[i].length(n) > 1)]
        if len(names) > 1:
            raise ValueError(
                f"the axis {names[0]!r} would meet the axis {names[1]!r}: transpose one array, or give it "
                f"the other's axis as in y[..., None]; {_BY_POSITION}"
            )
        located = [(i, n) for i, n in places if operands[i].axes[n].coords is not None]
        located.sort(key=lambda at: (operands[at[0]].is_constant, operands[at[0]].length(at[1]) == 1))
        for i, n in located[1:]:
            operands[i] = _on_coordinates(operands[i], n, operands[located[0][0]].axes[located[0][1]])
        for i, n in places if located else ():
            if source := operands[i].axes[n].made_from:  # It must fit as the array that it came from would.
                fitted = _Operand(None, [source], is_constant=False)
                _on_coordinates(fitted, 0, operands[located[0][0]].axes[located[0][1]])
    return [x.values for x in operands]


def _on_coordinates(x: _Operand, n: int, reference: Axis) -> _Operand:
    """A constant is looked up at the reference's coordinates. Any other array must fit them as it is."""
    axis = x.axes[n]
    assert axis.coords is not None and reference.coords is not None
    if axis.name != reference.name or labelling.same_coordinates(axis.coords, reference.coords):
        return x
    if not x.is_constant:
        if len(axis.coords) != len(reference.coords) or len(axis.coords) == 1 or axis.is_shift_of(reference):
            return x
    elif reference.unrolled is None and (found := selecting.cover(axis.coords, reference.coords)) is not None:
        values = np.take(x.values, found, x.first_axis + n)
        return replace(x, values=values, axes=with_axis(x.axes, n, axis.take(found)))
    raise ValueError(
        f"the arrays have other coordinates on the axis {axis.name!r}: {_ends(reference.coords)} against "
        f"{_ends(axis.coords)}. Choose the same ones, as in y.sel({axis.name}=x.coords[{axis.name!r}]); "
        f"{_BY_POSITION}"
    )


def _ends(coords: Any) -> str:
    return np.array2string(coords, threshold=4, edgeitems=2, separator=", ")
