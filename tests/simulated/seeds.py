"""Gives each seed a test of its own, so that no test grows long and a failure names its seed."""

import pytest


def mostly_slow(seeds, quick=2):
    """Returns the seeds as pytest's parameters. All but the first `quick` are marked as slow."""
    return [*seeds[:quick], *(pytest.param(seed, marks=pytest.mark.slow) for seed in seeds[quick:])]
