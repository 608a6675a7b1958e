"""A Pint registry travels by name, or is refused with its quantities."""

import pickle

import pint
import pytest

import tailrace
from tailrace.executor import packing
from tailrace.executor.copies.taking import Copy, CopyError


def copied(value):
    return Copy([value], "it").open().value(0)


def test_a_default_registry_becomes_the_one_that_quantities_take():
    units = pint.UnitRegistry()
    with units.context("sp"):  # Use fills a registry's tables, which must not count.
        (1 * units.Mm).to("kHz")
    make, length, application = units.Quantity, 2 * units.Gm, pint.get_application_registry()
    total = copied(lambda: length + make(1, "m") + units.m * 1 + application.m * 1 + pint.Quantity(1, "m"))
    assert total().to("m").magnitude == pytest.approx(2e9 + 4, abs=1e-3)


CHANGES = {
    "default_system": lambda units: setattr(units, "default_system", "cgs"),
    "definitions": lambda units: units.define("rho_s = 0.002 * meter"),
    "enabled contexts": lambda units: units.enable_contexts("sp"),
    "contexts": lambda units: units.add_context(pint.Context("plasma")),
    "auto_reduce_dimensions": lambda units: setattr(units, "auto_reduce_dimensions", True),
    "preprocessors": lambda units: units.preprocessors.append(str.lower),
}


@pytest.mark.parametrize("difference", CHANGES)
def test_any_other_is_refused_with_its_quantities(difference):
    CHANGES[difference](units := pint.UnitRegistry())
    for value in units, units.m, 2 * units.m, units.Quantity:
        with pytest.raises(CopyError, match=rf"in its {difference}\. .*import_on_workers"):
            Copy([value], "it")
    with pytest.raises(TypeError, match=f"the state cannot be pickled: .* in its {difference}"):
        packing.pack(2 * units.m, "the state")


def test_so_is_code_that_would_use_it_as_the_application_registry(monkeypatch):
    monkeypatch.setattr(pint.get_application_registry(), "_registry", pint.UnitRegistry(system="cgs"))
    with pytest.raises(CopyError, match="default_system"):
        Copy([lambda: pint.Quantity(2, "km").to_base_units()], "it")


def test_one_that_the_workers_import_keeps_its_quantities(module):
    own = module("import pint\nunits = pint.UnitRegistry(system='cgs')\nunits.define('rho = 3 * meter')")
    tailrace.import_on_workers(own)
    units, length = own.units, 2 * own.units.krho
    assert copied(lambda: (length + 1 * units.m).to_base_units().magnitude)() == pytest.approx(600_100)
    state = pickle.loads(packing.pickled((length, units.rho), "the state"))
    assert (state[0] + 1 * state[1]).to_base_units().magnitude == pytest.approx(600_300)
