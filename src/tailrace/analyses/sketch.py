"""An incremental singular value decomposition whose vectors are split into chunks.

The basis holds the leading directions as rows, each as long as its singular value. A step stacks its
samples below them. The Gram matrix of that stack is small, and a sum over the chunks; its eigenvectors
say how each chunk mixes its own rows into the next basis. So only small matrices travel.

A direction stays only if it outweighs the weakest kept one, and late in a run no single step does. So the
weakest few are trials: each step wears them down, which keeps room for a new mode to gather weight.

The last rows of the basis are probes: sums, with random signs, of all the directions that were dropped.
The square of a probe's overlap with any unit vector is, on average, the scatter that was dropped along it.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.spectrum import decompose

PROBES = 2
TRIALS = 4
WEAR = 0.2
"""On each step a trial loses this share of the largest scatter that the step drops."""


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
    new = len(gram) - directions - PROBES
    samples = tally.samples + new
    centring, probes = _centring(directions, new, pull=math.sqrt(tally.samples / samples))
    scatters, rows = decompose(centring @ gram @ centring.T, samples)
    rows = rows @ centring

    lost, trials = np.zeros_like(scatters), slice(directions - TRIALS, directions)
    lost[trials] = np.minimum(scatters[trials], WEAR * scatters[directions])
    lost[directions:] = scatters[directions:]
    shares = lost / np.where(scatters, scatters, 1)
    kept, basis = (scatters - lost)[:directions], (np.sqrt(1 - shares)[:, None] * rows)[:directions]

    random = np.random.default_rng(samples)
    probes = probes + random.choice([-1, 1], (PROBES, len(rows))) * np.sqrt(shares) @ rows
    along = abs(basis @ gram @ probes.conj().T) / np.sqrt(np.where(kept, kept, 1))[:, None]
    dropped = tally.dropped + float(lost.sum())
    tally = Tally(samples, tally.steps_left_out, kept, dropped, (along**2).mean(axis=1))
    return Turn(tally, np.vstack([basis, probes]), new / samples, random.uniform(0.75, 1))


def _centring(directions: int, new: int, pull: float) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """The mixes of the stack that give rows with the scatter of all samples, and that give the probes.

    The step adds the scatter of its samples about their own mean, and that between the two means. Both are
    in one set of rows: each centred sample plus `pull` times the difference of the means.
    """
    first = directions + PROBES
    mix = np.eye(first + new)
    mix[first:, first + 1 :] -= (1 - pull) / new
    mix[first:, first] = pull
    return np.delete(mix, range(directions, first), axis=0), mix[directions:first]


def next_mean(mean: NDArray[Any], offsets: NDArray[Any], turn: Turn) -> NDArray[Any]:
    """Overwrites the mean, whose only other reader made the offsets."""
    if turn.mix is None:
        return mean
    shift = offsets[0] + offsets[1:].sum(axis=0) / len(offsets) if len(offsets) > 1 else offsets[0]
    mean = np.require(mean, requirements="W")
    mean += shift * turn.weight
    return mean
