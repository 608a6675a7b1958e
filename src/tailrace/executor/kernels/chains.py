"""Arithmetic and comparisons, and perhaps a reduction of their values, in one compiled pass."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import cache, cached_property
from typing import Any, TypeAlias

import numpy as np

from tailrace.executor.kernels.reducers import Array, Reducer, Variance
from tailrace.simd import binding, programs
from tailrace.simd.binding import count_instructions as count_instructions
from tailrace.simd.bytecode import NoInstruction as NoInstruction
from tailrace.simd.programs import KernelProgram as KernelProgram
from tailrace.simd.programs import Output


def squared_size(z: Any) -> Any:
    """`abs(z) ** 2` without the root in between, which is closer and far quicker."""
    return np.where(np.isinf(z), np.inf, z.real * z.real + z.imag * z.imag)


def _like(name: str, ufunc: np.ufunc) -> Callable[..., Any]:
    """A function of `simd.elementary`. Outside a compiled loop, NumPy stands in for it."""

    def function(*operands: Any) -> Any:
        return ufunc(*operands)

    function.__name__ = function.__qualname__ = name  # So it is pickled by its name in this module.
    return function


exponential, logarithm = _like("exponential", np.exp), _like("logarithm", np.log)
real_power, hypotenuse = _like("real_power", np.power), _like("hypotenuse", np.hypot)
_OWN = {own.__name__: own for own in (squared_size, exponential, logarithm, real_power, hypotenuse)}
FUNCTIONS: dict[Any, str] = {
    _OWN.get(name) or getattr(np, name): kinds for name, (_, kinds) in programs.FUNCTIONS.items()
}
"""What a step can do, and in which kinds of type."""
DTYPES = SINGLE, DOUBLE = np.dtype(np.float32), np.dtype(np.float64)
READABLE = frozenset(map(np.dtype, programs.DTYPES))
MOST_OPERANDS, MOST_STEPS = 40, programs.MOST_STEPS - 8
"""A program has room for a variance or a histogram too."""
FEW_ELEMENTS = 1 << 10
"""So few values are left to NumPy, which gives the same bits and needs no compiling."""

_KINDS: dict[np.ufunc, str] = {
    **{getattr(np, function): kind for kind, function in programs.FOLDS.items()},
    np.logical_and: "min",
    np.logical_or: "max",
}

Step: TypeAlias = tuple[Callable[..., Any], tuple[int, ...]]


@dataclass(frozen=True)
class Chain:
    """Steps name their arguments by slot: the operands, and then the steps' results. The last is the value.

    Operands are numbers, and arrays with any strides. They are broadcast against each other.
    """

    operands: int
    steps: tuple[Step, ...]
    dtype: np.dtype[Any]
    """That of the values."""
    types: tuple[np.dtype[Any], ...] = ()
    """The type to which each step converts its arguments, unless that is always `dtype`."""

    def __call__(self, *operands: Any) -> Array:
        arrays = [*map(readable, operands)]
        if all(array.size <= FEW_ELEMENTS for array in arrays):
            return self._by_numpy(arrays)
        return run(self.program(), arrays)

    def fill(self, out: Array, *operands: Any) -> None:
        """Stores the values in an array of their type, or a narrower one. It may be one of the operands."""
        run(self.program(out.dtype), [*map(readable, operands)], out)

    def reduce(self, reducer: Reducer, *operands: Any) -> Array:
        """Returns the reducer's partial result for the chain's values, without storing those."""
        program = self.reducing(reducer)
        assert program, "NumPy has to do this reduction"
        return run(program, [*map(readable, operands)])

    def program(self, dtype: np.dtype[Any] | None = None) -> KernelProgram:
        """The program that stores the values."""
        if (key := dtype or self.dtype) not in self._programs:
            self._programs[key] = self._ending("values", key)
        return self._programs[key]  # type: ignore[no-any-return]

    def reducing(self, reducer: Reducer) -> KernelProgram | None:
        """The program whose output is the reducer's partial result, if there can be one."""
        if reducer not in self._programs:
            kind = "variance" if isinstance(reducer, Variance) else _KINDS.get(reducer.ufunc, "")
            is_safe = reducer.dtype == bool or np.can_cast(self.dtype, reducer.dtype)
            fits = is_safe and reducer.dtype.name in programs.OUTPUTS.get(kind, ())
            self._programs[reducer] = self._ending(kind, reducer.dtype, reducer.axes) if fits else None
        return self._programs[reducer]  # type: ignore[no-any-return]

    def _ending(self, kind: str, dtype: np.dtype[Any], axes: tuple[int, ...] = ()) -> KernelProgram:
        steps = [programs.Step(function.__name__, own.name, slots) for (function, slots), own in self._typed]
        steps.append(programs.Step("astype", self.dtype.name, (self.operands + len(steps) - 1,)))
        output = Output(kind, (self.operands + len(self.steps),), dtype.name)
        return KernelProgram(self.operands, (*steps,), (output,), axes)

    @cached_property
    def _programs(self) -> dict[Any, Any]:
        return {}

    @cached_property
    def _typed(self) -> list[tuple[Step, np.dtype[Any]]]:
        return [*zip(self.steps, self.types or [self.dtype] * len(self.steps), strict=True)]

    @np.errstate(divide="ignore", invalid="ignore")
    def _by_numpy(self, slots: list[Array]) -> Array:
        shape = np.broadcast(*slots).shape
        for (function, arguments), dtype in self._typed:
            types = [np.dtype(bool), dtype, dtype] if function is np.where else [dtype] * len(arguments)
            values = [np.asarray(slots[slot], own) for slot, own in zip(arguments, types, strict=True)]
            slots.append(values[0] if function is np.astype else function(*values))
        result = np.empty(shape, self.dtype)
        result[...] = slots[-1]
        return result


@cache
def identity(dtype: np.dtype[Any]) -> Chain:
    return Chain(1, (), dtype)


def run(program: KernelProgram, operands: Sequence[Array], out: Array | None = None) -> Array:
    """Returns a program's one output."""
    (out,), flags = binding.run(program, operands, out)
    report(flags)
    return out


def report(flags: int) -> None:
    """NumPy meets the same trouble as a kernel has, and reports it as `np.errstate` says."""
    if flags & binding.OVERFLOWED:
        np.square(1e300)
    if flags & binding.UNDERFLOWED:
        np.square(1e-300)


def readable(operand: Any) -> Array:
    """The operand as an array that a kernel can read. NumPy too makes a Python integer a float64 first."""
    array = np.asarray(float(operand) if type(operand) is int else operand)
    return array if array.dtype in READABLE else array.astype(np.result_type(array, DOUBLE))
