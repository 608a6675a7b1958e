from typing import Any, NewType, TypeAlias

from numpy.typing import NDArray

def complete(kind: str, plan: NDArray[Any], /) -> None:
    """Fill in the functions and the state's size of a structure that begins with a `Kernel`."""

def run(kernel: int, arrays: tuple[NDArray[Any], ...], /) -> int:
    """Run the kernel at this address from its beginning to its end, without the GIL, and return its flags."""

def instruction(function: str, dtype: str, /) -> int:
    """The address of one of the loops of `instructions.h`, or 0 if there is none."""

_Reduction: TypeAlias = tuple[Any, ...]
"""A float's bytes before and after narrowing, whether it is packed, and a `SummarySpec`'s fields.

Without levels, no summary is made.
"""
_Parts: TypeAlias = list[tuple[NDArray[Any], int, int, _Reduction | None, *tuple[bool, ...]]]

def gather(
    piece: memoryview,
    parts: _Parts,
    hold_gil: bool,
    shifts: bytes = ...,
    aside: memoryview = ...,
    /,
) -> list[bool]:
    """Fill a piece in one pass over memory, and return for each part whether it is in Fortran order.

    A part is an array of any strides, the offsets at which its padding and it begin, and its reduction.
    A fifth item says whether to make it in Fortran order, where it would else keep the array's own.
    A sixth says whether it goes into `aside`, in place of the piece.
    The padding is cleared. `protocol/arrays/summaries.py` describes levels and summaries.
    Any array may be an outline, given the `Shifts` of `outlines.h`.
    Unlike NumPy it can keep the GIL, which another thread could otherwise take and hold for 5 ms.
    """

Task = NewType("Task", object)
_Call: TypeAlias = tuple[int, tuple[memoryview, ...], object]
"""A kernel's address, the memory from each of its arrays' first elements on, and what keeps it alive."""

def new_task(
    priority: int, piece: memoryview, parts: _Parts, calls: tuple[_Call, ...], gate: bytearray, /
) -> Task:
    """Work for later: to `gather` the parts, run the kernels and then open the gate. See tasks.h.

    A task is done once at most. It is given up when nothing refers to it any more.
    """

def run_task(task: Task, /) -> None:
    """Do it in this thread, without the GIL."""

def start_thread(gate_keeper: int, /) -> int:
    """Start the thread for tasks if need be. Return a descriptor that is readable when `reap` has work."""

def start_tasks(tasks: tuple[Task, ...], delay_s: float, /) -> None:
    """Give them to that thread, if there is one. An idle thread wakes after the delay. It takes no lock."""

def reap() -> None:
    """Let go of the arrays of the tasks that the thread has ended."""

def unpack(
    part: memoryview, codes: NDArray[Any], wanted: NDArray[Any], out: NDArray[Any], is_single: bool, /
) -> None:
    """Fill `out` in C order with the floats that `wanted` stands for.

    That is an ascending slice of the `codes`, which `gather` has packed at the start of `part`.
    """

def compress(
    piece: memoryview, columns: list[tuple[NDArray[Any], int]], mask: NDArray[Any], rows: int, /
) -> None:
    """Copy the rows that a contiguous boolean mask picks, from each column to its offset in the piece.

    The columns may have any stride. `rows` is how many the mask picks. It keeps the GIL.
    """

_Array: TypeAlias = NDArray[Any]
_Stack: TypeAlias = tuple[_Array, ...]
"""Contiguous arrays with one length on their last axes: float32 units, two matrices with the rows of a basis
(int16, int32 or float64, counted in those units), and any number of float32 or float64 fields."""

def project(stack: _Stack, first: int, count: int, shares: _Array, weights: _Array, out: _Array, /) -> None:
    """Put in `out` each row's overlap with the offset of the last field, a sample, from the mean.

    It sums over `count` features from `first` on.
    The mean is the sum of the other fields by their `shares`. Those fields count less the sample, and the
    sample's place in `out` gets the offset's overlap with itself. `weights` are float64, or empty.
    """

def decode(stack: _Stack, first: int, count: int, out: _Array, /) -> None:
    """Put in `out` every row's values in float64, for `count` features from `first` on."""

def encode(
    stack: _Stack, first: int, count: int, rows: _Array, fill: float, weights: _Array, out: _Array, /
) -> None:
    """Store float64 `rows` as the basis at those features. A unit is the largest value over `fill`.

    `out` gets two float32 matrices like `rows`. The symmetric part of the first times the second's transpose
    is what the rounding adds to the rows' Gram matrix.
    """

def fold(values: _Array, scales: _Array, places: _Array, transposed: bool, out: _Array, /) -> None:
    """Add float32 or float64 `values`, times float64 `scales` and signs, to the 192 x 2 x 192 sums of `out`.

    `places` has three int64 rows: the global index of the first value, for each axis how much the number of
    a patch grows from one to the next, and the axes from the fastest in memory to the slowest. With
    `transposed`, the axes are the field's in reverse, and so are those of `out`. Any strides will do, but a
    short or strided last axis is slow.
    """

def transform(given: _Array, out: _Array, roots: _Array, is_inverse: bool, scale: float, /) -> bool:
    """Put in `out` the Fourier transform of each line along the last axis, times `scale`.

    `roots` are the complex128 roots of unity for that length. Of a real line, `out` may take one half.
    Returns False if a number is not finite or overflows, or if the length has a prime factor above 7.
    """

def leading(matrix: _Array, values: _Array, vectors: _Array, /) -> bool:
    """Fill in the largest eigenvalues of a float64 scatter matrix, and their vectors as rows.

    The matrix has up to 256 rows and a largest diagonal entry near 1, and is overwritten.
    Returns False if one of those values is too close to the next, or if a vector has not come out right.
    """

def limit_lanes(lanes: int, /) -> None:
    """Use the loops of a processor whose registers hold `lanes` floats at most, to test or time them."""
