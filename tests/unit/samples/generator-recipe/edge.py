"""The recipe behind the sample `generator-0.7.0`, whose state holds a generator. An edit would void it."""

import dask
import dask.array as da
import numpy as np

import tailrace

RNG = np.random.default_rng(1)


def draw(rng):
    return rng, rng.random()


def step(state, _):
    state, output = dask.delayed(draw, nout=2)(state)
    return state, da.from_delayed(output, (), float)


def analyses(arrays):
    return {"drawn": tailrace.scan(step, RNG, arrays["u"])}
