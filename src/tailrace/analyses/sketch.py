"""An incremental singular value decomposition whose vectors are split into chunks.

The basis holds the leading directions as rows, each as long as its singular value. A step stacks its
samples below them. The Gram matrix of that stack is small, and a sum over the chunks; its eigenvectors
say how each chunk mixes its own rows into the next basis. So only small matrices travel.

The last rows of the basis are probes: sums, with random signs, of all the directions that were dropped.
The square of a probe's overlap with any unit vector is, on average, the scatter that was dropped along it.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.spectrum import decompose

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
    fill: float
    """The share of their range that the next basis' entries use. It is drawn at random: on a fixed scale,
    the small changes late in a run would all be rounded away."""


def empty_tally(directions: int) -> Tally:
    return Tally(0, 0, np.zeros(directions), 0.0, np.zeros(directions))


@np.errstate(invalid="ignore", over="ignore")
def sample_offsets(samples: NDArray[Any], mean: NDArray[Any]) -> NDArray[Any]:
    """A step's rows of the stack: the first sample less the mean, and the other samples less the first.

    Only differences enter, so a large background costs no digits.
    """
    offsets = np.array(samples, mean.dtype, order="C")
    offsets[1:] -= offsets[0]
    offsets[0] -= mean
    return offsets


@np.errstate(invalid="ignore", over="ignore")
def add_overlaps(first: NDArray[Any], *others: NDArray[Any]) -> NDArray[Any]:
    return sum(others, first)


def plan_turn(tally: Tally, gram: NDArray[Any]) -> Turn:
    if not np.isfinite(gram).all():
        return Turn(tally._replace(steps_left_out=tally.steps_left_out + 1), None, 0.0, 1.0)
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
    random = np.random.default_rng(samples)
    probes = probes + random.choice([-1, 1], (PROBES, new)) @ trailing
    along = abs(leading @ gram @ probes.conj().T) / np.sqrt(np.where(kept, kept, 1))[:, None]
    tally = Tally(samples, tally.steps_left_out, kept, dropped, (along**2).mean(axis=1))
    return Turn(tally, np.vstack([leading, probes]), new / samples, random.uniform(0.75, 1))


def next_mean(mean: NDArray[Any], offsets: NDArray[Any], turn: Turn) -> NDArray[Any]:
    if turn.mix is None:
        return mean
    shift = offsets[0] + offsets[1:].sum(axis=0) / len(offsets) if len(offsets) > 1 else offsets[0]
    moved: NDArray[Any] = shift * turn.weight + mean
    return moved
