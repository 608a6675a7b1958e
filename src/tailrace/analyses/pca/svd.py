"""An incremental singular value decomposition, worked out on small matrices alone.

The basis holds the leading directions as rows, each as long as its singular value. A step stacks its
samples below them. The Gram matrix of that stack is small, and a sum over the chunks; its eigenvectors
say how to mix the stack into the next basis. The chunks seldom carry that mix out. They keep a frozen
basis and the snapshots since, and a recipe says how those make up the present basis and mean.

A direction stays only if it outweighs the weakest kept one, and late in a run no single step does. So the
weakest few are trials: each step wears them down, which keeps room for a new mode to gather weight.

The last rows of the basis are probes: sums, with random signs, of all the directions that were dropped.
The square of a probe's overlap with any unit vector is, on average, the scatter that was dropped along it.
"""

import math
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from tailrace.analyses.pca.request import Counts, Request
from tailrace.analyses.pca.spectrum import decompose, orientation
from tailrace.analyses.values import PCA

PROBES = 16
"""With these, an estimate of a variance's error is seldom off by a factor of three."""
FEW_PROBES = 2
"""States that Tailrace 0.5.0 and earlier saved have this many, and so do the published points of a sketch."""
TRIALS = 4
WEAR = 0.2
"""On each step a trial loses this share of the largest scatter that the step drops."""


class Bookkeeping(NamedTuple):
    """All of the state that is not chunked."""

    counts: NDArray[np.float64]
    """The fields of `Counts`."""
    steps: int
    gram: NDArray[Any]
    """The Gram matrix of the basis."""
    recipes: NDArray[Any]
    """A matrix for each age that a frozen basis can have, in steps.

    Its rows give the present basis and then the mean. Its columns stand for the frozen basis at unit
    length, the frozen mean, and the samples since, newest step first.
    """
    kept: NDArray[np.float64]
    """The scatter along each direction of the basis."""
    dropped: float
    """The scatter along all the directions that did not fit."""
    missing: NDArray[np.float64]
    """An estimate of how much each of the kept scatters lacks for that."""
    scores: NDArray[Any]
    """The latest step's coefficient on each direction."""

    @classmethod
    def empty(cls, directions: int, samples_a_step: int, batch: int, dtype: np.dtype[Any]) -> "Bookkeeping":
        rows, zeros = directions + PROBES, np.zeros(directions)
        recipes = np.zeros((1 + batch, rows + 1, rows + 1 + batch * samples_a_step), dtype)
        recipes[:, rows, rows] = 1
        gram = np.zeros((rows, rows), dtype)
        return cls(np.array(Counts(), float), 0, gram, recipes, zeros, 0.0, zeros, zeros.astype(dtype))

    @classmethod
    def from_record(cls, record: NDArray[np.void]) -> "Bookkeeping":
        return cls(*record[0])

    def with_probes(self, count: int) -> "Bookkeeping":
        """The same basis with another number of probes. No direction depends on them.

        Further probes start as copies of those that there are, and their frozen rows are not read.
        """
        directions, height = len(self.kept), len(self.gram)
        if directions + count == height:
            return self
        rows = [*range(directions), *(directions + n % (height - directions) for n in range(count))]
        recipes = self.recipes[:, [*rows, height]]
        lengths, shared = self.recipes[0].diagonal()[[*rows, height]], min(height, len(rows))
        unread = np.zeros((*recipes.shape[:2], len(rows) - shared), recipes.dtype)
        recipes = np.concatenate([recipes[..., :shared], unread, recipes[..., height:]], axis=2)
        recipes[0] = np.eye(*recipes.shape[1:]) * lengths[:, None]
        return self._replace(gram=self.gram[np.ix_(rows, rows)], recipes=recipes)

    def to_record(self) -> NDArray[np.void]:
        """All of it as one plain array, which can be saved without a pickle."""
        fields = [(name, np.result_type(value), np.shape(value)) for name, value in self._asdict().items()]
        return np.array([tuple(self)], fields)

    def describe(self, request: Request) -> PCA:
        """The result, without components or mean, and with the signs that the basis happens to have."""
        total, counts = float(self.kept.sum()) + self.dropped, Counts(*self.counts)
        return request.answer(self.kept, total, counts, self.scores, self.dropped, self.missing)


@np.errstate(invalid="ignore", over="ignore")
def add_overlaps(first: NDArray[Any], *others: NDArray[Any]) -> NDArray[Any]:
    return sum(others, first)


def advance(tally: Bookkeeping, overlaps: NDArray[Any], forget: float) -> Bookkeeping:
    """Takes in a step.

    A step's rows of the stack are offsets: the first sample less the mean, and the other samples less the
    first. Only differences enter, so a large background costs no digits. `overlaps` is the Gram matrix of
    the whole stack, except that the basis' own block holds only what rounding has added to `tally.gram`.
    """
    height, directions, before = len(tally.gram), len(tally.kept), Counts(*tally.counts)
    new = len(overlaps) - height
    gram = overlaps.copy()
    gram[:height, :height] += tally.gram
    if not np.isfinite(gram).all():
        return _left_out(tally, gram[:height, :height], new)
    counts = before.with_step(new, forget)
    share = new / counts.weight
    centring, probes = _centring(directions, new, math.sqrt(forget), pull=math.sqrt(max(0, 1 - share)))
    scatters, rows = decompose(centring @ gram @ centring.T, int(counts.samples))
    rows = rows * _steady_signs(rows) @ centring

    lost, trials = np.zeros_like(scatters), slice(directions - TRIALS, directions)
    lost[trials] = np.minimum(scatters[trials], WEAR * scatters[directions])
    lost[directions:] = scatters[directions:]
    shares = lost / np.where(scatters, scatters, 1)
    kept, basis = (scatters - lost)[:directions], (np.sqrt(1 - shares)[:, None] * rows)[:directions]

    signs = np.random.default_rng(int(counts.samples)).choice([-1, 1], (PROBES, len(rows)))
    probes = probes + signs * np.sqrt(shares) @ rows
    along_basis = gram @ basis.conj().T / np.sqrt(np.where(kept, kept, 1))
    # This mix of the stack gives the step's own mean less that of the earlier steps.
    shift = np.concatenate([np.zeros(height), [1], np.full(new - 1, 1 / new)])
    mix = np.vstack([basis, probes])
    next_gram = mix @ gram @ mix.conj().T
    return Bookkeeping(
        counts=np.array(counts),
        steps=tally.steps + 1,
        gram=next_gram,
        recipes=_next_recipes(tally.recipes, mix, share * shift, next_gram),
        kept=kept,
        dropped=forget * tally.dropped + float(lost.sum()),
        missing=_shortfalls(kept, probes @ along_basis),
        scores=(1 - share) * shift @ along_basis,
    )


def _steady_signs(rows: NDArray[Any]) -> NDArray[Any]:
    """Each direction keeps its sign from step to step.

    A new direction has no overlap with the one in its place. A fixed, arbitrary mix of its entries then
    decides, so that the processor's rounding does not.
    """
    return orientation(rows.diagonal() + 1e-6 * (rows @ np.sqrt(np.arange(2, len(rows) + 2))))


def _shortfalls(kept: NDArray[np.float64], overlaps: NDArray[Any]) -> NDArray[np.float64]:
    """How much each kept scatter lacks. `overlaps` are those of the probes with the directions.

    What was dropped along a direction is too little where a mode has been split between several. What the
    eigenvalues gain from all that was dropped within the basis is too much, for the probes' noise. So this
    is the geometric mean of the two.
    """
    dropped = overlaps.conj().T @ overlaps / len(overlaps)
    gains = np.linalg.eigvalsh(np.diag(kept) + dropped)[::-1] - kept
    return np.asarray(np.sqrt(dropped.diagonal().real) * np.sqrt(np.maximum(gains, 0)))


def _left_out(tally: Bookkeeping, gram: NDArray[Any], new: int) -> Bookkeeping:
    """No recipe uses the step's samples, so their NaN is never read again."""
    height = len(gram)
    return tally._replace(
        counts=np.array(Counts(*tally.counts).with_step_left_out()),
        steps=tally.steps + 1,
        gram=gram,
        recipes=_next_recipes(tally.recipes, np.eye(height, height + new), np.zeros(height + new), gram),
        scores=np.full_like(tally.scores, np.nan),
    )


def _centring(
    directions: int, new: int, fade: float, pull: float
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """The mixes of the stack that give rows with the scatter of all samples, and that give the probes.

    The step adds the scatter of its samples about their own mean, and that between the two means. Both are
    in one set of rows: each centred sample plus `pull` times the difference of the means.
    """
    first = directions + PROBES
    mix = np.eye(first + new)
    mix[:first] *= fade
    mix[first:, first + 1 :] -= (1 - pull) / new
    mix[first:, first] = pull
    return np.delete(mix, range(directions, first), axis=0), mix[directions:first]


def _next_recipes(
    recipes: NDArray[Any], mix: NDArray[Any], shift: NDArray[Any], next_gram: NDArray[Any]
) -> NDArray[Any]:
    """`mix` takes the stack to the next basis, and `shift` takes it to the mean's change."""
    height, new = len(mix), mix.shape[1] - len(mix)
    first = height + 1
    # The step's samples get the first columns after the frozen mean, and the oldest step loses its own.
    aged = np.insert(recipes[:-1, :, :-new], [first] * new, 0, axis=2)
    offsets = np.zeros((len(aged), new, aged.shape[2]), aged.dtype)
    offsets[:, :, first : first + new] = np.eye(new)
    offsets[:, 1:, first] = -1
    offsets[:, 0] -= aged[:, height]
    stack = np.concatenate([aged[:, :height], offsets], axis=1)
    following = np.zeros_like(recipes)
    following[0, range(first), range(first)] = [*np.sqrt(abs(next_gram.diagonal())), 1]
    following[1:, :height] = mix @ stack
    following[1:, height] = aged[:, height] + shift @ stack
    return following
