"""The arrays of a built-in scan's state that are carried with a log. `executor.kernels.logs` explains it.

The state needs two arrays for that: the value, and the previous step. Their chunks match the step's.
"""

from functools import partial
from math import prod

import numpy as np

from tailrace.analyses.uniform import zeros
from tailrace.executor.kernels import logs
from tailrace.executor.kernels.chains import DTYPES
from tailrace.executor.packing import read_only
from tailrace.executor.templates import Varying
from tailrace.graph.blockwise.calls import Chunking, mapped
from tailrace.graph.blockwise.scans import Initial, Turnover
from tailrace.graph.ir.expressions import Expression
from tailrace.graph.templates.regions import Edges, Regions


def initial(like: Chunking, step: Expression) -> tuple[Initial, Initial]:
    """Zeros for the value and for the previous step."""
    turnover = None
    if (length := _length(like, step)) > 1:
        # These are averages over the turns. The latest step of a log is the one that the state has anyway.
        turnover = Turnover(1 / length, 1 + (length - 1) / 2 * _size_bytes(step) / _size_bytes(like))
    return zeros(like, turnover), zeros(Chunking.of(step))


def advance(
    update: logs.Update, value: Expression, previous: Expression, step: Expression, note: Expression
) -> tuple[tuple[Expression, Expression], Expression]:
    """Returns the state's two arrays after the step, and the new value as a plain array."""
    like = Chunking.of(value)
    length, step = _length(like, step), mapped(read_only, step, like=Chunking.of(step))
    arguments = value, previous, step, note
    after = mapped(partial(logs.updated, update), *arguments, like=like)
    carry, turns = partial(logs.carried, update, length), partial(_turns, like.edges, length)
    return (mapped(carry, after, *arguments, like=like, label=turns), step), after


def _size_bytes(x: Chunking | Expression) -> int:
    return max(1, prod(edges[-1] for edges in x.edges)) * x.dtype.itemsize


def _length(like: Chunking, step: Expression) -> int:
    """A log makes each state that a recipe keeps larger, so types other than floats save on every step."""
    largest_step_bytes = int(step.all_parts().sizes().max(initial=0)) * step.dtype.itemsize
    is_large = largest_step_bytes * _size_bytes(like) > logs.SMALL_BYTES * _size_bytes(step)
    return logs.log_length(_size_bytes(like), _size_bytes(step)) if is_large and step.dtype in DTYPES else 1


def _turns(edges: Edges, length: int, chunks: Regions) -> Varying[int]:
    """A worker often has every 2nd, 4th or 8th chunk. So a turn goes by the sum of the number's digits."""
    numbers, digit_sums = chunks.cell_numbers(edges), np.zeros(len(chunks), int)
    while length > 1 and numbers.any():
        numbers, digits = divmod(numbers, length)
        digit_sums += digits
    return Varying.of_integers(digit_sums % length)
