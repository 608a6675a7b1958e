"""Draws calls of NumPy's functions from their signatures, and compares virtual arrays with NumPy on them.

For a longer search than the tests make: python -m tests.unit.numpy_calls FIRST_SEED LAST_SEED
"""

import re
import sys
import warnings
from collections import Counter
from inspect import Parameter
from math import inf

import dask.array as da
import numpy as np

from tailrace.executor import nested
from tailrace.graph import VirtualArray
from tailrace.graph.rules.calls import FUNCTIONS, signature_of
from tests.unit.harness import Simulation
from tests.unit.numpy_arguments import ARGUMENTS, STEPS, UNDER_KWARGS, Array, Draw

SUPPORTED = sorted((f for f in FUNCTIONS if f is not np.ndarray.__getitem__), key=lambda f: f.__name__)
METHODS = [f.__name__ for f in SUPPORTED if callable(getattr(np.ndarray, f.__name__, None))]
PLACES = ("timed", "static", "in map")
"""Where a call is made: on a virtual array with or without time, or on the Dask array that `map` gives."""
WIDER = re.compile("sum|prod|mean|var|std|min|max|ptp|norm|average|trapezoid|dot|matmul|histogram")
"""The functions whose type the manual lets be wider than NumPy's."""
IN_64_BITS = (np.dot, np.matmul, np.vecdot, np.einsum, np.tensordot)
HISTOGRAMS = (np.histogram, np.histogram2d, np.histogramdd)
OF_EACH_STEP = (np.ravel, np.bincount, *HISTOGRAMS)
PRIVATE_NAME = re.compile(r"(?<![\w.])_[a-z]\w*\(|<lambda>|<locals>")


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
    if place == "in map" and isinstance(function, np.ufunc):
        return "invalid"  # Dask answers a ufunc by itself.
    binned = "x" if function is np.histogram else "xy" * (function in HISTOGRAMS)
    if any(draw.arrays[name].dtype.kind == "c" for name in binned):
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
                values = leaf.change({"x": x, "y": y}[leaf.name])
                # A histogram of several variables takes all elements, which NumPy needs flattened.
                return values.ravel() if binned == "xy" and not isinstance(x, VirtualArray) else values
            if isinstance(leaf, np.ndarray):
                return leaf.copy()
            return (
                STEPS if leaf is inf and isinstance(x, np.ndarray) and function is np.broadcast_to else leaf
            )

        filled, named = nested.apply(fill, (args, options))
        if place == "in map" or isinstance(x, np.ndarray):
            named.pop("optimize", None)  # NumPy would then add before it multiplies, and lose NaN.
        if function is np.histogramdd:
            counts, edges = function(*filled, **named)
            return counts, *edges
        return (
            getattr(filled[0], draw.name)(*filled[1:], **named) if as_method else function(*filled, **named)
        )

    described = f"seed {seed}, {place}: {draw.name}{tuple(args)} {options} on {draw.arrays}"
    with warnings.catch_warnings(action="ignore"), np.errstate(all="ignore"):
        try:
            expected = reference(draw, call)
            if draw.timed and draw.name.endswith("ntile") and np.ndim(options.get("q", [*args, 0, 0][1])):
                expected = np.swapaxes(expected, 0, 1)  # The axis of the levels comes after time.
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
            if not got.opaque and draw.random() < 0.5:  # A slice makes the workers compute only a part.
                key = (..., *(draw.part(length) for length in got.expression.shape))
                got, want = got[key], np.asarray(want)[key]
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
        elif draw.function in HISTOGRAMS:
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
        got, want = (np.where(np.isfinite(array), array, np.nan) for array in (got, want))
    if want.dtype.kind in "fc":
        scale = abs(want[np.isfinite(want)]).max(initial=1)
        np.testing.assert_allclose(got, want, rtol=1e-5, atol=1e-6 * scale)
    else:
        np.testing.assert_array_equal(got, want)


if __name__ == "__main__":
    outcomes = Counter()
    for seed in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        for function in SUPPORTED:
            for place in PLACES:
                try:
                    outcomes[compare(seed, function, place).partition(":")[0]] += 1
                except Exception as error:
                    outcomes["wrong"] += 1
                    print("WRONG", function.__name__, place, repr(error), *getattr(error, "__notes__", ()))
    print(dict(outcomes))
