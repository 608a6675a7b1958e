"""Random arrays, and the values to try for each parameter of NumPy's functions."""

import random
import re
from math import inf, prod

import numpy as np

DTYPES = ("f8", "f8", "f4", "f4", "c16", "i8", "i1", "u1", "bool")
STEPS = 2


class Draw(random.Random):
    """A random array on uneven blocks, with NaN and infinity, and arguments that suit it."""

    def __init__(self, seed, function, place):
        super().__init__(f"{seed} {function.__name__} {place}")
        self.function, self.name, self.place, self.timed = (
            function,
            function.__name__,
            place,
            place == "timed",
        )
        self.space = [self.choice([1, 3, 3, 4, 5, 6]) for _ in range(self.choice([1, 2, 2, 3]))]
        if function in (np.cross, np.dot, np.tensordot):  # With one element, BLAS takes 0 * NaN for 0.
            self.space[-1] = 3
        self.shape = (*[STEPS] * self.timed, *self.space)
        self.arrays = {name: self.values(self.shape, self.choice(DTYPES)) for name in "xy"}
        self.axis = self.randrange(-len(self.space), 0)
        self.length = self.shape[self.axis]

    def values(self, shape, dtype="f8"):
        """Halves and small whole numbers, whose sums are exact in any order."""
        numbers = [-2, -1.5, -1, -0.5, 0, 0, 0.5, 1, 1, 1.5, 2] * 2
        if np.dtype(dtype).kind == "f":
            numbers += self.choice([[], [], [np.nan], [inf, -inf], [np.nan, inf, -inf], [np.nan] * 20])
        values = np.reshape(self.choices(numbers, k=prod(shape)), shape)
        if np.dtype(dtype).kind == "c":
            return values + 1j * np.reshape(self.choices(numbers, k=prod(shape)), shape)
        return (values if np.dtype(dtype).kind == "f" else (values * 50).astype(int)).astype(dtype)

    def edges(self):
        return [sorted(self.sample(range(n), self.randint(0, min(n, 2)))) for n in self.space]

    def part(self, length):
        start = self.randrange(length)
        return self.choice([start, slice(start, None, self.choice([1, 1, 2, -1, -3])), slice(None)])

    def spelt(self, axis):
        return self.choice([axis, axis + len(self.shape)])

    def axes(self, count=None):
        chosen = self.sample(range(-len(self.space), 0), count or self.randint(1, len(self.space)))
        return tuple(map(self.spelt, chosen))

    def like(self):
        """A second operand: `y`, which is divided in another way, a NumPy array, or a number."""
        constant = self.values(self.space[self.randrange(len(self.space)) :], self.choice(DTYPES))
        return self.choice([Array("y"), Array("y"), constant, 2, -1.5, np.float32(0.5), np.int8(3)])

    def condition(self):
        return self.choice([Array("y", lambda y: y.real > 0), self.values(self.space) > 0])

    def coordinates(self):
        """Runs of equal spacing make a part of the axis look even."""
        return np.cumsum(self.choices([1, 1, 1, 2], k=self.length)) / self.choice([1, 2])

    def argument(self, parameter):
        for key in f"{self.name}.{parameter}", parameter:
            if key in ARGUMENTS:
                return ARGUMENTS[key](self)
        raise KeyError(f"no values to try for `{parameter}` of {self.name}")


class Array:
    """Stands for one of the simulation's arrays among a call's arguments."""

    def __init__(self, name, change=lambda x: x):
        self.name, self.change = name, change

    def __repr__(self):
        return self.name


def one_of(*values):
    return lambda draw: draw.choice(values)


def any_axis(draw):
    several = re.search(
        "(?<!cum)(sum|prod)|mean|var|std|^a?m(in|ax)|nanm|any|all|ptp|norm|tile|flip|count", draw.name
    )
    return draw.axes() if several and draw.random() < 0.5 else draw.spelt(draw.axis)


def matrix(draw):
    shape = draw.choice([draw.space[-1:], [draw.space[-1], 5]])
    return draw.choice(
        [draw.values(shape, draw.choice(DTYPES))] * 3 + [Array("y", lambda y: np.swapaxes(y, -1, -2))]
    )


def pad_width(draw):
    widths = [(0, 0)] * draw.timed + [
        (draw.choice([0, 1, 2, 11]), draw.choice([0, 1, 7])) for _ in draw.space
    ]
    return draw.choice([widths, widths, {draw.spelt(draw.axis): draw.choice([2, (0, 3)])}])


def new_shape(draw):
    size, lengths = prod(draw.space), []
    while size > 1:
        lengths.append(draw.choice([n for n in range(1, size + 1) if size % n == 0]))
        size //= lengths[-1]
    return (*[-1] * draw.timed, *lengths)


def subscripts(draw):
    time, letters = "t" * draw.timed, "ijk"[: len(draw.space)]
    kept = "".join(draw.sample(letters, draw.randint(0, len(letters))))
    return draw.choice(
        [
            (f"{time}{letters},{time}{letters}->{time}{kept}", Array("x"), Array("y")),
            (f"{letters[-1]}m,{time}{letters}->{time}m{kept}", draw.values((draw.space[-1], 9)), Array("x")),
            ("...k,...k", Array("x"), Array("y")),
            ("...k,km->...m", Array("x"), draw.values((draw.space[-1], 2))),
        ]
    )


FLAG = one_of(True, False)
TABLE = [-1, 0, 0.5, 1.5]
ARGUMENTS = {
    **dict.fromkeys(["keepdims", "subok", "overwrite_input", "copy", "deg", "equal_nan", "optimize"], FLAG),
    **dict.fromkeys(["invert", "stable", "descending", "returned", "density", "digitize.right"], FLAG),
    **dict.fromkeys(["a_min", "a_max", "min", "max", "b", "where.x", "where.y"], Draw.like),
    **dict.fromkeys(["nan", "posinf", "neginf", "left", "right", "initial", "default"], one_of(-1, 7, 0.5)),
    **dict.fromkeys(["rtol", "atol", "discont", "period", "dx", "fill_value"], one_of(0.5, 3)),
    **dict.fromkeys(["axis1", "axis2", "source", "destination", "axisc"], lambda d: d.axes(1)[0]),
    **dict.fromkeys(["axisa", "axisb", "cross.axis"], one_of(-1, -1, -2)),
    **dict.fromkeys(["ddof", "correction"], one_of(1, 2, 1.5)),
    **dict.fromkeys(["prepend", "append"], one_of(0, 2.5, Array("y"))),
    **dict.fromkeys(["xp", "test_elements", "digitize.bins"], one_of(TABLE)),
    **dict.fromkeys(["dot.b", "matmul.x2", "tensordot.b"], matrix),
    **dict.fromkeys(["where", "condition"], Draw.condition),
    **dict.fromkeys(["stack.axis", "expand_dims.axis"], lambda d: d.randint(-len(d.space) - 1, -1)),
    **dict.fromkeys(["concatenate.arrays", "stack.arrays"], one_of([Array("x"), Array("y"), Array("x")])),
    "arrays_and_dtypes": one_of((Array("x"), Array("y"), "f4")),
    "assume_unique": one_of(False),
    "axes": Draw.axes,
    "axis": any_axis,
    "bins": one_of(4, 7, TABLE, "auto"),
    "broadcast_to.shape": lambda d: (
        *[inf] * d.timed,
        *[2] * (not d.timed),
        *(4 if n == 1 else n for n in d.space),
    ),
    "casting": one_of("unsafe", "safe", "no"),
    "choicelist": lambda d: [Array("x"), d.like()],
    "condlist": lambda d: [Array("x", lambda x: x.real > 1), d.condition()],
    "cross.b": lambda d: d.choice([Array("y"), [1, 0, -2]]),
    "decimals": one_of(1, -1),
    "device": one_of("cpu"),
    "dtype": one_of("f8", "f4", "c16", "i8", "i1"),
    "edge_order": one_of(2),
    "fp": one_of([3, -1, inf, 2], [1, 2, 3, 4]),
    **{f"histogram{axes}.weights": one_of(Array("y", lambda y: y.real)) for axes in ("", "2d", "dd")},
    **dict.fromkeys(["histogram2d.bins", "histogramdd.bins"], one_of(3, (2, 4), (TABLE, 3), TABLE)),
    **dict.fromkeys(["histogram2d.range", "histogramdd.range"], one_of([(-1, 1.5), (0, 2)], [None, (0, 1)])),
    **dict.fromkeys(["histogram2d.y", "cov.y"], one_of(Array("y"))),
    "bincount.x": one_of(Array("x", lambda x: (x.real > 0) + 2 * (x.real > 1))),
    "bincount.weights": one_of(Array("y", lambda y: y.real)),
    "minlength": one_of(4, 6),
    "histogramdd.sample": one_of([Array("x"), Array("y")]),
    **dict.fromkeys(["rowvar", "bias"], FLAG),
    **dict.fromkeys(["fweights", "aweights"], lambda d: np.ones(d.space[-1])),
    "indices": lambda d: d.choice([0, [0, -1, 0], [[0, 0], [-1, 0]], [d.length + 1, 0]]),
    "isin.kind": one_of("sort", "table"),
    "kind": one_of("stable"),
    "mean": lambda d: Array("x", lambda x: 0.5 * x.real.max(tuple(range(-len(d.space), 0)), keepdims=True)),
    "method": one_of("lower", "midpoint", "inverted_cdf"),
    "mode": one_of("wrap", "clip"),
    "n": one_of(2, 3, 7),
    "newshape": new_shape,
    "interpolation": one_of("lower"),
    "norm": one_of("ortho", "forward"),
    "operands": subscripts,
    "ord": one_of(1, 2, 3, 0, -1, -2, inf, -inf, "fro", "nuc"),
    "order": one_of("C", "F", "F", "K", "A"),
    "out": lambda d: np.empty(d.shape),
    "pad.mode": one_of(
        *["edge", "wrap", "reflect", "symmetric", "linear_ramp", "maximum", "mean", "constant"]
    ),
    "pad_width": pad_width,
    "polyval.p": one_of([1, -2, 0.5], [3]),
    "polyval.x": one_of(Array("x")),
    "q": lambda d: d.choice([0.25, 0.5, 1, [0.25, 0.75]]),
    "range": one_of((-1, 1.5)),
    "repeats": lambda d: d.choice([2, d.choices([0, 1, 3], k=d.length)]),
    "reshape.shape": new_shape,
    "s": lambda d: [d.choice([2, 5, -1]) for _ in range(d.choice([1, 2, 2]))],
    "shape": one_of(1, (2, 3)),
    "shift": one_of(1, -2, 7),
    "tensordot.axes": one_of(1, 1, 0, (-1, 0), ([-1], [0])),
    "transpose.axes": lambda d: (*[0] * d.timed, *d.axes(len(d.space))),
    "trapezoid.x": Draw.coordinates,
    "varargs": lambda d: d.choice([(0.5,), (d.coordinates(),), (d.coordinates(),)]),
    "vecdot.x2": lambda d: d.choice([Array("y"), d.values(d.space[-1:])]),
    "weights": lambda d: d.choice(
        [1 + abs(d.values([d.length], "i1") // 50), Array("y", lambda y: 1.0 + (y != 0))]
    ),
    "constant_values": one_of(3, (1, 2)),
    "end_values": one_of(3, (1, 2)),
    "stat_length": one_of(2, (1, 2)),
    "reflect_type": one_of("odd", "even"),
}
"""The values to try for each parameter, by "function.parameter" or by the parameter's name alone."""
UNDER_KWARGS = {
    "pad": ["constant_values", "end_values", "stat_length", "reflect_type"],
    "clip": ["dtype", "casting", "where"],
    **{name: ["dtype", "casting", "order"] for name in ("einsum", "matmul")},
    "vecdot": ["axis", "keepdims", "dtype"],
}
