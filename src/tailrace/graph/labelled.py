"""The part of a virtual array's interface that speaks of axis names and coordinates, as xarray's does."""

from collections.abc import Mapping
from typing import TYPE_CHECKING, Any, cast

from numpy.typing import NDArray

from tailrace.executor import nested
from tailrace.graph import labelling, selecting
from tailrace.graph.labelling import Axis
from tailrace.protocol.labels import TIME_DIM, Labels
from tailrace.protocol.public_calls import public_call

if TYPE_CHECKING:
    from tailrace.graph.array import VirtualArray


class Labelled:
    axes: tuple[Axis, ...]
    """The labels of each spatial axis."""
    units: str | None
    item_labels: Mapping[str, Labels] = {}
    """Where each step is a dict or another structure: the labels of the arrays in it, by key."""

    @property
    def _array(self) -> "VirtualArray":
        return cast("VirtualArray", self)

    @property
    def dims(self) -> tuple[str | None, ...]:
        """Each axis' name, time included. An axis that has none has None."""
        return (*[TIME_DIM] * (not self._array.static), *(axis.name for axis in self.axes))

    @property
    def coords(self) -> dict[str, NDArray[Any]]:
        return {axis.name: axis.coords.copy() for axis in self.axes if axis.name and axis.coords is not None}

    @property
    def labels(self) -> Labels:
        """The labels of one step, as plain data."""
        return labelling.to_plain(self.axes, self.units)

    @public_call
    def labelled(self, labels: Labels | None, key: str | None = None) -> "VirtualArray":
        """The same values with other labels, such as `x.labels`, or none. With `key`, those of one item."""
        x = self._array
        if key is not None:
            others = {name: each for name, each in self.item_labels.items() if name != key}
            return x.altered(item_labels=others if labels is None else others | {key: labels})
        if labels is None:
            return x.altered(axes=tuple(Axis(rolled_places=a.rolled_places) for a in self.axes), units=None)
        axes = labelling.from_plain(labels, x.expression.shape)
        return x.altered(axes=labelling.distinct(axes), units=labels.units)

    def published_labels(self) -> dict[str, Labels]:
        """What `AnalysisSpec.labels` holds for this analysis."""
        labelled = self.units is not None or any(axis.name for axis in self.axes)
        return {"": self.labels} if labelled else dict(self.item_labels)

    def axis_numbers(self, axis: Any) -> Any:
        """The same axis or axes, with its number in the place of each name. Time is axis 0."""
        return nested.apply(lambda each: self._axis_number(each) if isinstance(each, str) else each, axis)

    def _axis_number(self, name: str) -> int:
        if name not in self.dims:
            raise ValueError(
                f"no axis is named {name!r}: the axes are {self.dims}. A simulation names them with "
                "Block(..., dims=), and y.labelled(x.labels) names those of what map, scan or apply returns"
            )
        return self.dims.index(name)

    @public_call
    def isel(self, indexers: Mapping[str, Any] | None = None, /, **named: Any) -> "VirtualArray":
        """Indexes by axis name. Each list chooses along its own axis, apart from any other list."""
        x = self._array
        keys = {self._axis_number(name): key for name, key in {**(indexers or {}), **named}.items()}
        for axis in sorted(keys, reverse=True):
            x = x[(*[slice(None)] * axis, keys[axis])]
        return x

    @public_call
    def sel(
        self,
        indexers: Mapping[str, Any] | None = None,
        /,
        method: str | None = None,
        tolerance: float | None = None,
        **named: Any,
    ) -> "VirtualArray":
        """Indexes by coordinate. A slice includes both of its ends."""
        keys = {}
        for name, wanted in {**(indexers or {}), **named}.items():
            spatial = self._axis_number(name) - (not self._array.static)
            if spatial < 0:
                raise ValueError(
                    "the times of future steps are not known: choose step numbers, as in "
                    "x.isel(time=slice(100, None)), or compare with x.time in np.where"
                )
            keys[name] = selecting.index_of(self.axes[spatial], wanted, method, tolerance)
        return self.isel(keys)
