"""A function for `map` or `scan` gives what it would give on NumPy arrays, or is refused."""

import operator
import random
from contextlib import suppress

import dask.array as da
import numpy as np
import pytest

from tailrace import scan
from tests.unit.harness import Simulation

DATA = np.array([[[0.0, 1, 2, 3], [4, 5, 6, 10]]])
CUBE = np.arange(48.0).reshape(3, 4, 4)


def write_to_the_interior(a):
    slope = np.zeros_like(a)
    inner = slope[:, 1:-1]
    inner[:] = a[:, 2:] - a[:, :-2]
    return slope.sum()


def write_by_two_indices(a):
    a = a.copy()
    a[1][3] = 0
    return a.sum()


def write_to_each_row(a):
    for row in (a := a.copy()):
        row -= row.mean()
    return a.max()


def write_to_a_view_of_a_view(a):
    (a := a.copy())[:, 1:][1:][0] = 0
    return a.sum()


def write_to_the_transpose(a):
    (a := a.copy()).T[0] = 0
    return a.sum()


def writes_that_dask_honours(a):
    a, unused = a.copy(), np.ones_like(a)
    a[:, 1:-1] += a[:, 2:]
    unused[0] = 2
    unused *= 3
    unused[:, 1:] += a[:, 1:]
    first, second = np.zeros_like(a), np.zeros_like(a)
    first += a
    second += a**2
    a = a + second
    total = before = a.sum()
    total += 1
    edge = a[0] * 1
    edge -= before
    term = a[0] + 1
    for k in 1, 2, 3:  # The last term is never used.
        edge += term
        term *= a[1] / k
    return edge.dot(other=edge) if hasattr(edge, "dask") else edge.dot(edge)


def write_by_another_name(a):
    a = alias = a.copy()
    alias /= a.max()
    return a.sum()


@pytest.mark.parametrize(
    "f",
    [
        write_to_the_interior,
        write_by_two_indices,
        write_to_each_row,
        write_to_a_view_of_a_view,
        write_to_the_transpose,
        write_by_another_name,
    ],
)
def test_a_write_inside_map_counts_or_is_refused(f):
    sim = Simulation({"x": DATA}, (1, 2))
    with suppress(TypeError):
        np.testing.assert_allclose(sim.values(sim["x"].map(f)), [f(DATA[0])])


@pytest.mark.parametrize(
    "derive",
    [
        lambda a: a.astype("float64"),
        lambda a: +a,
        lambda a: a.flatten(),
        lambda a: a.repeat(1),
        lambda a: np.append(a, []),
        lambda a: np.array(a, like=a),
        lambda a: np.concatenate([a]),
        lambda a: np.delete(a, [], 0),
        lambda a: np.meshgrid(a)[0],
        lambda a: np.pad(a, 0),
        lambda a: np.tile(a, 1),
        lambda a: np.where(True, a, 0),
        lambda a: a.astype("float64", copy=False),
        lambda a: np.asarray(a, like=a),
        lambda a: np.atleast_1d(a),
    ],
)
def test_a_write_reaches_the_operand_of_an_idle_call_only_if_it_would_in_numpy(derive):
    def clipped_part(line):
        floored = derive(line := line + 0)
        floored[floored < 6] = 0
        return (line - floored).sum()

    sim = Simulation({"x": DATA[:, 1]}, (2,))
    assert sim.values(sim["x"].map(clipped_part)) == [clipped_part(DATA[0, 1])]


@pytest.mark.parametrize(
    "view",
    [
        lambda a: np.einsum("ii->i", a),
        lambda a: np.einsum(a, [0, 1], [1, 0]),
        np.diag,
        lambda a: np.broadcast_arrays(a[0], a + 1)[0],
        lambda a: np.atleast_3d(a, 0)[0],
        lambda a: np.lib.stride_tricks.sliding_window_view(a, (2, 2)),
        lambda a: a.conj(),
    ],
)
def test_a_functions_view_sees_a_later_write_or_is_refused(view):
    def f(step, taken=view):
        viewed = taken(a := step + 1)
        a[0, 0] = -100
        return viewed.sum()

    def of_a_copy(step):
        return f(step, lambda a: view(a).copy())

    sim = Simulation({"x": CUBE}, (2, 2))
    assert sim.values(sim["x"].map(of_a_copy)) == [*map(of_a_copy, CUBE)]
    with suppress(TypeError):
        assert sim.values(sim["x"].map(f)) == [*map(f, CUBE)]


@pytest.mark.parametrize(
    ("write", "may_refuse"),
    [
        (lambda a: np.clip(a, 0, 1, a), False),
        (lambda a: (np.greater(a, 3, out=a), np.add(a, a, out=a)), False),
        (lambda a: np.einsum("ij->i", a).__setitem__(0, 0), False),
        (lambda a: np.diag(a[0]).__setitem__(0, 0), False),
        (lambda a: np.sum(a + 1, 0, None, a[0]), True),
        (lambda a: np.einsum("ij->ji", 2 * a, out=a), True),
        (lambda a: (a.__setitem__(0, np.nan), np.nan_to_num(a, False)), True),
    ],
)
def test_a_function_writes_to_its_argument_only_if_it_would_in_numpy(write, may_refuse):
    def f(step):
        write(a := step + 1)
        return a.sum()

    sim = Simulation({"x": CUBE}, (2, 2))
    with suppress(*[TypeError] * may_refuse):
        assert sim.values(sim["x"].map(f)) == [*map(f, CUBE)]


def test_nan_to_num_may_work_in_place_on_an_array_that_is_not_used_again():
    def f(step):
        return np.nan_to_num(np.where(step > 3, step, np.nan), 0).sum()

    sim = Simulation({"x": CUBE}, (2, 2))
    assert sim.values(sim["x"].map(f)) == [*map(f, CUBE)]


def test_so_may_einsum():
    def f(step):
        return np.einsum("ij,jk->ik", step, step, out=np.zeros_like(step)).sum()

    sim = Simulation({"x": CUBE}, (2, 2))
    assert sim.values(sim["x"].map(f)) == [*map(f, CUBE)]


def running_maximum(sim, initial):
    return scan(lambda top, now: (np.maximum(top, now),) * 2, initial, sim["x"].max(axis=1))


def test_a_scan_from_a_plain_zero_never_rounds_its_uint64_state():
    sim = Simulation({"x": np.array([[2**53 - 1], [2**60 + 1]], np.uint64)})
    small, large = sim.run(running_maximum(sim, 0))
    assert (small.status, small.value, large.status) == ("ok", 2**53 - 1, "failed")
    assert "np.uint64(0)" in large.reason
    assert list(map(int, sim.values(running_maximum(sim, np.uint64(0))))) == [2**53 - 1, 2**60 + 1]
    assert sim.values(running_maximum(sim, 0.0)) == [2.0**53 - 1, 2.0**60]


def test_large_ids_beside_a_state_of_floats_are_not_refused():
    def add_the_tracked(total, step):
        ids, density = step
        return (total + np.where(ids == 2**60 + 1, density, 0).sum(),) * 2

    sim = Simulation({"id": np.array([[2**60, 2**60 + 1]], np.uint64), "n": np.array([[3e19, 1e19]])})
    assert sim.values(scan(add_the_tracked, 0, (sim["id"], sim["n"]))) == [1e19]


def test_a_difference_of_unsigned_sums_from_a_plain_zero_does_not_wrap():
    sim = Simulation({"x": np.array([[5], [3]], np.uint32)})
    assert sim.values(scan(lambda before, now: (now, now - before), 0, sim["x"].sum(axis=1))) == [5, -2]


def test_a_small_count_from_a_plain_zero_does_not_round_a_uint64_output():
    sim = Simulation({"x": np.array([[2**60 + 1]], np.uint64)})
    (result,) = sim.run(scan(lambda count, now: (count + 1, count + now), 0, sim["x"].max(axis=1)))
    assert result.status == "failed" and "np.uint64(0)" in result.reason


def test_a_scan_can_keep_its_last_four_steps_from_plain_zeros():
    sim = Simulation({"x": np.arange(1.0, 7)[:, None]})
    oldest = scan(lambda last, now: ((now, *last[:-1]), last[-1] + 0 * now), (0.0,) * 4, sim["x"])
    np.testing.assert_array_equal(np.ravel(sim.values(oldest)), [0, 0, 0, 0, 1, 2])


def test_writes_that_mean_the_same_in_dask_are_not_refused():
    sim = Simulation({"x": DATA}, (1, 2))
    np.testing.assert_allclose(
        sim.values(sim["x"].map(writes_that_dask_honours)), [writes_that_dask_honours(DATA[0])]
    )


def test_a_function_that_uses_both_a_written_slice_and_its_array_is_refused():
    def both(a):
        row = (a := a.copy())[0]
        row[:2] = 7
        return row.sum() + a.sum()

    sim = Simulation({"x": DATA}, (1, 2))
    with pytest.raises(TypeError, match="has no views"):
        sim["x"].map(both)


VIEWS = [
    *(
        "{}[0]",
        "{}[1:]",
        "{}[::2]",
        "{}[..., 1::2]",
        "{}[..., -1]",
        "{}.T",
        "{}.real",
        "{}[:]",
        "{}[None]",
        "{}",
    ),
    *("np.flip({})", "np.swapaxes({}, 0, -1)", "np.real({})", "np.squeeze({})", "{}.swapaxes(0, -1)"),
]
COPIES = ["{}.copy()", "{} + 1", "{}[[0]]", "{}.flatten()", "np.roll({}, 0, 0)", "np.take({}, 0, axis=0)"]
WRITES = [
    *("{0} += 1", "{0} *= 3", "{0}[0] = -7", "{0}[..., -1:] += 5", "{0}[{0} > 4] = -3"),
    *("np.add({0}, 2, out={0})", "({0} + 1).cumsum(axis=0, out={0})"),
]


def random_function(seed):
    """Some views, copies and writes, and then the sums of two of the arrays. NumPy can run it."""
    choose, lines, arrays = random.Random(seed).choice, ["v0 = a + 1"], {"v0": CUBE + 1}
    for _ in range(5):
        name, new = (
            choose([name for name in arrays if arrays[name].ndim and arrays[name].size]),
            f"v{len(arrays)}",
        )
        kind = choose([VIEWS, VIEWS, COPIES, WRITES, WRITES])
        lines.append(("" if kind is WRITES else f"{new} = ") + choose(kind).format(name))
        exec(lines[-1], {"np": np}, arrays)
    lines.append(f"return {choose([*arrays])}.sum() + 1000 * {choose([*arrays])}.sum()")
    exec(text := "def f(a):\n    " + "\n    ".join(lines), scope := {"np": np, "__name__": "analyst"})
    return scope["f"], text


def test_random_views_and_writes_give_numpys_answer_and_are_refused_only_if_dask_may_differ():
    sim, needless = Simulation({"x": CUBE[None]}, (1, 2, 1)), []
    for f, text in map(random_function, range(300)):
        try:
            mapped = sim["x"].map(f)
        except TypeError:
            needless += [text] * bool(f(da.from_array(CUBE, 2)).compute(scheduler="sync") == f(CUBE))
        else:
            assert sim.values(mapped) == [f(CUBE)], text
    # A write behind a mask may change no cell that is used, and one write may undo another.
    assert len(needless) <= 6, "\n".join(needless)


@pytest.mark.parametrize("use", [operator.mul, lambda a, b: b - a, operator.gt, lambda a, b: a.clip(b)])
def test_an_operand_counts_as_it_was_on_its_line(use):
    def f(a):
        outcome = use(a, factor := np.array(1.0))
        factor *= 5
        return outcome.sum()

    sim = Simulation({"x": DATA}, (1, 2))
    assert sim.values(sim["x"].map(f)) == [f(DATA[0])]
