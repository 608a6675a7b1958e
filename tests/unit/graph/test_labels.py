"""Axis names, coordinates and units: as ranks declare them, and as they follow an analysis."""

import msgspec
import numpy as np
import pytest
import xarray as xr

import tailrace
from tailrace import Block
from tailrace.protocol.arrays.assembly import assemble
from tailrace.protocol.arrays.labels import Labels
from tests.unit.harness import Simulation, grid

DIMS = ("r", "theta", "species")
R, THETA, SPECIES = np.geomspace(0.5, 1, 7), np.linspace(3, -3, 7), ["electron", "ion", "neon"]
COORDS = {"r": R, "theta": THETA, "species": SPECIES}
DATA = np.random.default_rng(0).normal(size=(3, 7, 7, 3))
SPLITS = ([1, 4], [5], [2])
UNITS = {"phi": "V", "r": "m"}
TWIN = xr.DataArray(DATA, COORDS, ("time", *DIMS))


def blocks(shape=DATA.shape[1:], splits=SPLITS, **labels):
    """Each rank's block, as the scheduler receives it. A label may be a function of the rank's slices."""
    declared = []
    for box in grid(shape, splits).values():
        place = [slice(*span) for span in box]
        own = {name: value(place) if callable(value) else value for name, value in labels.items()}
        block = Block(shape, [s.start for s in place], [s.stop - s.start for s in place], "f8", **own)
        declared.append(msgspec.msgpack.decode(msgspec.msgpack.encode(block), type=Block))
    return declared


def labels_of(declared):
    return assemble([{"phi": block} for block in declared])["phi"].labels


LABELS = labels_of(blocks(dims=DIMS, coords=COORDS, units=UNITS))


@pytest.fixture
def sim():
    sim = Simulation({"phi": DATA}, SPLITS)
    sim.layouts["phi"] = msgspec.structs.replace(sim.layouts["phi"], labels=LABELS)
    return sim


@pytest.mark.parametrize(
    "labels",
    [
        {"coords": COORDS, "units": UNITS},
        {"coords": lambda place: {d: COORDS[d][s] for d, s in zip(DIMS, place, strict=True)}, "units": UNITS},
        {"coords": COORDS | {"r": ("r", R, {"units": "m"}), "species": np.array(SPECIES, "S")}, "units": "V"},
        {"coords": xr.Coordinates(COORDS | {"r": xr.Variable("r", R, {"units": "m"})}), "units": "V"},
    ],
)
def test_coordinates_may_be_given_whole_or_as_shares_and_in_xarrays_spellings(labels):
    coords = {dim: tuple(values) for dim, values in COORDS.items()}
    assert labels_of(blocks(dims=DIMS, **labels)) == Labels(DIMS, coords, "V", {"r": "m"})


def test_most_ranks_send_no_coordinates():
    coords = dict.fromkeys("xyz", np.linspace(0, 1, 2048))
    declared = blocks((2048,) * 3, (8, 8, 8), dims=tuple("xyz"), coords=coords)
    sizes = sorted(len(msgspec.msgpack.encode(block)) for block in declared)
    assert sizes[-23] < 300 and sizes[-1] < 3 * 256 * 9 + 300
    assert labels_of(declared).coords["y"] == tuple(coords["y"])


def last(place):
    return all(s.start for s in place)


def test_one_rank_may_state_the_units_for_all():
    assert labels_of(blocks(units=lambda place: "V" if last(place) else None)).units == "V"


def test_ranks_may_differ_by_rounding():
    declared = blocks(dims=DIMS, coords=lambda place: {"r": R.astype("f4" if last(place) else "f8")})
    assert labels_of(declared).coords["r"] == tuple(R)


@pytest.mark.parametrize(
    ("labels", "message"),
    [
        ({"dims": lambda place: None if last(place) else DIMS}, "disagree on the dims.*None on ranks 7, 11"),
        ({"units": lambda place: "kV" if last(place) else "V"}, "disagree on the units"),
        ({"dims": DIMS, "coords": lambda place: None if last(place) else COORDS}, "axes with coords"),
        ({"dims": DIMS, "coords": lambda place: {"r": R + 0.01 * last(place)}}, "rank 7 and rank 4"),
        ({"dims": DIMS, "coords": lambda place: {"species": ["e", "i", "xy"[last(place)]]}}, "differ"),
        ({"dims": DIMS, "units": {"rho": "m"}}, "neither it nor among its dims"),
        ({"dims": DIMS[:2]}, "each of the 3 axes"),
        ({"dims": ("r", "r", "z")}, "different name"),
        ({"dims": ("time", "r", "z")}, "leave 'time' out"),
        ({"dims": ("r", "\udc80", "z")}, "surrogate"),
        ({"dims": (0, 1, 2)}, "names"),
        ({"coords": COORDS}, "names in `dims`"),
        ({"dims": DIMS, "coords": {"r": np.arange(9)}}, "ghost cells"),
        ({"dims": DIMS, "coords": {"r": np.ones((7, 7))}}, "static array"),
        ({"dims": DIMS, "coords": {"r": R * np.nan}}, "finite"),
        ({"dims": DIMS, "coords": {"r": np.ma.masked_less(R, 0.6)}}, "finite"),
        ({"dims": DIMS, "coords": {"r": ("theta", R)}}, "along that axis"),
        ({"units": 3}, "is text"),
        ({"shape": (70_000,), "splits": (1,), "dims": "x", "coords": {"x": range(70_000)}}, "static array"),
    ],
)
def test_labels_that_are_wrong_or_that_differ_between_ranks_are_refused(labels, message):
    with pytest.raises((TypeError, ValueError), match=message):
        labels_of(blocks(**labels))


def test_copies_of_a_scalar_or_a_coordinate_are_left_to_the_lowest_rank():
    def declaration(rank):
        return {
            "dt": Block((), (), (), float),
            "r": Block((7,), (0,), (7,), float),
            "mesh": Block((4, 7), (2 * (rank // 2), 0), (2, 7), float, static=True),
        }

    layouts = assemble([declaration(rank) for rank in range(4)])
    assert {name: layout.blocks.ranks.tolist() for name, layout in layouts.items()} == {
        "dt": [0],
        "r": [0],
        "mesh": [0, 2],
    }


def test_a_field_that_every_rank_claims_whole_is_still_a_mistake():
    with pytest.raises(ValueError, match="overlap"):
        assemble([{"phi": Block((4, 4), (0, 0), (4, 4), float)}] * 2)


@pytest.mark.parametrize(
    "f",
    [
        lambda x: x.sel(r=slice(0.7, 1.0)),
        lambda x: x.sel(r=slice(None, 0.8, 2), theta=slice(2, -1)),
        lambda x: x.sel(theta=1.0, species="ion"),
        lambda x: x.sel({"species": ["neon", "electron"], "theta": [0, 3]}),
        lambda x: x.sel(r=[0.6, 0.97], theta=0.5, method="nearest"),
        lambda x: x.isel(r=[5, 1], theta=slice(None, None, -2), species=0),
        lambda x: x.isel(time=slice(1, None), r=R > 0.7),
        lambda x: abs(x).mean("theta").sel(r=slice(0.7, 1.0)).max(("species",)),
        lambda x: x.transpose("time", "species", "r", "theta").sel(r=0.5).cumsum("theta"),
        lambda x: (x - x.mean("theta")).sel(species="ion").std(dim="r"),
    ],
)
def test_selections_give_xarrays_values_and_labels_and_read_only_what_they_need(sim, f):
    virtual, expected = f(sim["phi"]), f(TWIN)
    np.testing.assert_allclose(sim.values(virtual), expected)
    assert virtual.dims == expected.dims
    assert virtual.labels.coords == {dim: tuple(expected[dim].values) for dim in expected.dims[1:]}
    needed = np.zeros(DATA.shape[1:], bool)
    for place in np.ndindex(needed.shape):
        poisoned = TWIN.copy()
        poisoned[:, *place] = 1e9
        needed[place] = not np.array_equal(f(poisoned), expected)
    np.testing.assert_array_equal(sim.mask(virtual, "phi"), needed)


@pytest.mark.parametrize(
    "f",
    [
        lambda x, a: np.sum(x, (a("r"), -1)),
        lambda x, a: np.gradient(x, R, axis=a("r")),
        lambda x, a: np.fft.irfft(np.fft.rfft(x, axis=a("theta")), 7, a("theta")),
        lambda x, a: np.fft.fftn(x, axes=[a("r"), a("theta")]),
        lambda x, a: np.flip(np.roll(x, 1, a("theta")), a("r")),
        lambda x, a: np.moveaxis(x, a("r"), a("theta")) + x.swapaxes(a("r"), a("theta")),
        lambda x, a: np.concatenate([x, np.diff(x, axis=a("r"))], a("r")),
        lambda x, a: np.trapezoid(x, R, axis=a("r")) + np.median(x, a("r")) + x.argmax(a("r")),
        lambda x, a: np.tensordot(x, R, (a("r"), 0)) + np.average(x, a("r"), R),
        lambda x, a: np.cross(x, x**2, axis=a("species")) * np.size(x, a("r")),
        lambda x, a: np.pad(x, {a("theta"): 2}, "wrap").take([0, 8], a("theta")),
        lambda x, a: np.maximum.reduce(x, axis=a("r")) + np.vecdot(x, x, axis=a("r")),
    ],
)
def test_a_name_serves_wherever_an_axis_is_taken(sim, f):
    by_name = f(sim["phi"], str)
    numbered = f(sim["phi"].labelled(None), TWIN.get_axis_num)
    np.testing.assert_array_equal(sim.values(by_name), sim.values(numbered))


@pytest.mark.parametrize(
    ("f", "dims", "r", "units"),
    [
        (lambda x: x - x.lag(1), DIMS, R, "V"),
        (lambda x: x * 1000, DIMS, R, None),
        (lambda x: tailrace.derivative(x), DIMS, R, None),
        (lambda x: x.var("theta", keepdims=True), DIMS, R, None),
        (lambda x: np.where(x > 0, x, 0).astype("f4").mean("species"), DIMS[:2], R, "V"),
        (lambda x: x[:, ::-2, None, 0], ("r", None, "species"), R[::-2], "V"),
        (lambda x: x[:, [4, 0]], DIMS, R[[4, 0]], "V"),
        (lambda x: x[:, [4, 0], [1, 2]], (None, "species"), None, "V"),
        (lambda x: x[:, 1:] - x[:, :-1], DIMS, None, "V"),
        (lambda x: np.diff(x, axis="r"), DIMS, R[1:], "V"),
        (lambda x: np.roll(x, 2, "r"), DIMS, np.roll(R, 2), "V"),
        (lambda x: np.roll(x, 1, "r") - np.roll(x, -1, "r"), DIMS, R, "V"),
        (lambda x: np.fft.fft(x, axis="r"), DIMS, None, None),
        (lambda x: np.sort(x, "r"), DIMS, None, "V"),
        (lambda x: np.pad(x, {"r": 1}, "wrap"), DIMS, None, "V"),
        (lambda x: x.reshape(-1, 7, 21), ("r", None), R, "V"),
        (lambda x: x @ np.ones((3, 2)), ("r", "theta", None), R, None),
        (lambda x: np.einsum("tij,tji->ti", x[..., 0], x[..., 1].labelled(None)), ("r",), R, None),
        (lambda x: x[:, :, None, 0, 0] * x[:, None, :, 0, 0], (None, None), None, None),
        (lambda x: x.window(2), ("window", *DIMS), R, "V"),
        (lambda x: x.map(lambda step: step.T), (None,) * 3, None, None),
        (lambda x: x.map(abs).labelled(x.labels), DIMS, R, "V"),
    ],
)
def test_labels_follow_an_operation_or_are_dropped(sim, f, dims, r, units):
    labels = f(sim["phi"]).labels
    assert (labels.dims, labels.units) == (dims, units)
    assert (labels.coords.get("r"), labels.coord_units) == (
        (None, {}) if r is None else (tuple(r), {"r": "m"})
    )


def test_an_array_with_fewer_axes_is_lined_up_by_their_names(sim):
    x = sim["phi"]
    weights = xr.DataArray(np.outer(range(3), R), dims=("species", "r"))
    np.testing.assert_allclose(
        sim.values(x * weights / x.max(("theta", "species"))), TWIN * weights / TWIN.max(("theta", "species"))
    )


@pytest.mark.parametrize(
    ("f", "message"),
    [
        (lambda x: x.mean("zeta"), "the axes are .'time', 'r'"),
        (lambda x: x.mean("time"), "time axis"),
        (lambda x: x.sel(r=0.9), 'the nearest is 0.89.*method="nearest"'),
        (lambda x: x.sel(r=0.9, method="nearest", tolerance=1e-3), "no coordinate"),
        (lambda x: x.sel(r=slice(1.0, 0.9)), "must run the same way"),
        (lambda x: x.sel(r=slice(x.time, 1)), "plain numbers"),
        (lambda x: x.sel(species="argon"), "no coordinate 'argon'"),
        (lambda x: x.sel(time=slice(1, 2)), "isel"),
        (lambda x: np.roll(x, 2, "r").sel(r=slice(0.6, 0.9)), "not numbers in order"),
        (lambda x: np.sort(x, "r").sel(r=0.5), "has no coordinates"),
        (lambda x: x.mean("r") + x.mean("theta"), r"labelled\(None\)"),
        (lambda x: x[:, 1:].labelled(x.labels), "do not fit"),
    ],
)
def test_mistakes_with_labels_name_the_way_out(sim, f, message):
    with pytest.raises((LookupError, TypeError, ValueError), match=message):
        f(sim["phi"])


def test_a_compiled_analysis_carries_the_labels_of_each_array_in_its_value(sim):
    profile = sim["phi"].sel(r=slice(0.7, None)).mean(("theta", "species"))
    labels = Labels(("r",), {"r": tuple(R[3:])}, "V", {"r": "m"})
    assert sim.compile(profile).labels == {"": labels}
    parts = profile.map(lambda step: {"half": step / 2, "top": step.max()}).labelled(profile.labels, "half")
    assert sim.compile(parts).labels == {"half": labels}
    assert sim.compile(parts["half"]).labels == {"": labels}
    assert sim.compile(parts["top"]).labels == {}


def test_what_the_refusal_of_a_time_suggests_gives_the_mean_of_the_chosen_steps():
    def recipe(arrays):
        with pytest.raises(ValueError, match="not known") as refusal:
            arrays["x"].sel(time=slice(100, None))
        suggested = str(refusal.value).partition(" as in ")[2].partition(" for the mean")[0]
        return {"mean": eval(suggested, {"tailrace": tailrace, "x": arrays["x"]})}

    assert tailrace.evaluate(recipe, {"x": np.arange(111.0)})["mean"][-1].value == pytest.approx(105)


def test_one_rank_may_state_the_unit_of_a_column_for_all():
    def columns(*units):
        declared = [tailrace.Particles({"x": "f4", "v": "f8"}, own) for own in units]
        return assemble([{"e": own.cell(rank, len(units))} for rank, own in enumerate(declared)])["e"].columns

    assert [column.unit for column in columns(None, {"v": "m/s"}, {"x": "m"})] == ["m", "m/s"]
    with pytest.raises(ValueError, match="disagree on the unit of the column 'x' of 'e'"):
        columns({"x": "cm"}, None, {"x": "m"})
