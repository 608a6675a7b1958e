from typing import Any

from numpy.typing import NDArray

def chain(code: bytes, operands: tuple[Any, ...], out: NDArray[Any] | None, /) -> tuple[float, float] | None:
    """Put the result of a `chains.Chain` in `out`, or without one return its lowest and highest value.

    Operands are Python numbers and arrays. Returns None after an overflow, and unless all arrays are aligned,
    contiguous, of one shape and order, and all float32 or all float64.
    """

def survey(values: NDArray[Any], low: float, high: float, /) -> tuple[int, tuple[int, int], tuple[int, int]]:
    """Count the C-contiguous floats that are not in [low, high], and find the extremes.

    Returns the count, then for the lowest and the highest value its first flat index and whether it
    comes twice. NaN is an extreme beyond the infinity of its sign.
    """

def moments(samples: NDArray[Any], sample_axes: int, rank: int, out: NDArray[Any], /) -> bool:
    """Put the mean of float32 or float64 samples in `out[0]` and their scatter matrix in `out[1:]`.

    The first `sample_axes` axes count samples, and the others features. Any strides will do.
    Products are taken in float32 only if that resolves the first `rank` directions.
    Returns False if a sample is not finite, or lies so far from the rest that digits were lost.
    """

def project(
    arrays: tuple[NDArray[Any], ...], basis_rows: int, shares: NDArray[Any], out: NDArray[Any], /
) -> None:
    """Put in `out` the overlaps of some rows with a sample's offset from the mean, and then its own.

    `arrays` are contiguous and of one length: the sample, the float32 units, the rows of the basis (int16,
    int32 or float64), a field for each of the float64 `shares`, and optionally float64 weights. The mean is
    the sum of the fields by their shares. A basis row counts times the units, and a field less the sample.
    """

def limit_lanes(lanes: int, /) -> None:
    """Use the loops of a processor whose registers hold `lanes` floats at most, to test or time them."""
