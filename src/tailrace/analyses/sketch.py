"""An incremental singular value decomposition whose vectors are split into chunks.

The basis holds the leading directions as rows, each as long as its singular value. A step stacks its
samples below them. The Gram matrix of that stack is small, and a sum over the chunks; its eigenvectors
say how each chunk mixes its own rows into the next basis. So only small matrices travel.

The last rows of the basis are probes: sums, with random signs, of all the directions that were dropped.
The square of a probe's overlap with any unit vector is, on average, the scatter that was dropped along it.
"""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.spectrum import decompose
from tailrace.analyses.tiles import TILE_ELEMENTS, tiles

PROBES = 2


class Tally(NamedTuple):
    samples: int
    steps_left_out: int
    kept: NDArray[np.float64]
    """The scatter along each direction of the basis."""
    dropped: float
    """The scatter along all the directions that did not fit."""
    missing: NDArray[np.float64]
    """An estimate of how much of that lies along each direction of the basis."""


class Turn(NamedTuple):
    tally: Tally
    mix: NDArray[Any] | None
    """Takes the stack to the next basis. None for a step that is left out."""
    weight: float
    """The step's share of all samples."""


def empty_tally(directions: int) -> Tally:
    return Tally(0, 0, np.zeros(directions), 0.0, np.zeros(directions))


def _stacks(
    basis: NDArray[Any], mean: NDArray[Any], samples: NDArray[Any]
) -> Iterator[tuple[slice, NDArray[Any]]]:
    """Tile by tile: the basis, the first sample less the mean, and the other samples less the first.

    Only differences enter, so a large background costs no digits.
    """
    basis, samples, mean = basis.reshape(len(basis), -1), samples.reshape(len(samples), -1), mean.ravel()
    first, height = len(basis), len(basis) + len(samples)
    room = np.empty((height, min(mean.size, TILE_ELEMENTS // height + 1)), mean.dtype)
    for (tile,) in tiles(mean.shape, room.shape[1]):
        stack = room[:, : mean[tile].size]
        stack[:first] = basis[:, tile]
        np.subtract(samples[0, tile], mean[tile], out=stack[first])
        if len(samples) > 1:
            np.subtract(samples[1:, tile], samples[0, tile], out=stack[first + 1 :], dtype=mean.dtype)
        yield tile, stack


@np.errstate(invalid="ignore", over="ignore")
def overlaps(basis: NDArray[Any], mean: NDArray[Any], samples: NDArray[Any]) -> NDArray[Any]:
    """One chunk's term of the stack's Gram matrix."""
    height = len(basis) + len(samples)
    gram = np.zeros((height, height), mean.dtype)
    for _, stack in _stacks(basis, mean, samples):
        gram += stack @ stack.conj().T
    return gram


@np.errstate(invalid="ignore", over="ignore")
def add_overlaps(first: NDArray[Any], *others: NDArray[Any]) -> NDArray[Any]:
    return sum(others, first)


def plan_turn(tally: Tally, gram: NDArray[Any]) -> Turn:
    if not np.isfinite(gram).all():
        return Turn(tally._replace(steps_left_out=tally.steps_left_out + 1), None, 0.0)
    directions = len(tally.kept)
    first = directions + PROBES
    new = len(gram) - first
    samples = tally.samples + new
    # The step adds the scatter of its samples about their own mean, and that between the two means.
    # Both are in one set of rows: each centred sample plus `pull` times the difference of the means.
    pull = math.sqrt(tally.samples / samples)
    centring = np.eye(len(gram))
    centring[first:, first + 1 :] -= (1 - pull) / new
    centring[first:, first] = pull
    centring, probes = np.delete(centring, range(directions, first), axis=0), centring[directions:first]
    values, rows = decompose(centring @ gram @ centring.T, samples)
    kept, dropped = values[:directions], tally.dropped + float(values[directions:].sum())
    leading, trailing = np.split(rows @ centring, [directions])
    probes = probes + np.random.default_rng(samples).choice([-1, 1], (PROBES, new)) @ trailing
    along = abs(leading @ gram @ probes.conj().T) / np.sqrt(np.where(kept, kept, 1))[:, None]
    tally = Tally(samples, tally.steps_left_out, kept, dropped, (along**2).mean(axis=1))
    return Turn(tally, np.vstack([leading, probes]), new / samples)


def next_basis(basis: NDArray[Any], mean: NDArray[Any], samples: NDArray[Any], turn: Turn) -> NDArray[Any]:
    """Overwrites the basis: it is this step's own copy, and its only other reader has led to `turn`."""
    if turn.mix is None:
        return basis
    turned: NDArray[Any] = np.require(basis, requirements=["C", "W"]).reshape(len(basis), -1)
    for tile, stack in _stacks(basis, mean, samples):
        turned[:, tile] = turn.mix @ stack
    return turned.reshape(basis.shape)


def next_mean(mean: NDArray[Any], samples: NDArray[Any], turn: Turn) -> NDArray[Any]:
    if turn.mix is None:
        return mean
    moved: NDArray[Any] = np.subtract(samples[0], mean, order="C")
    if len(samples) > 1:
        moved += np.subtract(samples, samples[0], dtype=mean.dtype).mean(axis=0)
    moved *= turn.weight
    moved += mean
    return moved
