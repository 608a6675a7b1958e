"""Whether an xarray array still has the values of its file. Only for those does its valid range hold."""

from collections.abc import Iterator
from contextlib import ExitStack, suppress
from typing import Any

import numpy as np
from dask.blockwise import Blockwise
from numpy.typing import NDArray


def is_as_stored(array: Any) -> bool | None:
    """None if that cannot be told. Maths drops the encoding, unless it is in place."""
    if "dtype" not in array.encoding:
        return False
    if array.chunks:
        layers = array.data.dask.layers
        steps = [name for name, layer in layers.items() if isinstance(layer, Blockwise)]
        if any(name.startswith("open_dataset") for name in steps):
            return all(name.startswith("open_dataset") for name in steps)
    elif not array.variable._in_memory:
        return True
    return _is_in_its_file(array)


def _is_in_its_file(array: Any) -> bool | None:
    """Looks for its first values. xarray names no group, only the first of several files, or none at all."""
    import xarray as xr

    slabs = (np.unique(slab[np.isfinite(slab) & (slab != 0)]) for slab in _slabs(array))
    with suppress(OSError, KeyError, TypeError, ValueError, NotImplementedError), ExitStack() as files:
        first_values, source = next(filter(len, slabs), np.empty(0)), array.encoding["source"]
        groups = [*map(files.enter_context, xr.open_groups(source, decode_times=False).values())]
        originals = [group[array.name] for group in groups if array.name in group]
        if any(_holds(original, first_values) for original in originals):
            return True
        if any(_covers(xr.decode_cf(original.coords.to_dataset()), array) for original in originals):
            return False
    return None


def _holds(original: Any, unseen: NDArray[Any]) -> bool:
    return any(not len(unseen := np.setdiff1d(unseen, slab)) for slab in _slabs(original))


def _covers(original: Any, array: Any) -> bool:
    """Whether it has every label of the array, which then cannot have come from a further file."""
    return all(index.isin(original.indexes[dim]).all() for dim, index in array.indexes.items())


def _slabs(array: Any) -> Iterator[NDArray[Any]]:
    """The values of one of xarray's arrays, for each index of its first axis."""
    return (computed(slab.data) for slab in (array.variable if array.ndim > 1 else [array.variable]))


def computed(values: Any) -> NDArray[Any]:
    """NumPy's own conversion of a Dask array would drop its mask."""
    loaded: NDArray[Any] = np.asanyarray(values.compute() if hasattr(values, "compute") else values)
    return loaded
