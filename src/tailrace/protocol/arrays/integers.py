"""Grouping and numbering with NumPy, for tables that have a row for each rank or task."""

import zlib
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import accumulate, pairwise
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import NDArray

Integers: TypeAlias = NDArray[Any]


def starts_of(counts: Integers) -> Integers:
    """Where each of some runs starts, if they have these lengths and lie end to end."""
    starts = counts.cumsum()
    starts -= counts
    return starts


def in_runs(starts: Integers | int, counts: Integers) -> Integers:
    """The numbers from each start on, as many as its count, end to end."""
    numbers: Integers = (starts - starts_of(counts)).repeat(counts)
    numbers += np.arange(len(numbers))
    return numbers


def in_parts(numbers: Integers, counts: Integers) -> Iterator[Integers]:
    """Cuts an array into views of these lengths."""
    return (numbers[start:stop] for start, stop in pairwise(accumulate(counts.tolist(), initial=0)))


def distinct(numbers: Integers) -> tuple[Integers, Integers]:
    """The different numbers in ascending order, and each number's position among them. None is negative."""
    if len(numbers) < 2:
        return numbers, np.zeros(len(numbers), int)
    if (bound := int(numbers.max()) + 1) <= 4 * len(numbers) + 1024:  # Marking is then quicker than sorting.
        is_used, positions = np.zeros(bound, bool), np.empty(bound, int)
        is_used[numbers] = True
        used = is_used.nonzero()[0]
        positions[used] = np.arange(len(used))
        return used, positions[numbers]
    if bound << (row_bits := len(numbers).bit_length()) >= 1 << 63:
        return np.unique(numbers, return_inverse=True)
    # Sorting numbers with their rows in the low bits is several times as quick as `argsort`.
    tagged = np.sort(np.left_shift(numbers, row_bits, dtype=int) | np.arange(len(numbers)))
    ascending, positions = tagged >> row_bits, np.empty(len(numbers), int)
    firsts, positions[tagged & (1 << row_bits) - 1] = _number_runs(ascending)
    return ascending[firsts], positions


def _number_runs(numbers: Integers) -> tuple[Integers, Integers]:
    """Where each run of equal numbers starts, and which run each number lies in."""
    firsts = (is_first := np.append(True, numbers[1:] != numbers[:-1])).nonzero()[0]
    return firsts, firsts.copy() if len(firsts) == len(numbers) else is_first.cumsum() - 1


def number_rows(columns: Iterable[Integers], count: int) -> tuple[Integers, Integers]:
    """Numbers the different rows of a table in the order in which they first appear.

    Returns the first row that has each number, and each row's number. No entry may be negative.
    """
    if count < 2:
        return np.arange(count), np.arange(count)
    keys, bound = np.zeros(count, int), 1
    for column in columns:
        if (width := int(column.max()) + 1) == column.min() + 1:
            continue
        if bound * width >= 1 << 62:
            keys, column, bound, width = distinct(keys)[1], distinct(column)[1], count, count
        keys *= width
        keys += column
        bound *= width
    if (keys[1:] >= keys[:-1]).all():  # Tables are often in order already.
        return _number_runs(keys)
    used, codes = distinct(keys)
    firsts = np.full(len(used), count)
    np.minimum.at(firsts, codes, np.arange(count))
    firsts, numbers = distinct(firsts)
    return firsts, numbers[codes]


def hash_rows(columns: Iterable[Integers], count: int) -> Integers:
    """A 64-bit hash of each row of a table."""
    hashes, high_bits = np.ones((2, count), np.uint64)
    for column in columns:
        hashes += column.view(np.uint64)
        hashes *= 0x9E3779B97F4A7C15
        hashes ^= np.right_shift(hashes, 29, out=high_bits)
    return hashes


def rows_by_number(numbers: Integers) -> Iterator[tuple[int, Integers]]:
    """Each of the different numbers in ascending order, with the positions that have it."""
    order = numbers.argsort(kind="stable")
    for number, rows in runs_of(numbers[order]):
        yield number, order[rows]


def runs_of(numbers: Integers) -> Iterator[tuple[int, slice]]:
    """Each run of equal numbers: that number, and where the run lies."""
    starts = [0, *((numbers[1:] != numbers[:-1]).nonzero()[0] + 1).tolist()][: len(numbers)]
    return zip(numbers[starts].tolist(), map(slice, starts, [*starts[1:], len(numbers)]), strict=True)


_deflate = partial(zlib.compress, level=1)


def pack_columns(columns: Sequence[Integers], compress: Callable[[bytes], bytes] = _deflate) -> bytes:
    """Compresses some arrays of integers. Those that count up or repeat take next to nothing.

    It keeps the step from each number to the next, in as few bytes as the largest step needs.
    """
    numbers = np.concatenate([(0, len(columns), *map(len, columns)), *columns], dtype=int)
    steps = numbers[1:] - numbers[:-1]
    itemsize = np.min_scalar_type(min(steps.min(), ~steps.max())).itemsize
    return bytes([itemsize]) + compress(steps.astype(f"<i{itemsize}").tobytes())


def unpack_columns(packed: bytes, decompress: Callable[[bytes], bytes] = zlib.decompress) -> list[Integers]:
    numbers = _unpack_numbers(packed, decompress)
    first = 1 + int(numbers[0])
    return [
        numbers[start:stop] for start, stop in pairwise(accumulate(numbers[1:first].tolist(), initial=first))
    ]


def unpack_table(packed: bytes) -> Integers:
    """Unpacks equally long columns into one array, whose first axis runs over them."""
    numbers = _unpack_numbers(packed, zlib.decompress)
    return numbers[1 + numbers[0] :].reshape(numbers[0], numbers[1])


def _unpack_numbers(packed: bytes, decompress: Callable[[bytes], bytes]) -> Integers:
    steps = np.frombuffer(decompress(packed[1:]), f"<i{packed[0]}").astype(int)
    return steps.cumsum(out=steps)
