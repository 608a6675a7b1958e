"""The particles of a simulated run: a pure function of the step, whose sums expose a lost or doubled row.

Nearly all of them are on one rank, which changes every few steps. Their number jumps tenfold, and now and
then a step is a flood that no worker with little memory has room for.
"""

import random
from functools import lru_cache

import numpy as np

import tailrace

DECLARED = tailrace.Particles({"w": "i8", "v": "i8", "u": "f4"})
GRANTED_ROWS = 2
"""Replaces the real grant, so that few rows are an excess."""
MOST_ROWS, FLOOD_ROWS = 40, 4000
LEAST_DATA_BYTES = 60_000
"""Room for data with which every step but a flood fits, though a backlog has to wait on the ranks."""


def is_flood(step):
    return step % 29 == 17


@lru_cache(64)
def by_rank(size, step, total):
    """Each rank's columns. All of "w" adds up to the total, and so does "v" where "u" is positive."""
    rng = random.Random(step)
    count = FLOOD_ROWS if is_flood(step) else rng.choice([1, MOST_ROWS // 10, MOST_ROWS, MOST_ROWS])
    columns = {"w": np.arange(count) ** 2 + 1, "v": np.arange(count) * 7 + 3, "u": np.ones(count, "f4")}
    columns["u"][1::3] = -1
    columns["w"][0] += total - columns["w"].sum()
    columns["v"][0] += total - columns["v"][columns["u"] > 0].sum()
    hot = step // 5 % size
    owners = np.array([hot if rng.random() < 0.8 else rng.randrange(size) for _ in range(count)])
    return [{name: values[owners == rank] for name, values in columns.items()} for rank in range(size)]
