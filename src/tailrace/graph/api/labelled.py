"""The part of a virtual array's interface that speaks of axis names and coordinates, as xarray's does."""

from collections.abc import Iterator, Mapping, MutableMapping
from dataclasses import replace
from typing import Any, NoReturn, Self, cast

import numpy as np
from numpy.typing import NDArray

from tailrace.graph.api.base import ArrayBase
from tailrace.graph.ir.expressions import Elementwise
from tailrace.graph.ir.fields import Constant
from tailrace.graph.ir.moving_windows import Distance, sources_behind
from tailrace.graph.ir.subexpressions import fields_behind
from tailrace.graph.rules import labelling, selecting
from tailrace.graph.rules.axis_arrays import AxisArray, note_handed_out
from tailrace.graph.rules.calls import PUT_IT_FIRST, constant
from tailrace.graph.rules.labelling import Axis
from tailrace.graph.templates.regions import with_axis
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.state.public_calls import public_call

WINDOW_DIM = "window"


class _Coordinates(dict[str, Any]):
    """It holds the declared coordinates, and hands out those of a moving axis as a virtual array."""

    array: "Labelled"

    def __getitem__(self, name: str) -> Any:
        if (coords := self._as_numbers(name)) is None:
            return self.array.moving_coords(name)
        note_handed_out(coords.made_from)
        return coords

    def _as_numbers(self, name: str) -> Any:
        """None for a moving axis. Of any other that could be shifted, it notes that they have been taken."""
        coords, sources = super().__getitem__(name), sources_behind([self.array.expression])
        if not coords.made_from.is_fixed:
            distances = (
                field for field in fields_behind([self.array.expression]) if isinstance(field, Distance)
            )
            moving = {distance.axis for distance in distances}.union(
                *(read.layout.moving for read in sources)
            )
            if name in moving:
                return None
            for source in sources:
                source.fixed_axes.add(name)
        return coords

    def __iter__(self) -> Iterator[str]:
        """Python copies and unpacks a dict through `__getitem__` only if its class overrides this."""
        return super().__iter__()

    # Unlike those of a dict, these methods go through `__getitem__`.
    get, items, values = Mapping.get, Mapping.items, Mapping.values  # type: ignore[assignment]
    popitem = MutableMapping.popitem
    setdefault = MutableMapping.setdefault

    def pop(self, name: str, *default: Any) -> Any:
        coords = self.get(name, *default)
        super().pop(name, *default)
        return coords

    @property
    def variables(self) -> NoReturn:
        """A ufunc whose first operand is a DataArray asks the others' coordinates for this."""
        raise TypeError(PUT_IT_FIRST)

    def __reduce__(self) -> Any:
        """Workers, and the identity of a state, see a plain dict."""
        plain = {name: self._as_numbers(name) for name in self}
        for name, coords in plain.items():
            if coords is None:
                raise TypeError(
                    f"the coordinates of {name!r} change with each step, so x.coords cannot be copied: pass "
                    f"them in, as in x.apply(f, x.coords[{name!r}], ...), and take any others outside of f"
                )
        return dict, (plain,)


class Labelled(ArrayBase):
    item_labels: Mapping[str, Labels] = {}
    """Where each step is a dict or another structure: the labels of the arrays in it, by key."""

    @property
    def coords(self) -> dict[str, NDArray[Any]]:
        """A NumPy array for each axis that has coordinates. In maths with `x` it meets that axis.

        Along an axis that is declared as moving it is a virtual array, with each step's own coordinates.
        """
        found = _Coordinates(
            {
                axis.name: AxisArray.along((axis.name,), axis.coords.copy(), axis)
                for axis in self.axes
                if axis.name and axis.coords is not None
            }
        )
        found.array = self
        return found

    @public_call
    def moving_coords(self, name: str) -> Self:
        axis = self.axes[self._spatial_number(name)]
        timeline = replace(self.timeline, window=range(FOREVER)) if self.static else self.timeline
        operands = [Constant(np.asarray(axis.coords)).view(), Distance(name).view().arrange([None])]
        return type(self)(Elementwise(np.add, operands, Distance.dtype), timeline, [axis], axis.units)

    @property
    def labels(self) -> Labels:
        """The labels of one step, as plain data."""
        return labelling.to_plain(self.axes, self.units)

    @public_call
    def labelled(self, labels: Labels | None, key: str | None = None) -> Self:
        """The same values with other labels, such as `x.labels`, or none. With `key`, those of one item."""
        if key is not None:
            others = {name: labels for name, labels in self.item_labels.items() if name != key}
            return self.altered(item_labels=others if labels is None else others | {key: labels})
        if labels is None:
            return self.altered(
                axes=tuple(Axis(rolled_places=a.rolled_places) for a in self.axes), units=None
            )
        axes = labelling.from_plain(labels, self.expression.shape)
        return self.altered(axes=labelling.distinct(axes), units=labels.units)

    def published_labels(self) -> dict[str, Labels]:
        """What `AnalysisSpec.labels` holds for this analysis."""
        labelled = self.units is not None or any(axis.name not in (None, WINDOW_DIM) for axis in self.axes)
        return {"": self.labels} if labelled else dict(self.item_labels)

    @public_call
    def isel(self, indexers: Mapping[str, Any] | None = None, /, drop: bool = False, **named: Any) -> Self:
        """Indexes by axis name. Each list chooses along its own axis, apart from any other list.

        As in xarray, DataArrays that share a dimension choose points, and the result has that dimension.
        `drop` changes nothing, since an axis that is indexed away leaves no coordinate behind.
        """
        given = {**(indexers or {}), **named}
        return self._chosen(given, given)

    @public_call
    def sel(
        self,
        indexers: Mapping[str, Any] | None = None,
        /,
        method: str | None = None,
        tolerance: float | None = None,
        drop: bool = False,
        **named: Any,
    ) -> Self:
        """Indexes by coordinate. A slice includes both of its ends."""
        given = {**(indexers or {}), **named}
        keys = {}
        for name, wanted in given.items():
            if (spatial := self._spatial_number(name)) < 0:
                raise ValueError(
                    "the times of future steps are not known: choose step numbers, as in "
                    "tailrace.time_average(x.isel(time=slice(100, None))) for the mean from step 100 on, "
                    "or give that call a flag such as where=x.time > 300"
                )
            keys[name] = selecting.index_of(self.axes[spatial], wanted, method, tolerance)
        x = self._chosen(keys, given)
        # Two lists of coordinates are no stencil, so they must agree where they meet.
        listed = [name for name, key in keys.items() if isinstance(key, np.ndarray)]
        return x.altered(axes=tuple(replace(a, taken_from=None) if a.name in listed else a for a in x.axes))

    def _spatial_number(self, name: str) -> int:
        return self._axis_number(name) - (not self.static)

    def _chosen(self, keys: Mapping[str, Any], given: Mapping[str, Any]) -> Self:
        """`keys` are the indices, and `given` is what the analyst wrote for each, maybe a DataArray."""
        x: Any = self
        by_dim: dict[str, dict[str, Any]] = {}
        for name in sorted(keys, key=self._axis_number):
            dim, key = name, keys[name]
            if _is_data_array(given[name]):
                if given[name].ndim > 1:
                    raise IndexError(
                        "a DataArray of indices has one dimension at most: flatten it with stack"
                    )
                if given[name].dtype == bool:
                    key = x.aligned(given[name], [self._spatial_number(name)])
                else:
                    dim, key = str((*given[name].dims, name)[0]), constant(key)
            elif isinstance(mask := given[name], AxisArray) and mask.dtype == bool and mask.dims == (name,):
                key = x.aligned(mask, [self._spatial_number(name)])
            by_dim.setdefault(dim, {})[name] = key
        for dim, chosen in by_dim.items():
            first, *others = chosen
            if dim != first and dim in x.dims and dim not in chosen:
                raise IndexError(
                    f"the indices for {first!r} lie along {dim!r}, which is another axis: rename it"
                )
            if others and isinstance(key := chosen.get(dim), slice):
                chosen[dim] = np.arange(x.shape[x._axis_number(dim)])[key]
            axis, labels = x._axis_number(first), _of_points(x, dim, chosen, given)
            if others:
                x = x.transpose(*range(axis + 1), *others, ...)
            x = x[(*[slice(None)] * axis, *chosen.values())]
            if others or dim != first:
                x = x.altered(axes=with_axis(x.axes, axis - (not x.static), labels))
        return cast(Self, x)


def _of_points(x: Labelled, dim: str, keys: Mapping[str, Any], given: Mapping[str, Any]) -> Axis:
    """The labels of the dimension along which these indices lie. One of `x` keeps its own coordinates."""
    if list(keys) == [dim]:
        return Axis(dim)
    first, *others = (labelling.of_constant(given[name], dim) for name in keys if _is_data_array(given[name]))
    located = [axis for axis in (first, *others) if axis.coords is not None]
    if not all(labelling.same_coordinates(axis.coords, located[0].coords) for axis in located):
        raise IndexError(
            f"the indices for {list(keys)} have different coordinates along {dim!r}, so their points do not "
            "pair up: align them first, as with xarray.align"
        )
    own = x.axes[x._spatial_number(dim)].take(keys[dim]) if dim in keys else Axis()
    return own if own.coords is not None and own.coords.size > 1 else [*located, first][0]


def _is_data_array(value: Any) -> bool:
    return hasattr(type(value), "variable")
