"""A dict's calls mean the same when the cluster makes them again on other blocks."""

import pickle

import numpy as np
import pytest
from msgspec.structs import replace

from tailrace.campaign import submitted, transcripts
from tailrace.protocol.arrays.labels import Labels
from tests.unit.harness import Simulation

PHI = np.random.default_rng(0).random((2, 6, 6))
RADIUS = np.linspace(1, 2, 6)


def square_grid(splits):
    """It also serves as its run, of which a transcript needs only the id and the layouts."""
    sim = Simulation({"phi": PHI}, splits)
    sim.layouts["phi"] = replace(sim.layouts["phi"], labels=Labels(("r", "z"), {"r": tuple(RADIUS.tolist())}))
    sim.id = "run"
    return sim


def in_next_leg(analysis):
    phi = transcripts.noted_arrays(square_grid((2,)))["phi"]
    transcript, sim = transcripts.transcript_of({"x": analysis(phi)}), square_grid((3, 2))
    return sim, transcripts.replay(transcript, {"phi": sim["phi"]})["x"]


@pytest.mark.parametrize(
    "analysis, expected",
    [
        (lambda phi: phi * phi.coords["r"], PHI * RADIUS[:, None]),
        (lambda phi: np.cos(phi.coords["r"]) + phi, PHI + np.cos(RADIUS)[:, None]),
        (lambda phi: phi.mean(("r", "z"), where=phi.coords["r"] > 1.5), PHI[:, 3:].mean(axis=(1, 2))),
    ],
)
def test_coordinates_keep_their_axis(analysis, expected):
    sim, replayed = in_next_leg(analysis)
    np.testing.assert_allclose(sim.values(replayed), expected)


def test_so_do_those_that_a_recipe_takes_from_outside():
    sim = square_grid((2,))
    radius = sim["phi"].coords["r"]
    recipe = pickle.loads(submitted.pack(lambda arrays: {"x": arrays["phi"] * radius}))
    np.testing.assert_allclose(sim.values(recipe({"phi": sim["phi"]})["x"]), PHI * RADIUS[:, None])


def test_coordinates_that_were_taken_as_fixed_still_fail_a_shifted_step():
    sim, replayed = in_next_leg(lambda phi: phi * phi.coords["r"])
    assert sim.compile(replayed).fixed_axes == ("r",)
