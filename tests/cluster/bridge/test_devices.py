"""Arrays on a device. The test device of `array-api-strict` refuses to be read by NumPy, as a GPU does."""

import time

import array_api_strict as xp
import numpy as np
import pytest
from numpy.testing import assert_equal

import tailrace
from tests.cluster.playing import published

DEVICE = xp.Device("device1")
SHAPE = (32, 48, 16)


@pytest.fixture
def transfers(monkeypatch):
    """Has the test device call itself a GPU, and lists the bytes of each copy to the host."""
    kind, sizes = type(xp.asarray(0)), []
    export = kind.__dlpack__

    def to_host(array, dl_device=None, **options):
        if dl_device != (1, 0):
            raise BufferError("it is on a GPU")
        sizes.append(array._array.nbytes)
        return export(xp.asarray(array, copy=True), **options)

    monkeypatch.setattr(kind, "__dlpack_device__", lambda _: (2, 0))
    monkeypatch.setattr(kind, "__dlpack__", to_host)
    return sizes


def on_device(values):
    return xp.asarray(np.array(values).tolist(), dtype=getattr(xp, values.dtype.name), device=DEVICE)


def fields(dtype):
    """Quiet ones, one with tied peaks, one that fires, and those with the values that a GPU may confuse."""
    random = np.random.default_rng(0)
    steps = random.uniform(-1, 1, (8, *SHAPE)).astype(dtype)
    steps[1, 3, 4, 5] = steps[1, 9, 1, 1] = 2
    steps[2, 7, 7, 7], steps[3, 1, 2, 3], steps[4, 5, 5, 5] = 9, np.nan, -np.inf
    steps[5] = np.where(steps[5] > 0, 0.0, -0.0)
    steps[6], steps[7] = steps[6] * np.finfo(dtype).tiny, np.maximum(steps[7], 0)
    return steps


def run(cluster, client, declared, analyses, steps):
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=declared) as bridge:
        job = client.submit(analyses(client.arrays()))
        for arrays in steps:
            assert bridge.wait_for_analysis(60)
            bridge.put(arrays)
    results = published(job)
    assert {result.status for own in results.values() for result in own} == {"ok"}
    return {name: [repr(result.value) for result in own] for name, own in results.items()}, results


ANALYSES = {
    "summaries": lambda x: {
        "above": tailrace.alert(x, above=5),
        "both": tailrace.alert(x[:, 2:20], above=5, below=0),
        "magnitude": tailrace.alert(abs(x), above=1.5),
        "max": x[:, :, :8].max(axis=(1, 2, 3)),
        "min": x[:, 20:].min(axis=(1, 2, 3)),
    },
    "cuts": lambda x: {
        "plane": x[:, 3],
        "strided": x[:, ::5, 1::7, 2],
        "listed": x[:, [30, 2, 17], 5:9],
        "two lists": x[:, [1, 4]][:, :, [40, 0, 7]],
        "narrow": x[:, 8:10].astype("float16"),
        "packed": x.packed()[:, 12],
    },
    "whole": lambda x: {"sum": (x * x).sum(axis=(2, 3)), "all": x},
}


@pytest.mark.parametrize(
    ("name", "dtype"),
    [("summaries", "float32"), ("summaries", "float64"), ("cuts", "float32"), ("whole", "float64")],
)
def test_results_are_those_of_the_same_values_on_the_host(cluster, client, transfers, name, dtype):
    declared, steps = {"x": tailrace.Block(SHAPE, (0, 0, 0), SHAPE, dtype)}, fields(dtype)
    (host_texts, host), (device_texts, device) = (
        run(
            cluster,
            client,
            declared,
            lambda arrays: ANALYSES[name](arrays["x"]),
            [{"x": put(x)} for x in steps],
        )
        for put in (np.asarray, on_device)
    )
    assert device_texts == host_texts
    for analysis in host if name != "summaries" else ():
        assert_equal(*([result.value for result in own[analysis]] for own in (host, device)))
    assert transfers


def test_only_the_contract_reaches_the_host(cluster, client, transfers):
    halves = [tailrace.Block(SHAPE, (start, 0, 0), (16, 48, 16), "float32") for start in (0, 16)]
    field = fields("float32")[0]

    def analyses(arrays):
        return {"hot": tailrace.alert(arrays["x"], above=5), "line": arrays["x"][:, 3, 4]}

    declared = {"x": halves, "unread": tailrace.Block(SHAPE, (0, 0, 0), SHAPE, "float32")}
    step = {"x": on_device(field.reshape(2, 16, 48, 16)), "unread": on_device(field)}
    _, results = run(cluster, client, declared, analyses, [step])
    assert transfers == [16 * 4]
    assert_equal(results["line"][0].value, field[3, 4])
    assert results["hot"][0].value.index == np.unravel_index(field.argmax(), SHAPE)


def test_statics_and_particles_are_copied_and_a_wrong_type_is_refused(cluster, client, transfers):
    values = np.arange(4.0)
    declared = {
        "weight": tailrace.Block((4,), (0,), (4,), "float64", static=True),
        "x": tailrace.Block((4,), (0,), (4,), "float64"),
        "ions": tailrace.Particles({"v": "float64"}),
    }
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=declared) as bridge:
        arrays = client.arrays()
        job = client.submit({"x": arrays["x"] * arrays["weight"], "v": arrays["ions"]["v"].sum(axis=1)})
        assert bridge.wait_for_analysis(60)
        step = {"weight": on_device(values), "x": on_device(values), "ions": {"v": on_device(values)}}
        with pytest.raises(TypeError, match="'x' has dtype float32, but its block has dtype float64"):
            bridge.put(step | {"x": on_device(values.astype("float32"))})
        bridge.put(step)
    assert_equal({name: own[0].value for name, own in published(job).items()}, {"x": values**2, "v": 6})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 11404")
def test_a_put_keeps_its_bound_behind_queued_kernels(cluster, client, transfers, monkeypatch):
    kind, block = type(xp.asarray(0)), tailrace.Block((4,), (0,), (4,), "float64")
    to_host = kind.__dlpack__

    def after_the_kernels(array, **options):
        time.sleep(0.5)
        return to_host(array, **options)

    monkeypatch.setattr(kind, "__dlpack__", after_the_kernels)
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays={"x": block}, put_timeout=0.2) as bridge:
        client.submit({"x": client.array("x")})
        if not bridge.wait_for_analysis(60):
            pytest.fail("no job has started")
        bridge.put({"x": on_device(np.ones(4))})
        assert bridge.statistics().worst_stall_s <= 0.2
