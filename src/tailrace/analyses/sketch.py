"""An incremental singular value decomposition whose vectors are split into chunks.

The basis holds the leading directions as rows, each as long as its singular value. A step stacks its
samples below them. The Gram matrix of that stack is small, and a sum over the chunks; its eigenvectors
say how each chunk mixes its own rows into the next basis. So only small matrices travel.
"""

import math
from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.moments import precise
from tailrace.analyses.spectrum import decompose
from tailrace.analyses.tiles import TILE_ELEMENTS, tiles


class Tally(NamedTuple):
    samples: int
    steps_left_out: int
    kept: NDArray[np.float64]
    """The scatter along each direction of the basis."""
    dropped: float
    """The scatter along all the directions that did not fit."""


class Turn(NamedTuple):
    tally: Tally
    mix: NDArray[Any] | None
    """Takes the stack to the next basis. None for a step that is left out."""
    weight: float
    """The step's share of all samples."""


def empty_tally(directions: int) -> Tally:
    return Tally(0, 0, np.zeros(directions), 0.0)


def _stacks(
    basis: NDArray[Any], mean: NDArray[Any], samples: NDArray[Any]
) -> Iterator[tuple[tuple[slice, ...], NDArray[Any]]]:
    """Tile by tile: the basis, the first sample less the mean, and the other samples less the first.

    Only differences enter, so a large background costs no digits.
    """
    directions = len(basis)
    height = directions + len(samples)
    for tile in tiles(mean.shape, TILE_ELEMENTS // height):
        rows = (slice(None), *tile)
        stack = np.concatenate([basis[rows], samples[rows]], dtype=mean.dtype)
        stack[directions + 1 :] -= stack[directions]
        stack[directions] -= mean[tile]
        yield rows, stack


@np.errstate(invalid="ignore", over="ignore")
def overlaps(basis: NDArray[Any], mean: NDArray[Any], samples: NDArray[Any]) -> NDArray[Any]:
    """One chunk's term of the stack's Gram matrix."""
    height = len(basis) + len(samples)
    gram = np.zeros((height, height), mean.dtype)
    for _, stack in _stacks(basis, mean, samples):
        matrix = stack.reshape(height, -1)
        gram += matrix @ matrix.conj().T
    return gram


@np.errstate(invalid="ignore", over="ignore")
def add_overlaps(first: NDArray[Any], *others: NDArray[Any]) -> NDArray[Any]:
    return sum(others, first)


def plan_turn(tally: Tally, gram: NDArray[Any]) -> Turn:
    if not np.isfinite(gram).all():
        return Turn(tally._replace(steps_left_out=tally.steps_left_out + 1), None, 0.0)
    directions = len(tally.kept)
    new = len(gram) - directions
    samples = tally.samples + new
    # The step adds the scatter of its samples about their own mean, and that between the two means.
    # Both are in one set of rows: each centred sample plus `pull` times the difference of the means.
    pull = math.sqrt(tally.samples / samples)
    centring = np.eye(len(gram))
    centring[directions:, directions + 1 :] -= (1 - pull) / new
    centring[directions:, directions] = pull
    values, rows = decompose(centring @ gram @ centring.T, samples)
    dropped = tally.dropped + float(values[directions:].sum())
    tally = Tally(samples, tally.steps_left_out, values[:directions], dropped)
    return Turn(tally, rows[:directions] @ centring, new / samples)


def next_basis(basis: NDArray[Any], mean: NDArray[Any], samples: NDArray[Any], turn: Turn) -> NDArray[Any]:
    if turn.mix is None:
        return basis
    turned = np.empty(basis.shape, basis.dtype)
    for rows, stack in _stacks(basis, mean, samples):
        turned[rows] = (turn.mix @ stack.reshape(len(stack), -1)).reshape(-1, *stack.shape[1:])
    return turned


def next_mean(mean: NDArray[Any], samples: NDArray[Any], turn: Turn) -> NDArray[Any]:
    if turn.mix is None:
        return mean
    first = samples[0].astype(precise(samples.dtype))
    moved: NDArray[Any] = mean + turn.weight * (first - mean + (samples - first).mean(axis=0))
    return moved
