"""Writes LLVM's code for NumPy's functions on vectors, with each operation rounded as NumPy rounds it.

A vector has `LANES` elements on every processor. LLVM splits it into as many registers as that takes.
"""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple, TypeAlias

import numpy as np

from tailrace.simd.programs import COMPARISONS, Output, Step, weighted_term

LANES = 16
BOOL = np.dtype(bool)
ZERO, TRUE = "zeroinitializer", "splat (i1 true)"

Dtype: TypeAlias = np.dtype[Any]

_FLOATS = {"f": "float", "d": "double"}
_GENERALITY = {"b": 0, "i": 1, "u": 1, "f": 2, "c": 3}
_ARITHMETIC = {"add": "fadd", "subtract": "fsub", "multiply": "fmul", "divide": "fdiv"}
_RELATIONS = dict(zip(COMPARISONS, ["lt", "le", "gt", "ge", "eq", "ne"], strict=True))


class Vector(NamedTuple):
    dtype: Dtype
    parts: tuple[str, ...]
    """The name of a vector, or for complex numbers those of the real and the imaginary parts."""


def real_of(dtype: Dtype) -> Dtype:
    return np.dtype(dtype.char.lower()) if dtype.kind == "c" else dtype


def scalar_type(dtype: Dtype) -> str:
    """LLVM's name for the type of a part, as it is in a register."""
    return "i1" if dtype == BOOL else _FLOATS.get(dtype.char.lower(), f"i{8 * dtype.itemsize}")


class Code:
    """The body of one function, to which each method adds instructions."""

    def __init__(self) -> None:
        self.lines: list[str] = []
        self.declarations: dict[str, None] = {}
        self.lanes = LANES

    def let(self, instruction: str) -> str:
        self.lines.append(f"{(name := f'%v{len(self.lines)}')} = {instruction}")
        return name

    def call(self, returned: str, intrinsic: str, *arguments: tuple[str, str]) -> str:
        """Each argument is a type and a value."""
        self.declarations[f"declare {returned} @llvm.{intrinsic}({', '.join(t for t, _ in arguments)})"] = (
            None
        )
        call = f"call {returned} @llvm.{intrinsic}({', '.join(map(' '.join, arguments))})"
        if returned != "void":
            return self.let(call)
        self.lines.append(call)
        return ""

    def vector(self, dtype: Dtype) -> str:
        return f"<{self.lanes} x {scalar_type(dtype)}>"

    def shuffle(self, vector: str, first: str, second: str, picks: Iterable[int]) -> str:
        indices = [f"i32 {pick}" for pick in picks]
        order = f"<{len(indices)} x i32> <{', '.join(indices)}>"
        return self.let(f"shufflevector {vector} {first}, {vector} {second}, {order}")

    def splat(self, scalar: str, name: str) -> str:
        one = self.let(f"insertelement <1 x {scalar}> poison, {scalar} {name}, i32 0")
        return self.shuffle(f"<1 x {scalar}>", one, "poison", [0] * self.lanes)

    def constant(self, dtype: Dtype, number: Any) -> Vector:
        """Both parts of a complex constant are the number."""
        text = f"0x{np.float64(number).view(np.uint64):016X}" if dtype.kind in "fc" else int(number)
        return Vector(dtype, (f"splat ({scalar_type(dtype)} {text})",) * (1 + (dtype.kind == "c")))

    def choose(self, condition: str, yes: Vector, no: Vector) -> Vector:
        pairs = zip(yes.parts, no.parts, strict=True)
        return Vector(
            yes.dtype, tuple([self._select(condition, self.vector(yes.dtype), *pair) for pair in pairs])
        )

    def convert(self, value: Vector, dtype: Dtype) -> Vector:
        given = value.dtype
        if given == dtype:
            return value
        if dtype == BOOL:
            return self.apply("not_equal", given, value, self.constant(given, 0))
        if _GENERALITY[dtype.kind] < _GENERALITY[given.kind]:
            raise ValueError(f"a kernel cannot convert {given} to {dtype}")
        parts = [self._converted(part, given, dtype) for part in value.parts]
        return Vector(dtype, (*parts, ZERO)[: 1 + (dtype.kind == "c")])

    def term(
        self, output: Output, values: Mapping[int, Vector], steps: Sequence[Step], operands: int
    ) -> Vector:
        """What an output takes from a program's values."""
        dtype, kinds = np.dtype(output.dtype), {slot: value.dtype.kind for slot, value in values.items()}
        if not (slots := weighted_term(output, steps, operands, kinds)):
            return self.convert(values[output.slots[0]], dtype)
        # NumPy gives a real weight an imaginary 0. In a sum that only turns an infinity's other part into
        # NaN, which is done here once for all weights.
        real, (value, weight) = real_of(dtype), (values[slot] for slot in slots)
        parts, (scale,) = self.convert(value, dtype).parts, self.convert(weight, real).parts
        terms = [self._real("fma", real, parts[1 - n], ZERO, parts[n]) for n in (0, 1)]
        return Vector(dtype, tuple([self._real("multiply", real, term, scale) for term in terms]))

    def apply(self, function: str, dtype: Dtype, *arguments: Vector) -> Vector:
        if function == "where":
            (condition,) = self.convert(arguments[0], BOOL).parts
            return self.choose(condition, *[self.convert(value, dtype) for value in arguments[1:]])
        values = [self.convert(value, dtype) for value in arguments]
        if function == "square":
            function, values = "multiply", values * 2
        if function == "astype":
            return values[0]
        if dtype.kind == "c":
            return self._complex(function, dtype, *values)
        names = [value.parts[0] for value in values]
        name = (self._real if dtype.kind == "f" else self._integer)(function, dtype, *names)
        return Vector(BOOL if function in _RELATIONS or function.startswith("is") else dtype, (name,))

    def _converted(self, part: str, given: Dtype, dtype: Dtype) -> str:
        grows = real_of(dtype).itemsize > real_of(given).itemsize
        if given.kind in "fc":
            how = "fpext" if grows else "fptrunc"
        elif dtype.kind in "fc":
            how = "sitofp" if given.kind == "i" else "uitofp"
        else:
            how = "sext" if given.kind == "i" and grows else "zext" if grows or given == BOOL else "trunc"
        old, new = self.vector(given), self.vector(dtype)
        return part if old == new else self.let(f"{how} {old} {part} to {new}")

    def _select(self, condition: str, vector: str, yes: str, no: str) -> str:
        return self.let(f"select {self.vector(BOOL)} {condition}, {vector} {yes}, {vector} {no}")

    def _integer(self, function: str, dtype: Dtype, a: str, b: str = TRUE) -> str:
        vector, sign = self.vector(dtype), "s" if dtype.kind == "i" else "u"
        if function in _RELATIONS:
            relation = _RELATIONS[function]
            return self.let(f"icmp {sign * (relation not in ('eq', 'ne'))}{relation} {vector} {a}, {b}")
        if function in ("minimum", "maximum"):
            wins = self._integer("less" if function == "minimum" else "greater", dtype, a, b)
            return self._select(wins, vector, a, b)
        return self.let(f"{function.removeprefix('logical_').replace('not', 'xor')} {vector} {a}, {b}")

    def _real(self, function: str, dtype: Dtype, a: str, *others: str) -> str:
        vector = self.vector(dtype)
        if function in _ARITHMETIC:
            return self.let(f"{_ARITHMETIC[function]} {vector} {a}, {others[0]}")
        if function in _RELATIONS:
            order = "u" if function == "not_equal" else "o"
            return self.let(f"fcmp {order}{_RELATIONS[function]} {vector} {a}, {others[0]}")
        match function:
            case "minimum" | "maximum" | "fmin" | "fmax":
                wins = self._real("less" if "min" in function else "greater", dtype, a, *others)
                best = self._select(wins, vector, a, others[0])
                is_nan = self._real("isnan", dtype, others[0] if function[0] == "f" else a)
                return self._select(is_nan, vector, a, best)
            case "isnan":
                return self.let(f"fcmp uno {vector} {a}, {a}")
            case "isinf" | "isfinite":
                size, (infinity,) = self._real("absolute", dtype, a), self.constant(dtype, np.inf).parts
                return self._real("equal" if function == "isinf" else "less", dtype, size, infinity)
            case "negative":
                return self.let(f"fneg {vector} {a}")
            case "real" | "conjugate" | "imag":
                return ZERO if function == "imag" else a
        intrinsic = f"{'fabs' if function == 'absolute' else function}.v{self.lanes}f{8 * dtype.itemsize}"
        return self.call(vector, intrinsic, *[(vector, name) for name in (a, *others)])

    def _complex(self, function: str, dtype: Dtype, *values: Vector) -> Vector:
        real = real_of(dtype)
        (a, b), (c, d) = values[0].parts, values[-1].parts

        def do(function: str, *names: str) -> str:
            return self._real(function, real, *names)

        match function:
            case "real" | "imag":
                return Vector(real, (a if function == "real" else b,))
            case "absolute":
                return Vector(real, (self._magnitude(real, do("absolute", a), do("absolute", b)),))
            case "squared_size":  # Infinity hides a NaN here too.
                squares = [Vector(real, (do("multiply", part, part),)) for part in (a, b)]
                is_infinite = self._integer("or", BOOL, do("isinf", a), do("isinf", b))
                return self.choose(
                    is_infinite, self.constant(real, np.inf), self.apply("add", real, *squares)
                )
            case "conjugate":
                return Vector(dtype, (a, do("negative", b)))
            case "multiply":  # NumPy's vector loops leave the first product of each part unrounded.
                first = do("fma", a, c, do("negative", do("multiply", b, d)))
                return Vector(dtype, (first, do("fma", a, d, do("multiply", b, c))))
            case "divide":
                return Vector(dtype, self._quotient(real, a, b, c, d))
        parts = [do(function, *names) for names in zip(*[value.parts for value in values], strict=True)]
        if function in ("add", "subtract", "negative"):
            return Vector(dtype, tuple(parts))
        return Vector(
            BOOL, (self._integer("and" if function in ("equal", "isfinite") else "or", BOOL, *parts),)
        )

    def _magnitude(self, real: Dtype, a: str, b: str) -> str:
        """NumPy's formula, which squares only the ratio of the two sizes. Infinity hides a NaN."""
        vector, ((one,), (infinity,)) = self.vector(real), (self.constant(real, n).parts for n in (1, np.inf))

        def do(function: str, *names: str) -> str:
            return self._real(function, real, *names)

        is_first = do("greater", a, b)
        larger, smaller = self._select(is_first, vector, a, b), self._select(is_first, vector, b, a)
        ratio = self._select(do("equal", smaller, ZERO), vector, ZERO, do("divide", smaller, larger))
        size = do("multiply", do("sqrt", do("fma", ratio, ratio, one)), larger)
        is_infinite = self._integer("or", BOOL, do("equal", a, infinity), do("equal", b, infinity))
        return self._select(is_infinite, vector, infinity, size)

    def _quotient(self, real: Dtype, a: str, b: str, c: str, d: str) -> tuple[str, ...]:
        """Smith's formula, as in NumPy, which scales by the divisor's larger part."""
        vector, (one,) = self.vector(real), self.constant(real, 1).parts

        def do(function: str, *names: str) -> str:
            return self._real(function, real, *names)

        is_flat = do("greater_equal", do("absolute", c), do("absolute", d))
        larger, smaller = self._select(is_flat, vector, c, d), self._select(is_flat, vector, d, c)
        is_zero = self._integer("and", BOOL, is_flat, do("equal", larger, ZERO))
        ratio = do("divide", smaller, larger)
        scale = do("divide", one, do("add", larger, do("multiply", smaller, ratio)))
        x, y = self._select(is_flat, vector, one, ratio), self._select(is_flat, vector, ratio, one)
        sums = (
            do("add", do("multiply", a, x), do("multiply", b, y)),
            do("subtract", do("multiply", b, x), do("multiply", a, y)),
        )
        scale = self._select(is_zero, vector, self.constant(real, np.inf).parts[0], scale)
        pairs = zip((a, b), sums, strict=True)
        return tuple([do("multiply", self._select(is_zero, vector, *pair), scale) for pair in pairs])
