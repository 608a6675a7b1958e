"""Blocks that lie on a GPU or another device. They are cut there, so only the contract reaches the host.

It uses nothing but DLPack and the array API, so it needs no vendor's library.
"""

from collections import defaultdict
from collections.abc import Iterable
from functools import cache
from math import isfinite, prod
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.bridge.arrays.blocks import BlockKey
from tailrace.protocol.arrays import dlpack
from tailrace.protocol.arrays.summaries import LEVELS, SUMMARY, SummarySpec


class DeviceBlock:
    """A caller's array on a device, with the `shape` and `dtype` that NumPy would give it."""

    def __init__(self, array: Any) -> None:
        from array_api_compat import array_namespace

        self.array, self.xp = array, array_namespace(array)
        self.shape, self.dtype = tuple(array.shape), _numpy_dtype(self.xp, array.dtype)

    def __getitem__(self, slices: tuple[slice, ...]) -> "DeviceBlock":
        return DeviceBlock(self.array[slices])

    def select(self, selection: Any) -> Any:
        """Takes a NumPy index whose lists each act on their own axis, or None for the whole block."""
        items = selection[:-1] if selection else ()
        slices = tuple(item if isinstance(item, slice) else slice(None) for item in items)
        selected = self.array[slices] if slices else self.array
        for axis, item in enumerate(items):
            if not isinstance(item, slice):
                indices = self.xp.asarray(item.ravel(), device=self.array.device)
                selected = self.xp.take(selected, indices, axis=axis)
        return selected


class Wanted(NamedTuple):
    """A box of a block, and the summary that would do in place of its elements."""

    block: BlockKey
    selection: Any
    summary: SummarySpec | None


class WithDevices(dict[BlockKey, Any]):
    """A step's arrays, if any of them is a `DeviceBlock`."""

    def fetch(self, wanted: Iterable[Wanted]) -> list[NDArray[Any] | bytes | None]:
        """For each box: its elements on the host, or its summary, or None if its block is on the host.

        A block moves to the host whole if its boxes add up to no less than itself.
        """
        fetched: list[NDArray[Any] | bytes | None] = []
        boxes: dict[BlockKey, dict[int, Any]] = defaultdict(dict)
        for key, selection, spec in wanted:
            summary = None
            if type(block := self.get(key)) is DeviceBlock:
                box = block.select(selection)
                summary = _quiet_summary(block, box, spec) if spec else None
                if summary is None:
                    boxes[key][len(fetched)] = box
            fetched.append(summary)
        for key, own in boxes.items():
            xp, sizes = self[key].xp, [prod(box.shape) for box in own.values()]
            if sum(sizes) >= prod(self[key].shape):
                self._move(key)
                continue
            # Each transfer waits for the device, so a block's boxes travel together.
            joined = dlpack.readable(xp.concat([xp.reshape(box, (-1,)) for box in own.values()]))
            for (number, box), values in zip(own.items(), np.split(joined, np.cumsum(sizes)), strict=False):
                fetched[number] = values.reshape(tuple(box.shape))
        return fetched

    def _move(self, key: BlockKey) -> None:
        if type(block := self.get(key)) is DeviceBlock:
            self[key] = dlpack.readable(block.array)


@cache
def _numpy_dtype(xp: Any, dtype: Any) -> Any:
    """A type that NumPy lacks stays as it is, and so equals no declared one."""
    names = (np.dtype(code).name for code in "?bhiqBHIQefdFD")
    return next((np.dtype(name) for name in names if hasattr(xp, name) and dtype == getattr(xp, name)), dtype)


def _quiet_summary(block: DeviceBlock, box: Any, spec: SummarySpec) -> bytes | None:
    """Returns None unless the device is sure to agree with the host's survey to the bit.

    It is not if an alert fires, or a value is not finite, or an extreme that counts is zero or subnormal,
    since a device may take all of those for one number.
    """
    xp, (low, high), size = block.xp, LEVELS.unpack(spec.levels), prod(box.shape)
    values = xp.abs(box) if spec.of_magnitudes else box
    lowest, highest = float(xp.min(values)), float(xp.max(values))
    if not (isfinite(lowest) and isfinite(highest) and low <= lowest and highest <= high):
        return None
    sought = [end for end, seeks in [(lowest, spec.seeks_lowest), (highest, spec.seeks_highest)] if seeks]
    if min(map(abs, sought or (lowest, highest))) < float(np.finfo(block.dtype).tiny):
        return None
    lowest_at = int(xp.argmin(values)) if spec.seeks_lowest else size
    highest_at = int(xp.argmax(values)) if spec.seeks_highest else size
    return SUMMARY.pack(0, lowest_at, highest_at, lowest, highest)
