"""Pint's quantities work together on the workers only if they have one registry there."""

import numpy as np
import pint

import tailrace
from tests.system import PATIENCE_S


def first_value(cluster, client, analyse):
    blocks = {"u": tailrace.Block((2,), (0,), (2,), "f8")}
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks) as bridge:
        job = client.submit({"x": analyse(client.array("u", PATIENCE_S)[:, 0])})
        assert bridge.wait_for_analysis(PATIENCE_S)
        bridge.put({"u": np.zeros(2)})
        return next(job.results("x", timeout=PATIENCE_S)).value


def test_a_state_and_a_constant_have_the_same_registry(cluster, client):
    joule = 1.0 * pint.UnitRegistry().joule

    def add(state, _):
        energy = state["energy"] + joule
        return {"energy": energy}, energy.magnitude

    assert first_value(cluster, client, lambda x: tailrace.scan(add, {"energy": 0 * joule}, x)) == 1


def test_so_do_a_constant_and_the_registry_that_a_function_names(cluster, client):
    units = pint.UnitRegistry()
    joule = 1.0 * units.joule

    def heat(_):
        return (joule + 1.0 * units.joule).magnitude

    assert first_value(cluster, client, lambda x: x.apply(heat, shape=(), dtype=float)) == 2
