"""Making a summary on a worker, with the pass that a rank would have made."""

from typing import Any

from msgspec.structs import astuple
from numpy.typing import NDArray

from tailrace.protocol.summaries import SUMMARY, BoxSummary, SummarySpec
from tailrace.simd import _native


def summarise(values: NDArray[Any], spec: SummarySpec) -> BoxSummary:
    """The values are float32 or float64, and may have any strides."""
    packed, width = memoryview(bytearray(SUMMARY.size)), values.itemsize
    _native.gather(packed, [(values, 0, 0, (width, width, *astuple(spec)))], True)
    return BoxSummary.unpack(packed, 0, values.shape)
