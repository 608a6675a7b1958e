"""Operands meet by their axes' names and coordinates, in every function that takes several."""

import pickle

import numpy as np
import pytest
import xarray as xr

import tailrace
from tailrace.executor import nested
from tailrace.graph import VirtualArray
from tailrace.graph.rules import freezing
from tailrace.graph.rules.calls import FUNCTIONS
from tailrace.protocol.arrays.labels import Labels
from tests.unit.harness import Simulation
from tests.unit.numpy_arguments import Array, Draw
from tests.unit.numpy_calls import BEFORE, SUPPORTED, draw_call

COORDS = {"r": (0.1, 0.2, 0.4), "theta": (0.0, 90.0, 180.0)}
LABELS = Labels(tuple(COORDS), COORDS)
RNG = np.random.default_rng(0)
X, Y = (
    xr.DataArray(RNG.uniform(1, 2, (4, 3, 3)), {k: list(v) for k, v in COORDS.items()}, ("time", *COORDS))
    for _ in "xy"
)
W = Y[0]
ROW = W[:, 0].drop_vars("theta")
INTEGRAL = X.integrate("time").expand_dims("time")

PAIR_NO_AXES = (
    np.result_type,
    np.iscomplexobj,
    np.isrealobj,
    np.polyval,
    np.real,
    np.imag,
    np.angle,
    np.round,
)
PAIR_NO_AXES += (np.cov, np.around, np.sinc, np.i0, np.isposinf, np.isneginf, np.zeros_like, np.ones_like)
"""These take a virtual array in any place, but only one array of elements, or only particles."""
NEVER_DRAWN = {
    np.where: ([Array("x", lambda x: x > 1.5), Array("y"), 0], {}),
    np.full_like: ([Array("x"), Array("y")], {}),
    np.nan_to_num: ([Array("x", lambda x: x * np.nan)], {"nan": Array("y")}),
    np.trapezoid: ([Array("x"), Array("y")], {}),
    np.diff: ([Array("x")], {"axis": 0, "prepend": Array("y", lambda y: y.max("r", keepdims=True))}),
    np.dot: ([Array("x"), Array("y")], {}),
    np.matmul: ([Array("x"), Array("y")], {}),
    np.tensordot: ([Array("x"), Array("y")], {}),
}
"""Calls with a second labelled array, for the functions whose random calls have none, or rearrange it."""


def disguises(y, values):
    """The same labelled numbers in other arrangements, each of which pairing by position would get wrong."""
    mine = xr.DataArray(values, {name: list(values) for name, values in COORDS.items()}, tuple(COORDS))
    return [y, y.T, y[::-1], y[:, ::-1], mine, mine.T, mine[::-1, ::-1], mine.T[::-1]]


def answers(sim, function, args, options, y):
    """By name and coordinate, so that the order of the result's axes does not count."""
    arrays = {"x": sim["x"].labelled(LABELS), "y": y}
    args, options = nested.apply(
        lambda leaf: leaf.change(arrays[leaf.name]) if isinstance(leaf, Array) else leaf, (args, options)
    )
    results = nested.split(function(*args, **options), VirtualArray)[1]
    return [
        xr.DataArray(sim.values(x)[0], x.coords, [dim or f"new{n}" for n, dim in enumerate(x.dims)])
        for x in results
    ]


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("function", SUPPORTED, ids=lambda function: function.__name__)
def test_no_supported_function_depends_on_how_a_labelled_operand_is_arranged(function):
    """A function that is added to the list, and takes a second array, is tried here without further ado."""
    calls = 0
    for seed in range(150):
        draw = Draw(seed, function, "static")
        draw.space, draw.shape, draw.length = [3, 3], (3, 3), 3
        draw.axis, draw.arrays = draw.choice([-1, -2]), {"x": X[0].values, "y": RNG.normal(size=(3, 3))}
        args, options = NEVER_DRAWN.get(function) or draw_call(draw)
        used = nested.split((args, options), Array)[1]
        if {operation.name for operation in used} != {"x", "y"} or function in PAIR_NO_AXES:
            continue
        for operation in used:
            if operation.change in BEFORE:
                operation.change = lambda x: x
        sim = Simulation(draw.arrays | {"clock": np.zeros(1)}, {"x": (2,), "y": (), "clock": ()}, static="xy")
        found = []
        for y in disguises(sim["y"].labelled(LABELS), draw.arrays["y"]):
            try:
                found.append(answers(sim, function, args, options, y))
            except (TypeError, ValueError, IndexError):
                continue
        for other in found[1:]:
            for a, b in zip(found[0], other, strict=True):
                if set(a.dims) == set(b.dims) and sum(dim.startswith("new") for dim in a.dims) < 2:
                    a, b = (array.sortby([*array.coords]) if array.coords else array for array in (a, b))
                    np.testing.assert_allclose(a, b.transpose(*a.dims), err_msg=f"{args} {options}")
        calls += bool(found)
        if calls == 3:
            break
    assert calls or FUNCTIONS[function].virtual == () or function in PAIR_NO_AXES


def evaluated(f):
    made = []
    results = tailrace.evaluate(lambda a: made.append(f(a["x"], a["y"])) or {"f": made[0]}, {"x": X, "y": Y})
    values = [result.value for result in results["f"] if result.status == "ok"]
    return xr.DataArray(np.array(values), made[0].coords, made[0].dims)


@pytest.mark.parametrize(
    ("f", "expected"),
    [
        (lambda x, y: x * y.transpose("time", "theta", ...), X * Y),
        (lambda x, y: x * W.T[::-1, ::-1], X * W),
        (lambda x, y: x * W.expand_dims(time=1), X * W),
        (lambda x, y: x * W.assign_coords(r=W.r.astype("f4")), X * W),
        (lambda x, y: x.sel(r=slice(0.2, None)) * ROW, X[:, 1:] * ROW),
        (lambda x, y: x[:, 2:] * ROW, X[:, 2:] * ROW),
        (lambda x, y: x.mean("theta") * W, X.mean("theta") * W),
        (lambda x, y: x * np.cos(x.coords["r"]), X * np.cos(X.r)),
        (lambda x, y: x * np.where(x.coords["r"] > 0.15, 2, 3), X * xr.where(X.r > 0.15, 2, 3)),
        (lambda x, y: np.cos(x.coords["r"])[:, None] * x, X * np.cos(X.r)),
        (lambda x, y: x.map(np.add, ROW[::-1], elementwise=True), X + ROW),
        (lambda x, y: np.average(x, ("theta", "r"), ROW), X.weighted(ROW).mean(("r", "theta"))),
        (lambda x, y: x.sum("theta", where=X.r > 0.15), X.where(X.r > 0.15).sum("theta")),
        (lambda x, y: np.vecdot(x, W.T, axis="r"), xr.dot(X, W, dim="r")),
        (lambda x, y: np.tensordot(x, ROW[::-1], ("r", "r")), xr.dot(X, ROW)),
        (lambda x, y: np.cross(x, y.swapaxes(1, 2), axis="r"), xr.cross(X, Y, dim="r")),
        (lambda x, y: np.trapezoid(x, X.r[::-1], axis="r"), X.integrate("r")),
        (lambda x, y: np.gradient(x, X.r[::-1], axis="r"), X.differentiate("r")),
        (lambda x, y: np.repeat(x, (X.r > 0.15)[::-1].astype(int), "r"), X[:, 1:]),
        (lambda x, y: np.quantile(x, 1, "r", weights=(X.r < 0.15)[::-1], method="inverted_cdf"), X[:, 0]),
        (lambda x, y: np.diff(np.roll(x, 1, "r"), axis="r"), X.roll(r=1, roll_coords=True).diff("r")),
        (lambda x, y: np.trapezoid(x.window(4), x.time.window(4), axis="window"), INTEGRAL),
        (lambda x, y: np.trapezoid(x[:, 0, 0].window(4), x.time.window(4), axis="window"), INTEGRAL[:, 0, 0]),
    ],
)
def test_labelled_operands_give_what_xarray_does(f, expected):
    xr.testing.assert_allclose(evaluated(f), expected.reset_coords(drop=True))


@pytest.mark.parametrize(
    "f",
    [
        lambda x, y: x[:, 1:] - y[:, :-1],
        lambda x, y: x[:, [2, 0]] - x[:, [0, 1]],
        lambda x, y: x[:, [1, 2, 0]] - x,
        lambda x, y: x - x[:, :1],
        lambda x, y: np.roll(x, 1, 1) - np.roll(y, -1, 1),
        lambda x, y: np.concatenate([x[:, 1:], x[:, :1]], 1) - x,
        lambda x, y: np.stack([x[:, 1:], x[:, :-1]], 1),
        lambda x, y: x.mean(2)[:, :, None] * x.mean(1)[:, None],
    ],
)
def test_shifted_parts_of_one_grid_pair_by_position(f):
    results = tailrace.evaluate(lambda a: {"f": f(a["x"], a["y"])}, {"x": X, "y": Y})
    np.testing.assert_allclose([result.value for result in results["f"]], f(X.values, Y.values))


def test_the_time_average_of_a_slice_is_still_a_part_of_its_grid():
    assert evaluated(lambda x, y: tailrace.time_average(x[:, 1:]) - x[:, :-1]).shape == (4, 2, 3)


@pytest.mark.parametrize(
    ("f", "message"),
    [
        (lambda x, y: x.mean("r") * x.mean("theta"), "'theta' would meet the axis 'r'"),
        (lambda x, y: x.mean("r") * x.coords["r"], "would meet"),
        (lambda x, y: x @ ROW, "would meet"),
        (lambda x, y: np.einsum("tij,ij->t", x, W.T), "would meet"),
        (lambda x, y: np.gradient(x, x.coords["r"], axis="theta"), "would meet"),
        (lambda x, y: np.trapezoid(x, x.coords["r"]), "would meet"),
        (lambda x, y: x + y[:, ::-1], r"other coordinates.*labelled\(None\)"),
        (lambda x, y: x[:, 1:] + y[:, :0:-1], "other coordinates"),
        (lambda x, y: x.sel(r=[0.1, 0.4, 0.2]) / y, "other coordinates"),
        (lambda x, y: x * ROW.assign_coords(r=ROW.r + 0.01), "other coordinates"),
        (lambda x, y: x[:, 1:] * ROW[:-1], "other coordinates"),
        (lambda x, y: np.roll(x, 1, "r") * ROW, "other coordinates"),
        (lambda x, y: x * Y, "choose one time"),
        (lambda x, y: ROW * x, "put the virtual array first"),
        (lambda x, y: np.maximum(ROW, x), "put the virtual array first"),
        (lambda x, y: x.apply(np.add, y.swapaxes(1, 2), shape=(3, 3), dtype=float), "would meet"),
        (lambda x, y: x.apply(np.add, W[::-1], shape=(3, 3), dtype=float), "other coordinates"),
        (lambda x, y: x.map(np.add, y[:, ::-1]), "other coordinates"),
        (lambda x, y: x.map_blocks(np.add, y.mean("theta")), "would meet"),
        (lambda x, y: tailrace.scan(lambda s, n: (s, sum(n)), 0, (x, y.swapaxes(1, 2))), "would meet"),
        (lambda x, y: x.map(lambda a, b: a * b, tailrace.alert(y, above=1)["fired"]), r"fired\.apply"),
        (lambda x, y: x.compute(), r"client\.peek"),
        (lambda x, y: x.r, r"x\.coords\['r'\]"),
    ],
)
def test_what_does_not_belong_together_is_refused_with_a_way_out(f, message):
    with pytest.raises((AttributeError, TypeError, ValueError), match=message):
        evaluated(f)


def test_an_analysts_own_function_gets_its_arrays_as_they_are():
    def f(x, y):
        fired = tailrace.alert(y, above=1)["fired"].apply(np.asarray, shape=(), dtype=bool)
        outer = x.mean("theta").apply(np.outer, y.mean("r"), shape=(3, 3), dtype=float)
        scaled = x.apply(
            lambda a, b, c: a * b[:, None] + c.values, y.mean("theta"), W, shape=(3, 3), dtype=float
        )
        total = tailrace.scan(lambda s, now: (s + now[0] * now[1],) * 2, 0.0, (x, fired))
        return (outer + scaled + total).labelled(x.labels)

    expected = X.mean("theta") * Y.mean("r") + X * Y.mean("theta") + W + X.cumsum("time")
    xr.testing.assert_allclose(evaluated(f), expected)


@pytest.mark.parametrize(("wanted", "index"), [(0.3, 6), (0, 3), ([0.1, -0.2], [4, 1])])
def test_sel_finds_a_coordinate_that_rounding_has_moved(wanted, index):
    x = xr.DataArray(np.arange(8.0)[None], {"r": np.arange(8) * 0.1 - 0.3}, ("time", "r"))
    (result,) = tailrace.evaluate(lambda a: {"f": a["x"].sel(r=wanted)}, {"x": x})["f"]
    assert result.value.tolist() == index


def test_coordinates_keep_their_axis_only_while_they_lie_along_it():
    r, theta = Simulation({"x": X.values})["x"].labelled(LABELS).coords.values()
    for kept in (2 * r, r[::-1], np.gradient(r), r.cumsum(), r.astype("f4"), np.interp(r, [0, 1], [1, 2])):
        assert kept.dims == ("r",)
    square = np.ones((3, 3))
    for lost in (r[:, None], (r[:, None] * theta).sum(0), square @ r, np.dot(square, r), r.max()):
        assert getattr(lost, "dims", None) is None
    assert pickle.loads(pickle.dumps(r)).dims == ("r",)
    assert type(freezing.frozen(lambda: r)()) is np.ndarray


def probes(values, **coords):
    return xr.DataArray(values, coords, "probe")


GRIDS = {
    "log": np.logspace(-12, 2, 8),
    "single": np.linspace(0, 2 * np.pi, 9).astype("f4"),
    "tenths": np.arange(8, 0, -1, "f4") / 10,
    "large": 2**60 + np.arange(5),
    "text": np.array(["e", "D", "T"], object),
}
FIELD = xr.DataArray(RNG.normal(size=(1, *map(len, GRIDS.values()))), GRIDS, ("time", *GRIDS))


@pytest.mark.parametrize(
    "f",
    [
        lambda x: x.sel(log=GRIDS["log"][2], large=2**60 + 1, text="D", drop=True),
        lambda x: x.sel(log=5e-8, tenths=[0.33, 2], method="nearest"),
        lambda x: x.sel(log=5e-8, method="pad"),
        lambda x: x.sel(single=slice(np.pi / 4, np.pi), tenths=slice(0.6, 0.3)),
        lambda x: x.sel(single=slice(*GRIDS["single"][[1, 3]].tolist()), tenths=GRIDS["tenths"][1]),
        lambda x: x.sel(text=slice("D", "T"), tenths=FIELD.tenths[2]),
        lambda x: x.sel(text=probes(["T", "e"], probe=[7, 8]), tenths=probes([0.1, 0.5], probe=[7, 8])),
        lambda x: x.isel(single=probes([4, 4, 0]), large=[1, 0]),
        lambda x: x.isel(tenths=FIELD.tenths > 0.45).sel(log=FIELD.log > 1),
        lambda x: x.median("log").transpose("time", ..., "single"),
    ],
)
def test_sel_and_isel_choose_what_xarray_does(f):
    made = []
    results = tailrace.evaluate(lambda a: made.append(f(a["x"])) or {"f": made[0]}, {"x": FIELD})
    expected = f(FIELD)
    assert made[0].dims == expected.dims
    np.testing.assert_array_equal(results["f"][0].value, expected[0])
    for dim, coords in made[0].coords.items():
        np.testing.assert_array_equal(coords.astype(expected[dim].dtype), expected[dim])


@pytest.mark.parametrize(
    "f",
    [lambda x: x.sel(log=5e-8), lambda x: x.sel(log=slice(0, 1), method="nearest")],
    ids=["cell", "slice"],
)
def test_sel_refuses_what_xarray_does(f):
    with pytest.raises((KeyError, ValueError)):
        tailrace.evaluate(lambda a: {"f": f(a["x"])}, {"x": FIELD})
