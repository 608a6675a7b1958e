"""Writes LLVM's code for a program's loops over one box of a walk. `walk.h` calls them.

Axis 0 is the fastest, and the vectors lie along it. Lengths and strides are arguments, so blocks of all sizes
share one function. There are three nests:

- If axis 0 is reduced, the running results stay in registers until a block of the line ends.
- If it is kept and axis 1 is reduced, each vector of the results takes several rows before it is stored.
- Otherwise each vector of values goes straight to the outputs.
"""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from typing import Any, NamedTuple

import numpy as np

from tailrace.simd.elementary import Elementary
from tailrace.simd.programs import FOLDS, REALS, Output, Step
from tailrace.simd.vectors import BOOL, LANES, ZERO, Dtype, Vector, real_of, scalar_type

NUMBER, SCATTERED = -2, -1
"""The spacings of an array that has one element, and of one whose elements have to be fetched one by one."""
WIDEST_SPACING = 4
"""Floats or integers that are up to so many apart are loaded together, and then picked."""
RUNNING_BYTES = 3 * 8 * LANES
"""The room for an output's running results between two calls."""

CACHE_LINE_BYTES = 64
_ELEMENTS_AHEAD = 48
_ALL = "splat (i1 true)"
_BLOCK, _WHOLE_LINE = 1, 3
"""What a box may end, as in `walk.h`."""


class Access(NamedTuple):
    dtype: str
    spacing: int
    """Its stride along axis 0 in elements, or else `NUMBER` or `SCATTERED`."""
    is_fetched: bool = False


class Nest(NamedTuple):
    """All that the code depends on."""

    steps: tuple[Step, ...]
    outputs: tuple[Output, ...]
    arrays: tuple[Access, ...]
    """The operands, and then the outputs."""
    line_axes: int
    """How many of the fastest axes are reduced."""
    takes_rows: bool
    """Whether axis 0 is kept and axis 1 is reduced."""
    aligns_rows: bool = False
    """Whether each row of a line starts in the first lane, which suits rows that are never merged."""
    lanes: int = LANES
    """Fewer serve for short lines or rows, and give the same bits, since the others would stay idle."""

    @property
    def depth(self) -> int:
        return max(3, self.line_axes + 1)


def neutral(kind: str, dtype: Dtype) -> Any:
    """The value from which a reduction starts."""
    if kind not in ("min", "max"):
        return np.nan if kind.startswith("nan") else 0
    if dtype.kind in "iu":
        return np.iinfo(dtype).max if kind == "min" else np.iinfo(dtype).min
    return kind == "min" if dtype == BOOL else np.inf if kind == "min" else -np.inf


def source(nest: Nest, name: str) -> str:
    code = _Loops(nest)
    arguments = "ptr %arrays, ptr %counts, ptr %strides, ptr %running, i64 %lane, i64 %begins, i64 %ends"
    head = f'define void @{name}({arguments}) nounwind "min-legal-vector-width"="512" {{'
    return "\n".join([*code.declarations, head, *code.variables, *code.lines, "ret void", "}"])


class _Loops(Elementary):
    def __init__(self, nest: Nest) -> None:
        super().__init__()
        self.lanes = nest.lanes
        self.variables: list[str] = []
        self._nest, count = nest, len(nest.arrays)
        self._operands = count - len(nest.outputs)
        self._read = {slot for step in nest.steps for slot in step.arguments}
        self._read |= {slot for output in nest.outputs for slot in output.slots}
        self._outputs = list(enumerate(nest.outputs, self._operands))
        self._counts = [self._entry("i64", "%counts", axis) for axis in range(nest.depth)]
        # The walk's table has one more row before the strides, which says how far ahead to fetch.
        self._aheads, *self._strides = [
            [self._entry("i64", "%strides", row * count + n) for n in range(count)]
            for row in range(nest.depth + 1)
        ]
        starts = [self._entry("ptr", "%arrays", n) for n in range(count)]
        self._numbers = self._evaluate({}, starts, (NUMBER,))
        self._running = {n: self._variable(np.dtype(output.dtype)) for n, output in self._outputs}
        self._nans = {
            n: self._variable(np.dtype(output.dtype))
            for n, output in self._outputs
            if nest.line_axes and output.kind in ("min", "max") and output.dtype in REALS
        }
        """The extremes of a line keep their NaNs apart, so that each vector waits for one operation only."""
        if nest.line_axes:
            self._reduce_lines(starts)
            return
        with self._along(2, starts) as places:
            if nest.takes_rows:
                for at, mask in self._vectors("0"):
                    self._reduce_rows(places, at, mask)
                return
            with self._along(1, places) as row:
                for at, mask, values in self._values(row, "0"):
                    for n, output in self._outputs:
                        value = self._value(output, values)
                        if output.kind != "values":
                            value = self._fold(output, value, self._load(n, row[n], at, mask))
                        self._store(n, row[n], at, mask, value)

    def _reduce_rows(self, places: Sequence[str], at: str, mask: str) -> None:
        for n, _ in self._outputs:
            self._set(self._running[n], self._load(n, places[n], at, mask))
        with self._along(1, places) as row:
            self._accumulate(self._evaluate(self._numbers, row, None, at, mask), _ALL)
        for n, _ in self._outputs:
            self._store(n, places[n], at, mask, self._get(self._running[n]))

    def _reduce_lines(self, starts: Sequence[str]) -> None:
        """An element's lane is its number in the line, modulo `LANES`, however the rows divide the line."""
        saved = {}
        for n, output in self._outputs:
            offsets = [(n - self._operands) * RUNNING_BYTES + 8 * LANES * part for part in range(3)]
            *parts, carry = [self._moved("%running", str(offset)) for offset in offsets]
            saved[n] = Vector(dtype := np.dtype(output.dtype), tuple(parts[: 1 + (dtype.kind == "c")])), carry
            self._set(self._running[n], self._neutral(output))
        with self._when("icmp eq i64 %begins, 0"):
            for n, _ in self._outputs:
                self._set(self._running[n], self._get(saved[n][0]))
        self.variables.append("%next_lane = alloca i64")
        with self._along(self._nest.line_axes, starts) as line:
            self.lines.append("store i64 %lane, ptr %next_lane")
            for nans in self._nans.values():
                self._set(nans, self.constant(nans.dtype, 0))
            self._reduce_line(self._nest.line_axes - 1, line)
            for n, nans in self._nans.items():
                self._set(self._running[n], self._unless_nan(self._get(nans), self._get(self._running[n])))
            with self._when("icmp ne i64 %ends, 0"):
                for n, output in self._outputs:
                    self._end_block(n, output, line[n], saved[n][1])
        for n, _ in self._outputs:
            self._set(saved[n][0], self._get(self._running[n]))

    def _reduce_line(self, axis: int, places: Sequence[str]) -> None:
        if axis:
            with self._along(axis, places) as inner:
                self._reduce_line(axis - 1, inner)
            return
        lane = self.let("load i64, ptr %next_lane")
        after = self.let(f"and i64 {self.let(f'add i64 {lane}, {self._counts[0]}')}, {self.lanes - 1}")
        self.lines.append(f"store i64 {0 if self._nest.aligns_rows else after}, ptr %next_lane")
        for _, mask, values in self._values(places, self.let(f"sub i64 0, {lane}")):
            self._accumulate(values, mask)

    def _accumulate(self, values: dict[int, Vector], mask: str) -> None:
        for n, output in self._outputs:
            old = self._get(self._running[n])
            value = self._value(output, values)
            if nans := self._nans.get(n):
                value = value if mask == _ALL else self.choose(mask, value, old)
                self._set(nans, self._unless_nan(value, self._get(nans)))
                wins = self.apply("less" if output.kind == "min" else "greater", old.dtype, value, old)
                self._set(self._running[n], self.choose(wins.parts[0], value, old))
                continue
            new = self._fold(output, value, old)
            self._set(self._running[n], new if mask == _ALL else self.choose(mask, new, old))

    def _end_block(self, n: int, output: Output, place: str, carry: str) -> None:
        """Folds the lanes into the output. A line's blocks add up by Kahan's method."""
        total = self._get(self._running[n])
        self._set(self._running[n], self._neutral(output))
        dtype = total.dtype
        while self.lanes > 1:
            vector, half = self.vector(dtype), self.lanes // 2
            halves = [
                Vector(dtype, tuple([self.shuffle(vector, part, "poison", picks) for part in total.parts]))
                for picks in (range(half), range(half, self.lanes))
            ]
            self.lanes = half
            total = self._fold(output, *halves)
        old, zero = self._load(n, place, "0", _ALL), self._neutral(output)
        if output.kind == "sum" and dtype.kind in "fc":
            self._store(n, place, "0", _ALL, self._fold(output, total, old))
            with self._when(f"icmp ne i64 %ends, {_WHOLE_LINE}"):
                carried = Vector(dtype, (carry, self._moved(carry, "8"))[: len(total.parts)])
                total = self._fold(output, total, self._get(carried))
                self._store(n, place, "0", _ALL, new := self._fold(output, total, old))
                error = self._fold(output, self.apply("subtract", dtype, old, new), total)
                goes_on = self.splat("i1", self.let(f"icmp eq i64 %ends, {_BLOCK}"))
                error = self.choose(self.apply("isfinite", dtype, error).parts[0], error, zero)
                self._set(carried, self.choose(goes_on, error, zero))
        else:
            self._store(n, place, "0", _ALL, self._fold(output, total, old))
        self.lanes = self._nest.lanes

    def _unless_nan(self, value: Vector, other: Vector) -> Vector:
        """The other value, except where the first is NaN."""
        return self.choose(self.apply("isnan", value.dtype, value).parts[0], value, other)

    def _neutral(self, output: Output) -> Vector:
        return self.constant(dtype := np.dtype(output.dtype), neutral(output.kind, dtype))

    def _value(self, output: Output, values: dict[int, Vector]) -> Vector:
        return self.term(output, values, self._nest.steps, self._operands)

    def _fold(self, output: Output, new: Vector, old: Vector) -> Vector:
        return self.apply(FOLDS[output.kind], old.dtype, new, old)

    def _values(self, row: Sequence[str], first: str) -> Iterator[tuple[str, str, dict[int, Vector]]]:
        """As `_vectors`, with each slot's value. What is the same all along the row is computed before."""
        known = self._evaluate(self._numbers, row, (0,))
        for at, mask in self._vectors(first):
            yield at, mask, self._evaluate(known, row, None, at, mask)

    def _evaluate(
        self,
        known: dict[int, Vector],
        row: Sequence[str],
        spacings: tuple[int, ...] | None,
        at: str = "0",
        mask: str = _ALL,
    ) -> dict[int, Vector]:
        """Adds the operands with these spacings, or else all, and the steps that can then be done."""
        values = dict(known)
        for n, access in enumerate(self._nest.arrays[: self._operands]):
            if n in self._read and n not in values and (spacings is None or access.spacing in spacings):
                values[n] = self._load(n, row[n], at, mask)
        for slot, (function, dtype, arguments) in enumerate(self._nest.steps, self._operands):
            if slot not in values and all(argument in values for argument in arguments):
                values[slot] = self.apply(function, np.dtype(dtype), *[values[n] for n in arguments])
        return values

    def _load(self, n: int, row: str, at: str, mask: str) -> Vector:
        """The lanes that the mask leaves out get NaN, which neither overflows nor underflows."""
        name, spacing, is_fetched = self._nest.arrays[n]
        dtype = np.dtype(name)
        real, parts = np.dtype("u1") if dtype == BOOL else real_of(dtype), range(1 + (dtype.kind == "c"))
        scalar, suffix = scalar_type(real), f"{'f' if real.kind == 'f' else 'i'}{8 * real.itemsize}"
        absent = self.constant(real, np.nan if real.kind == "f" else 0).parts[0]
        if spacing in (NUMBER, 0):
            places = [self._moved(row, str(part * real.itemsize)) for part in parts]
            names = [self.splat(scalar, self.let(f"load {scalar}, ptr {place}, align 1")) for place in places]
        elif (
            spacing == SCATTERED and mask == _ALL
        ):  # Processors gather more slowly than they load one by one.
            stride, names = self._strides[0][n], ["poison" for _ in parts]
            place = self._moved(row, self.let(f"mul i64 {at}, {stride}"))
            ahead = self.let(f"mul i64 {stride}, {_ELEMENTS_AHEAD}")
            for lane in range(self.lanes):
                self._prefetch(self._moved(place, ahead), int(is_fetched))
                for p in parts:
                    one = self.let(
                        f"load {scalar}, ptr {self._moved(place, str(p * real.itemsize))}, align 1"
                    )
                    names[p] = self.let(
                        f"insertelement {self.vector(real)} {names[p]}, {scalar} {one}, i32 {lane}"
                    )
                place = self._moved(place, stride)
        elif spacing == SCATTERED:
            vector, intrinsic = self.vector(real), f"masked.gather.v{self.lanes}{suffix}.v{self.lanes}p0"
            others = ("i32", "1"), (self.vector(BOOL), mask), (vector, absent)
            names = [
                self.call(vector, intrinsic, self._places(n, row, at, p * real.itemsize), *others)
                for p in parts
            ]
        else:
            apart = spacing * len(parts)
            vector = f"<{self.lanes * apart} x {scalar}>"
            place = self._moved(row, self.let(f"mul i64 {at}, {spacing * dtype.itemsize}"))
            if is_fetched:
                self._prefetch(self._moved(place, self._aheads[n]), self.lanes * spacing * dtype.itemsize)
            if mask == _ALL and spacing == 1:
                whole = self.let(f"load {vector}, ptr {place}, align 1")
            else:
                others = ("i32", "1"), self._widened(mask, apart, len(parts)), (vector, absent)
                whole = self.call(
                    vector, f"masked.load.v{self.lanes * apart}{suffix}.p0", ("ptr", place), *others
                )
            names = [
                self.shuffle(vector, whole, "poison", range(p, self.lanes * apart, apart)) for p in parts
            ]
        return (
            self.convert(Vector(real, tuple(names)), BOOL) if dtype == BOOL else Vector(dtype, tuple(names))
        )

    def _store(self, n: int, row: str, at: str, mask: str, value: Vector) -> None:
        dtype, parts = value = self.convert(value, np.dtype("u1")) if value.dtype == BOOL else value
        real, vector = real_of(dtype), self.vector(dtype)
        suffix = f"{'f' if real.kind == 'f' else 'i'}{8 * real.itemsize}"
        if self._nest.arrays[n].spacing == SCATTERED:
            for number, part in enumerate(parts):
                places = self._places(n, row, at, number * real.itemsize)
                others = ("i32", "1"), (self.vector(BOOL), mask)
                self.call(
                    "void",
                    f"masked.scatter.v{self.lanes}{suffix}.v{self.lanes}p0",
                    (vector, part),
                    places,
                    *others,
                )
            return
        count, place = self.lanes * len(parts), self._moved(row, self.let(f"mul i64 {at}, {dtype.itemsize}"))
        picks = [lane + self.lanes * part for lane in range(self.lanes) for part in range(len(parts))]
        whole = f"<{count} x {scalar_type(real)}>", self.shuffle(vector, parts[0], parts[-1], picks)
        if mask == _ALL:
            self.lines.append(f"store {' '.join(whole)}, ptr {place}, align 1")
        else:
            others = ("i32", "1"), self._widened(mask, len(parts), len(parts))
            self.call("void", f"masked.store.v{count}{suffix}.p0", whole, ("ptr", place), *others)

    def _widened(self, mask: str, apart: int, parts: int) -> tuple[str, str]:
        """The mask for the memory of elements that are so many scalars apart, and have so many parts."""
        picks = [n // apart if n % apart < parts else self.lanes for n in range(self.lanes * apart)]
        return f"<{len(picks)} x i1>", self.shuffle(self.vector(BOOL), mask, ZERO, picks)

    def _places(self, n: int, row: str, at: str, offset: int) -> tuple[str, str]:
        stride, vector = self._strides[0][n], f"<{self.lanes} x i64>"
        first = self._moved(self._moved(row, self.let(f"mul i64 {at}, {stride}")), str(offset))
        lanes = ", ".join(f"i64 {lane}" for lane in range(self.lanes))
        offsets = self.let(f"mul {vector} {self.splat('i64', stride)}, <{lanes}>")
        return f"<{self.lanes} x ptr>", self.let(f"getelementptr i8, ptr {first}, {vector} {offsets}")

    def _prefetch(self, place: str, size_bytes: int) -> None:
        for offset in range(0, size_bytes, CACHE_LINE_BYTES):
            hints = ("i32", "0"), ("i32", "3"), ("i32", "1")
            self.call("void", "prefetch.p0", ("ptr", self._moved(place, str(offset))), *hints)

    def _vectors(self, first: str) -> Iterator[tuple[str, str]]:
        """Loops along axis 0. It yields an index and a mask for whole vectors, and then for a row's ends."""
        count, label = self._counts[0], f"row{len(self.lines)}"
        self.variables.append(f"%{label}.at = alloca i64")
        self.lines += [f"store i64 {first}, ptr %{label}.at"]
        last = self.let(f"sub i64 {count}, {self.lanes}")
        with self._repeat(f"%{label}.at", self.lanes, "slt", count) as at:
            inside = self.let(f"icmp sge i64 {at}, 0"), self.let(f"icmp sle i64 {at}, {last}")
            is_whole = f"and i1 {inside[0]}, {inside[1]}"
            with self._when(is_whole), self._repeat(f"%{label}.at", self.lanes, "sle", last) as at:
                yield at, _ALL
            at = self.let(f"load i64, ptr %{label}.at")
            with self._when(f"icmp slt i64 {at}, {count}"):
                left = self.let(f"sub i64 {count}, {at}")
                left = self.call("i64", "umin.i64", ("i64", left), ("i64", str(self.lanes)))
                before = self.call("i64", "smin.i64", ("i64", at), ("i64", "0"))
                low, high = [self.splat("i32", self.let(f"trunc i64 {n} to i32")) for n in (before, left)]
                vector, lanes = (
                    f"<{self.lanes} x i32>",
                    ", ".join(f"i32 {lane}" for lane in range(self.lanes)),
                )
                indices, length = (
                    self.let(f"add {vector} <{lanes}>, {low}"),
                    self.let(f"add {vector} {high}, {low}"),
                )
                yield at, self.let(f"icmp ult {vector} {indices}, {length}")

    @contextmanager
    def _along(self, axis: int, starts: Sequence[str]) -> Iterator[list[str]]:
        counter = f"%index{len(self.lines)}"
        self.variables.append(f"{counter} = alloca i64")
        self.lines.append(f"store i64 0, ptr {counter}")
        with self._repeat(counter, 1, "slt", self._counts[axis]) as index:
            moves = [self.let(f"mul i64 {index}, {stride}") for stride in self._strides[axis]]
            yield [*map(self._moved, starts, moves)]

    @contextmanager
    def _repeat(self, counter: str, by: int, relation: str, bound: str) -> Iterator[str]:
        """A loop that runs once, and then for as long as its counter is in this relation to a bound."""
        label = f"loop{len(self.lines)}"
        self.lines.append(f"br label %{label}\n{label}:")
        yield self.let(f"load i64, ptr {counter}")
        following = self.let(f"add nsw i64 {self.let(f'load i64, ptr {counter}')}, {by}")
        goes_on = self.let(f"icmp {relation} i64 {following}, {bound}")
        self.lines.append(f"store i64 {following}, ptr {counter}")
        self.lines.append(f"br i1 {goes_on}, label %{label}, label %{label}.end\n{label}.end:")

    @contextmanager
    def _when(self, condition: str) -> Iterator[None]:
        label = f"if{len(self.lines)}"
        self.lines.append(f"br i1 {self.let(condition)}, label %{label}, label %{label}.end\n{label}:")
        yield
        self.lines.append(f"br label %{label}.end\n{label}.end:")

    def _entry(self, scalar: str, table: str, number: int) -> str:
        return self.let(f"load {scalar}, ptr {self._moved(table, str(8 * number))}")

    def _moved(self, place: str, offset: str) -> str:
        return self.let(f"getelementptr i8, ptr {place}, i64 {offset}")

    def _variable(self, dtype: Dtype) -> Vector:
        """A value whose parts are the addresses of vectors. LLVM keeps these in registers."""
        names = [f"%running{len(self.variables)}.{part}" for part in range(1 + (dtype.kind == "c"))]
        self.variables += [f"{name} = alloca {self.vector(dtype)}" for name in names]
        return Vector(dtype, tuple(names))

    def _get(self, variable: Vector) -> Vector:
        vector = self.vector(variable.dtype)
        return variable._replace(
            parts=tuple([self.let(f"load {vector}, ptr {p}, align 1") for p in variable.parts])
        )

    def _set(self, variable: Vector, value: Vector) -> None:
        for place, part in zip(variable.parts, value.parts, strict=True):
            self.lines.append(f"store {self.vector(value.dtype)} {part}, ptr {place}, align 1")
