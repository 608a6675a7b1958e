"""A solver that pickles itself for a checkpoint stores what it has declared, too."""

import pickle

import numpy as np

from tailrace import Block, Particles
from tests.system import ROOT


def test_a_declaration_that_an_earlier_release_has_pickled_still_loads():
    stored = pickle.loads((ROOT / "tests/unit/samples/declaration-0.7.0.pickle").read_bytes())
    coords = {"x": np.arange(4.0)}
    assert stored["phi"] == Block((4,), (0,), (2,), "float32", dims=("x",), coords=coords, units="m")
    particles = Particles({"x": "f8", "id": "u8"}, units={"x": "m"}, every=2)
    assert stored["e"].cell(1, 2) == particles.cell(1, 2)
