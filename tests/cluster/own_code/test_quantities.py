"""Pint's quantities work on the workers however the script has come by their registry."""

import numpy as np
import pint
import pytest

import tailrace
from tests.system import PATIENCE_S


@pytest.mark.parametrize("is_own", [False, True])
def test_the_application_registry_is_the_same_for_all_calls(cluster, client, monkeypatch, is_own):
    application = pint.get_application_registry()
    monkeypatch.setattr(application, "_registry", pint.UnitRegistry() if is_own else pint.LazyRegistry())
    units = application.get() if is_own else application
    units.define("gap = 2 m")
    width = 1 * units.gap

    def by_pint(x):
        return (pint.Quantity(np.sum(x), "m") / width).to("").magnitude

    def by_registry(x):
        return (x * units.m / width).to("").magnitude

    blocks = {"u": tailrace.Block((2,), (0,), (2,), "f8")}
    with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=blocks) as bridge:
        halved = client.array("u", PATIENCE_S)
        for function in by_pint, by_registry, by_pint:
            halved = halved.apply(function, shape=(), dtype=float)
        job = client.submit({"halved": halved})
        assert bridge.wait_for_analysis(PATIENCE_S)
        bridge.put({"u": np.full(2, 4.0)})
        assert next(job.results("halved", timeout=PATIENCE_S)).value == 1
