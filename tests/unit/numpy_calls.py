"""Draws calls of NumPy's functions from their signatures, and compares virtual arrays with NumPy on them.

For a longer search than the tests make: python -m tests.unit.numpy_calls FIRST_SEED LAST_SEED
"""

import random
import re
import sys
import warnings
from collections import Counter
from inspect import Parameter
from math import inf, prod

import dask.array as da
import numpy as np

from tailrace.executor import nested
from tailrace.graph import VirtualArray
from tailrace.graph.calls import FUNCTIONS, signature_of
from tests.unit.harness import Simulation

SUPPORTED = sorted((f for f in FUNCTIONS if f is not np.ndarray.__getitem__), key=lambda f: f.__name__)
METHODS = [f.__name__ for f in SUPPORTED if callable(getattr(np.ndarray, f.__name__, None))]
PLACES = ("timed", "static", "in map")
"""Where a call is made: on a virtual array with or without time, or on the Dask array that `map` gives."""
DTYPES = ("f8", "f8", "f4", "f4", "c16", "i8", "i1", "u1", "bool")
STEPS = 2
WIDER = re.compile("sum|prod|mean|var|std|min|max|ptp|norm|average|trapezoid|dot|matmul|histogram")
"""The functions whose type the manual lets be wider than NumPy's."""
IN_64_BITS = (np.dot, np.matmul, np.vecdot, np.einsum, np.tensordot)
OF_EACH_STEP = (np.ravel, np.histogram)
PRIVATE_NAME = re.compile(r"(?<![\w.])_[a-z]\w*\(|<lambda>|<locals>")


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
    **dict.fromkeys(["invert", "stable", "returned", "density", "digitize.right"], FLAG),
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
    "histogram.weights": one_of(Array("y", lambda y: y.real)),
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
USUAL = ("axis", "axes", "x", "y", "shape", "a_min", "a_max", "varargs")
"""Optional parameters that are mostly given, since few calls work without them."""


def optional_parameters(function):
    _, *parameters = signature_of(function).parameters.values()
    named = [
        p.name for p in parameters if p.default is not Parameter.empty or p.kind is Parameter.VAR_POSITIONAL
    ]
    return named + UNDER_KWARGS.get(function.__name__, [])


def draw_call(draw, wanted=None):
    """The arguments, each by position or by name at random. `wanted` names one that must be there."""
    parameters = signature_of(draw.function).parameters
    optional, given = optional_parameters(draw.function), {}
    for name in [*parameters, *UNDER_KWARGS.get(draw.name, [])]:
        if name in optional:
            usual = name in USUAL and not (name == "shape" and draw.name.endswith("like"))
            chance = 0.9 if usual else 0 if name == "out" else 0.3
            if wanted and not usual and name not in ("initial", "method", "mode"):  # Others need these.
                chance = 0
            if name == wanted or draw.random() < chance:
                given[name] = draw.argument(name)
        elif parameters[name].kind is not Parameter.VAR_KEYWORD:
            listed = f"{draw.name}.{name}" in ARGUMENTS or name in (
                "condlist",
                "condition",
                "operands",
                "arrays_and_dtypes",
            )
            given[name] = draw.argument(name) if given or listed else Array("x", draw.choice(BEFORE))
    if draw.name == "argsort":  # Only a stable sort says where ties go.
        given = given | {"stable": True} if "kind" not in given else given
    args = []
    for name, parameter in parameters.items():
        by_position = parameter.kind in (Parameter.POSITIONAL_ONLY, Parameter.VAR_POSITIONAL)
        if parameter.kind in (Parameter.KEYWORD_ONLY, Parameter.VAR_KEYWORD):
            break
        if not by_position and "varargs" not in given and draw.random() < 0.3:
            break
        if parameter.kind is Parameter.VAR_POSITIONAL:
            args += given.pop(name, ())
        elif given:
            args.append(given.pop(name, parameter.default))
    return args, given


BEFORE = [
    lambda x: x,
    lambda x: x,
    lambda x: x[..., ::-1],
    lambda x: x * x,
    lambda x: x**2,
    lambda x: np.roll(x, 1, -1),
    lambda x: np.where(x == 0, x[..., :1], x),
]
"""Exact operations that the call's first argument may have been through."""


def compare(seed, function, place, wanted=None):
    """Raises unless the call gives NumPy's answer, or is refused plainly. Says which of the two it was."""
    draw = Draw(seed, function, place)
    args, options = draw_call(draw, wanted)
    if not nested.split((args, options), Array)[1]:
        return "invalid"
    if place == "in map" and isinstance(function, np.ufunc) and options:
        return "invalid"  # Dask answers a ufunc by itself.
    if function is np.histogram and draw.arrays["x"].dtype.kind == "c":
        return "invalid"  # NumPy warns that it drops the imaginary parts.
    as_method = draw.name in METHODS and draw.name not in (
        "sort",
        "reshape",
        "repeat",
        "take",
        "dot",
        "swapaxes",
    )
    as_method = as_method and place != "in map" and args and draw.random() < 0.4

    def call(x, y):
        def fill(leaf):
            if isinstance(leaf, Array):
                return leaf.change({"x": x, "y": y}[leaf.name])
            if isinstance(leaf, np.ndarray):
                return leaf.copy()
            return (
                STEPS if leaf is inf and isinstance(x, np.ndarray) and function is np.broadcast_to else leaf
            )

        filled, named = nested.apply(fill, (args, options))
        if place == "in map" or isinstance(x, np.ndarray):
            named.pop("optimize", None)  # NumPy would then add before it multiplies, and lose NaN.
        return (
            getattr(filled[0], draw.name)(*filled[1:], **named) if as_method else function(*filled, **named)
        )

    described = f"seed {seed}, {place}: {draw.name}{tuple(args)} {options} on {draw.arrays}"
    with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
        try:
            expected = reference(draw, call)
        except Exception:
            return "invalid"
        try:
            return check(draw, call, expected)
        except Exception as error:
            error.add_note(described)
            raise


def reference(draw, call):
    x, y = (draw.arrays[name].copy() for name in "xy")
    if draw.timed and draw.function in OF_EACH_STEP:
        return _stacked([call(*step) for step in zip(x, y, strict=True)])
    if draw.timed and draw.function is np.size and call(x, y) == x.size:
        return x[0].size
    return call(x, y)


def _stacked(steps):
    return tuple(map(np.array, zip(*steps, strict=True))) if isinstance(steps[0], tuple) else np.array(steps)


def check(draw, call, expected):
    timed = {
        name: values if draw.timed else np.stack([values] * STEPS) for name, values in draw.arrays.items()
    }
    static = {"x", "y"} if draw.place == "static" else ()
    arrays = {"clock": np.zeros(STEPS)} | (draw.arrays if static else timed)
    splits = {"x": draw.edges(), "y": draw.edges(), "clock": ()}
    sim = Simulation(arrays, splits, static=static, order=draw.choice("CF"))
    try:
        x, y = sim["x"], sim["y"]
        result = x.map(lambda a, b: _lazy(call(a, b)), y) if draw.place == "in map" else call(x, y)
    except Exception as error:
        if draw.place != "in map":  # Dask words its own refusals.
            assert isinstance(error, TypeError | ValueError | IndexError), "it crashed"
            assert not PRIVATE_NAME.search(str(error)), "the refusal names a private function"
        return f"refused: {error}"
    if draw.place == "in map" and isinstance(expected, tuple) and draw.function is not np.shape:
        result = [result[n] for n in range(len(expected))]
    several = isinstance(expected, tuple) and draw.function is not np.shape
    for got, want in zip(result, expected, strict=True) if several else [(result, expected)]:
        if isinstance(got, VirtualArray):
            outcomes = sim.run(got, seed=0)
            if draw.place == "in map" and outcomes[0].status == "failed":
                return f"refused: {outcomes[0].reason}"
            assert {outcome.status for outcome in outcomes} == {"ok"}, outcomes
            values = np.array([outcome.value for outcome in outcomes])
            assert (
                got.opaque
                or (got.shape[not got.static :], got.dtype) == (values.shape[1:], values.dtype)
                or draw.place == "in map"
            )
            assert_like_numpy(draw, values if draw.timed else values[0, ...], np.asarray(want))
        elif draw.function is np.histogram:
            np.testing.assert_array_equal(got, want[0] if draw.timed else want)
        else:
            assert got == ((inf, *want[1:]) if draw.timed and draw.function is np.shape else want)
    return "right"


def _lazy(result):
    if not nested.split(result, da.Array)[1]:
        raise TypeError("it does not depend on the step")
    return nested.apply(da.asarray, result)


def assert_like_numpy(draw, got, want):
    assert got.shape == want.shape
    if got.dtype != want.dtype:
        assert WIDER.search(draw.name), f"{got.dtype} in place of {want.dtype}"
        assert got.dtype.kind == want.dtype.kind and got.itemsize > want.itemsize, (
            f"{got.dtype}, {want.dtype}"
        )
        if draw.function in IN_64_BITS and want.dtype.kind in "iu":
            got = got.astype(want.dtype)
    if want.dtype.kind == "c":  # Which part of a complex infinity is NaN depends on the order of operations.
        got, want = (np.where(np.isfinite(each), each, np.nan) for each in (got, want))
    if want.dtype.kind in "fc":
        scale = abs(want[np.isfinite(want)]).max(initial=1)
        np.testing.assert_allclose(got, want, rtol=1e-5, atol=1e-6 * scale)
    else:
        np.testing.assert_array_equal(got, want)


if __name__ == "__main__":
    tally = Counter()
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        for function in SUPPORTED:
            for place in PLACES:
                try:
                    tally[compare(seed, function, place).partition(":")[0]] += 1
                except Exception as error:
                    tally["wrong"] += 1
                    print("WRONG", function.__name__, place, repr(error), *getattr(error, "__notes__", ()))
    print(dict(tally))
