"""Writes a reduction's instructions for `interpreter.h`, whose loops ship with the package.

It shares the formulas of `vectors.py` with the compiled kernels, and replaces only their simplest operations.
A register holds a real number's type as it is, a boolean as a byte, and any integer as int64.
"""

from collections.abc import Sequence
from functools import lru_cache
from itertools import count
from typing import Any, NamedTuple

import numpy as np

from tailrace.simd import _native
from tailrace.simd.programs import FOLDS, KernelProgram
from tailrace.simd.vectors import BOOL, TRUE, ZERO, Code, Dtype, Vector, real_of

_INTEGER = np.dtype(np.int64)
_MIRRORED = {"greater": "less", "greater_equal": "less_equal"}
_COMPOSED = ("minimum", "maximum", "fmin", "fmax", "isinf", "isfinite", "real", "imag", "conjugate")
"""`Code` makes these from others."""


class NoInstruction(ValueError):
    """The interpreter lacks something that a program needs. The text names it."""


class Bytecode(NamedTuple):
    """The rows of `Interpreted` that do not depend on the arrays' shapes and strides."""

    constants: list[int]
    instructions: list[tuple[int, ...]]
    endings: list[tuple[int, int, int]]
    """For each output: its reduction, and two registers. Those hold a complex number's parts, or factors."""
    registers: int


class _Operation(NamedTuple):
    loop: int
    arguments: tuple[str, ...]


@lru_cache(256)
def translate(program: KernelProgram, dtypes: tuple[Dtype, ...], fuses: bool = True) -> Bytecode:
    """Takes the types of the operands. Raises `NoInstruction` for a program that only a worker can run.

    If it `fuses`, a sum of products is one loop and not two.
    """
    code = _BytecodeWriter()
    values = {n: code.operand(f"operand {n}", dtype) for n, dtype in enumerate(dtypes)}
    for slot, (function, dtype, arguments) in enumerate(program.steps, program.operands):
        values[slot] = code.apply(function, np.dtype(dtype), *[values[n] for n in arguments])
    endings = []
    for output in program.outputs:
        if output.kind not in FOLDS:
            raise NoInstruction(output.kind)
        term = code.term(output, values, program.steps, program.operands)
        name = "complex_sum" if term.dtype.kind == "c" else output.kind
        endings.append(_Operation(_loop(name, real_of(term.dtype).name), (term.parts[0], term.parts[-1])))
    return _with_registers(code, [*map(code.with_product, endings)] if fuses else endings, len(dtypes))


def _with_registers(code: "_BytecodeWriter", endings: Sequence[_Operation], operands: int) -> Bytecode:
    """Drops the operations that nothing needs, and gives each value a register until its last use."""
    last_uses = {name: "the end" for ending in endings for name in ending.arguments}
    for operation, name in reversed(code.names.items()):
        if name in last_uses:
            last_uses = dict.fromkeys(operation.arguments, name) | last_uses
    constants = {name: pattern for name, pattern in code.patterns.items() if name in last_uses}
    registers = {name: n for n, name in enumerate([*[f"operand {n}" for n in range(operands)], *constants])}
    fixed, free, instructions = len(registers), list[int](), []
    fresh = count(fixed)
    for (loop, arguments), name in code.names.items():
        if name in last_uses:
            registers[name] = free.pop() if free else next(fresh)
            instructions.append((loop, registers[name], *[registers[given] for given in (arguments * 3)[:3]]))
            ended = {registers[given] for given in arguments if last_uses[given] == name}
            free += [register for register in ended if register >= fixed]
    ends = [(loop, registers[real], registers[imaginary]) for loop, (real, imaginary) in endings]
    return Bytecode([*constants.values()], instructions, ends, next(fresh))


def _loop(function: str, dtype: str) -> int:
    if not (address := _native.instruction(function, dtype)):
        raise NoInstruction(f"{function} of {dtype}")
    return address


class _BytecodeWriter(Code):
    """Its values are names, each of an operand, a constant or an operation."""

    def __init__(self) -> None:
        super().__init__()
        self.names: dict[_Operation, str] = {}
        self.patterns = {ZERO: 0, TRUE: _pattern(BOOL, True)}

    def operand(self, name: str, dtype: Dtype) -> Vector:
        held = self.vector(dtype)
        if dtype.kind == "c":
            return Vector(dtype, (self._do("real_part", held, name), self._do("imaginary_part", held, name)))
        is_held = dtype != BOOL and dtype.name == held  # A byte other than 0 or 1 may stand for True.
        return Vector(dtype, (name if is_held else self._do(f"from_{dtype.name}", held, name),))

    def with_product(self, ending: _Operation) -> _Operation:
        """The same ending, which multiplies too if it is the sum of a product."""
        for (loop, factors), name in self.names.items() if ending.loop == _loop("sum", "float64") else ():
            if name == ending.arguments[0] and loop == _loop("multiply", "float64"):
                return _Operation(_loop("sum_of_products", "float64"), factors)
        return ending

    def vector(self, dtype: Dtype) -> str:
        if dtype == np.uint64:
            raise NoInstruction(dtype.name)
        return (_INTEGER if dtype.kind in "iu" else real_of(dtype)).name

    def constant(self, dtype: Dtype, number: Any) -> Vector:
        pattern = _pattern(np.dtype(self.vector(dtype)), number)
        self.patterns[name := f"constant {pattern}"] = pattern
        return Vector(dtype, (name,) * (1 + (dtype.kind == "c")))

    def _converted(self, part: str, given: Dtype, dtype: Dtype) -> str:
        """A program converts among integers only where no value changes."""
        old, new = self.vector(given), self.vector(dtype)
        return part if old == new else self._do(f"from_{old}", new, part)

    def _select(self, condition: str, vector: str, yes: str, no: str) -> str:
        return self._do("where", vector, yes, no, condition)

    def _integer(self, function: str, dtype: Dtype, a: str, b: str = TRUE) -> str:
        if function in _COMPOSED:
            return super()._integer(function, dtype, a, b)
        function = function.removeprefix("logical_")
        return self._do("not_equal" if function in ("not", "xor") else function, self.vector(dtype), a, b)

    def _real(self, function: str, dtype: Dtype, a: str, *others: str) -> str:
        if function in _COMPOSED:
            return super()._real(function, dtype, a, *others)
        if function == "isnan":
            return self._do("not_equal", self.vector(dtype), a, a)
        return self._do(function, self.vector(dtype), a, *others)

    def _do(self, function: str, held: str, *arguments: str) -> str:
        """An operation that has been written before is not repeated."""
        if function in _MIRRORED:
            function, arguments = _MIRRORED[function], arguments[::-1]
        return self.names.setdefault(_Operation(_loop(function, held), arguments), f"value {len(self.names)}")


def _pattern(dtype: Dtype, number: Any) -> int:
    return int(np.full(8, number, dtype).view(_INTEGER)[0])
