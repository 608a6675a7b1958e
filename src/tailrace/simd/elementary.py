"""Writes LLVM's code for `exp`, `log`, powers and `hypot`, with the same bits on any processor.

They are close to NumPy's values and not equal to them, so they serve only for the terms of sums.
Those of float32 are computed in float64, from fewer terms.
"""

from collections.abc import Sequence
from math import e, factorial, inf, log2, nan

import numpy as np

from tailrace.simd.vectors import BOOL, ZERO, Code, Dtype, Vector

_DOUBLE, _INTEGER = np.dtype(np.float64), np.dtype(np.int64)
_LN2_HEAD, _LN2_TAIL = float.fromhex("0x1.62e42feep-1"), float.fromhex("0x1.a39ef35793c76p-33")
"""Their sum is ln 2, and the former times any exponent is exact."""
_ROUNDER = 1.5 * 2.0**52
"""Adding it rounds a number to an integer, which is then in the lowest bits."""
_WIDEST_EXPONENT = 1100.0
_NEGLIGIBLE = 2.0**-60
"""The exponential of less is 1, and its powers would be subnormal, which is slow."""
_FRACTION_BITS, _BIAS = 52, 1023
_SUBNORMAL_SCALE = 54


class Elementary(Code):
    def _real(self, function: str, dtype: Dtype, a: str, *others: str) -> str:
        if function == "hypotenuse":
            return self._magnitude(dtype, *[self._real("absolute", dtype, x) for x in (a, *others)])
        if function not in ("exponential", "logarithm", "real_power"):
            return super()._real(function, dtype, a, *others)
        x, *exponents = [self.convert(Vector(dtype, (name,)), _DOUBLE).parts[0] for name in (a, *others)]
        if function == "exponential":
            wide = self._exp(x, ZERO, dtype)
        elif function == "logarithm":
            wide = self._log(x, dtype)[0]
        else:
            head, tail = self._log(self._where(self._do("equal", x, -inf), inf, x), dtype)
            product = self._do("multiply", head, *exponents)
            rest = self._do("fma", head, *exponents, self._do("negative", product))
            rest = self._where(self._do("isfinite", head), self._do("fma", tail, *exponents, rest), 0.0)
            wide = self._exp(product, rest, dtype)
        return self.convert(Vector(_DOUBLE, (wide,)), dtype).parts[0]

    def _exp(self, x: str, tail: str, dtype: Dtype) -> str:
        """Of x and a small tail. That is n ln 2 + r, and Taylor's series gives the exponential of r."""
        do = self._do
        x = self._where(do("greater", x, _WIDEST_EXPONENT), _WIDEST_EXPONENT, x)
        x = self._where(do("less", x, -_WIDEST_EXPONENT), -_WIDEST_EXPONENT, x)
        n = do("subtract", do("fma", x, log2(e), _ROUNDER), _ROUNDER)
        r = do("add", do("fma", n, -_LN2_HEAD, x), do("fma", n, -_LN2_TAIL, tail))
        r = self._where(do("less", do("absolute", r), _NEGLIGIBLE), 0.0, r)
        value = self._polynomial(r, [1 / factorial(k) for k in range(14 if dtype == _DOUBLE else 9)])
        # Two factors make up 2 to the n, which may itself be out of range.
        half = do("subtract", do("fma", n, 0.5, _ROUNDER), _ROUNDER)
        for exponent in half, do("subtract", n, half):
            bits = self._on_bits("shl", self._bits(do("add", exponent, _ROUNDER + _BIAS)), _FRACTION_BITS)
            value = do("multiply", value, self._number(bits))
        return value

    def _log(self, x: str, dtype: Dtype) -> tuple[str, str]:
        """The logarithm, and what its rounding has left out.

        With x = (1 + f) times 2 to the k, and s = f / (2 + f), it is k ln 2 + 2 artanh s.
        """
        do = self._do
        is_tiny = do("less", x, float(np.finfo(_DOUBLE).tiny))
        normal = self._bits(do("multiply", x, self._where(is_tiny, 2.0**_SUBNORMAL_SCALE, 1.0)))
        lowest, one, rounder = np.array([0.5**0.5, 1, _ROUNDER]).view(_INTEGER).tolist()
        moved = self._on_bits("add", normal, one - lowest)
        biased = self._number(self._on_bits("or", self._on_bits("lshr", moved, _FRACTION_BITS), rounder))
        k = do(
            "subtract", biased, self._where(is_tiny, _ROUNDER + _BIAS + _SUBNORMAL_SCALE, _ROUNDER + _BIAS)
        )
        fraction = self._on_bits("add", self._on_bits("and", moved, (1 << _FRACTION_BITS) - 1), lowest)
        f = do("subtract", self._number(fraction), 1.0)
        s = do("divide", f, do("add", f, 2.0))
        square = do("multiply", s, s)
        series = self._polynomial(square, [2 / n for n in range(3, 23 if dtype == _DOUBLE else 13, 2)])
        # Since 2s = f - sf, the first term can be f, which is exact.
        rest = do("fma", s, do("fma", square, series, do("negative", f)), do("multiply", k, _LN2_TAIL))
        whole = do("multiply", k, _LN2_HEAD)
        head = do("add", whole, f)
        rest = do("add", rest, do("add", do("subtract", whole, head), f))
        value = do("add", head, rest)
        is_usual = self._integer("and", BOOL, do("greater", x, 0.0), do("less", x, inf))
        unusual = self._where(do("equal", x, 0.0), -inf, self._where(do("less", x, 0.0), nan, x))
        return self._where(is_usual, value, unusual), do("add", do("subtract", head, value), rest)

    def _polynomial(self, x: str, coefficients: Sequence[float]) -> str:
        """Horner's rule for the first two terms, which decide the rounding, and pairs for the others.

        Those do not wait for each other.
        """
        terms, power = [*map(self._named, coefficients[2:])], x
        while len(terms) > 1:
            pairs = [
                self._do("fma", high, power, low) for low, high in zip(terms[::2], terms[1::2], strict=False)
            ]
            terms = pairs + terms[2 * len(pairs) :]
            power = self._do("multiply", power, power) if len(terms) > 1 else power
        return self._do("fma", self._do("fma", terms[0], x, coefficients[1]), x, coefficients[0])

    def _do(self, function: str, *arguments: str | float) -> str:
        return self._real(function, _DOUBLE, *map(self._named, arguments))

    def _where(self, condition: str, yes: str | float, no: str | float) -> str:
        return self._select(condition, self.vector(_DOUBLE), self._named(yes), self._named(no))

    def _named(self, x: str | float) -> str:
        return x if isinstance(x, str) else self.constant(_DOUBLE, x).parts[0]

    def _bits(self, x: str) -> str:
        return self.let(f"bitcast {self.vector(_DOUBLE)} {x} to {self.vector(_INTEGER)}")

    def _number(self, bits: str) -> str:
        return self.let(f"bitcast {self.vector(_INTEGER)} {bits} to {self.vector(_DOUBLE)}")

    def _on_bits(self, instruction: str, bits: str, number: int) -> str:
        return self.let(f"{instruction} {self.vector(_INTEGER)} {bits}, splat (i64 {number})")
