"""The right answers for the field, in closed form: a step costs a few operations for each rank."""

from collections.abc import Iterable
from functools import cache

import numpy as np

from tests.checker.field import COLUMNS, LEVELS, PSI, THRESHOLD, Field, time_of
from tests.checker.judge import Lagging, Model, RunningSum
from tests.checker.records import Visit
from tests.checker.sums import WEIGHTS, Sum, sparse

COMPONENTS = 3
CARRIED_ROWS = 16384
POD_THIN = 256
TOLERANCE = 1e-4
"""Relative, for answers that pass through float32. The running sums have none."""
SKETCH_TOLERANCE = 0.025
WHOLE_POINTS = 8192
"""The whole field's POD publishes about this many points of its first column, so some of every rank."""


def carried(rows: int) -> Sum:
    """The main job's chunked state covers a sample of the rows, which keeps it small under huge chunks."""
    return Sum((0, rows, max(1, rows // CARRIED_ROWS)))


def whole_points(rows: int) -> tuple[slice, int]:
    return np.s_[:: max(1, rows // WHOLE_POINTS), 0]


def models_of(field: Field, visits: Iterable[Visit] = ()) -> dict[str, Model]:
    chunks = Chunks(field)
    extras = {visit.name: _running_sum(field, visit.sum) for visit in visits if not visit.refusal}
    if field.extras:
        extras |= {name: _running_sum(field, spec) for name, spec in sparse(field.shape[0]).items()}
        extras["pod"] = Pod(field)
    total = RunningSum(cache(lambda step: int((chunks.levels(step) * chunks.counts).sum())))
    return extras | {
        "total": total,
        "slow": total,
        "summed": total,
        "carried": _running_sum(field, carried(field.shape[0])),
        "rate": Rate(chunks),
        "alert": Alert(chunks),
        "modes": Modes(chunks),
        "whole": WholePod(chunks),
    }


class Chunks:
    """The pattern's histogram and moments on each rank."""

    def __init__(self, field: Field) -> None:
        self.field = field
        lengths, kind = np.unique(field.rows, return_inverse=True)
        patterns = [field.pattern[:length] for length in lengths]
        self.counts = np.array([np.bincount(p.ravel(), minlength=LEVELS) for p in patterns])[kind]
        self.sums = np.array([p.sum(axis=0, dtype=float) for p in patterns])[kind]
        self.products = np.array([np.einsum("ij,ik->jk", p, p, dtype=float) for p in patterns])[kind]

    def levels(self, step: int) -> np.ndarray:
        """By rank, the value that each level of the pattern takes."""
        gains, offsets = self.field.draw(step)
        return gains[:, None] * np.arange(LEVELS) + offsets[:, None]


def _running_sum(field: Field, spec: Sum) -> RunningSum:
    ranks, rows = field.locate(spec.indices())
    weights = np.arange(len(rows)) % WEIGHTS + 1
    pattern = (field.pattern[PSI] if spec.array == "psi" else field.pattern).astype(np.int16)
    factors = pattern + 1 if spec.meshed else np.ones_like(pattern)
    of_gain = np.bincount(ranks, weights * (factors * pattern).sum(axis=1)[rows], field.size)
    of_offset = np.bincount(ranks, weights * factors.sum(axis=1)[rows], field.size)

    def of_step(step: int) -> int:
        gains, offsets = field.draw(step)
        return int(gains @ of_gain + offsets @ of_offset)

    return RunningSum(cache(of_step), ranks=frozenset(np.flatnonzero(np.bincount(ranks)).tolist()))


def _differs(name: str, got, expected, scale=None) -> str | None:
    scale = np.abs(expected).max() if scale is None else scale
    if np.shape(got) == np.shape(expected) and np.all(np.abs(got - expected) <= TOLERANCE * scale):
        return None
    return f"{name} is {got}, and should be {expected}"


class Rate(Lagging):
    """The summed magnitude of the derivative. The state is the last two steps used."""

    initial = ()

    def __init__(self, chunks: Chunks) -> None:
        self.chunks = chunks

    def advance(self, state, step):
        return (*state[-1:], step)

    def objection(self, state, got):
        if (got.status == "warmup") != (len(state) == 1):
            return f"{got.status} when the last steps used are {state}"
        if got.status == "warmup":
            return None
        before, now = state
        change = np.abs(self.chunks.levels(now) - self.chunks.levels(before)) * self.chunks.counts
        rate = change.sum() / np.float64(time_of(now) - time_of(before))
        return _differs(f"the rate since step {before}", got.value, rate)


class Alert:
    initial = None

    def __init__(self, chunks: Chunks) -> None:
        self.chunks = chunks

    def advance(self, state, step):
        return self.chunks.levels(step)

    def objection(self, levels, got):
        if got.status != "ok":
            return f"{got.status}, though an alert needs no earlier step"
        field, counts = self.chunks.field, self.chunks.counts
        count, peak = int(counts[levels > THRESHOLD].sum()), int(levels[counts > 0].max())
        if [got.value[key] for key in ("fired", "count", "peak")] != [count > 0, count, peak]:
            return f"{got.value} should have count {count} and peak {peak}"
        row, column = got.value["index"]
        rank, local = field.locate(row)
        if not 0 <= row < field.shape[0] or levels[rank, field.pattern[local, column]] != peak:
            return f"the peak is not at {got.value['index']}"
        return None


class Modes:
    """A batch PCA of every row used. The state is their count, sum and sum of outer products."""

    initial = (0, 0.0, 0.0)

    def __init__(self, chunks: Chunks) -> None:
        self.chunks = chunks

    def advance(self, state, step):
        chunks, rows = self.chunks, self.chunks.field.rows
        gains, offsets = chunks.field.draw(step)
        cross = (gains * offsets) @ chunks.sums
        products = np.tensordot(gains**2, chunks.products, 1) + cross + cross[:, None] + rows @ offsets**2
        sums = gains @ chunks.sums + rows @ offsets
        return state[0] + int(rows.sum()), state[1] + sums, state[2] + products

    def objection(self, state, got):
        count, sums, products = state
        if got.status == "warmup":
            return f"warmup after {count} samples" if count > COLUMNS else None
        value = {key: np.array(item) for key, item in got.value.items()}
        if value["n_samples"] != count or value["components"].shape != (COMPONENTS, COLUMNS):
            return f"{value} should have {count} samples and {COMPONENTS} components"
        covariance = (products - np.outer(sums, sums) / count) / (count - 1)
        variances = np.linalg.eigvalsh(covariance)[::-1][:COMPONENTS]
        vectors = value["components"]
        return (
            _differs("mean", value["mean"], sums / count)
            or _differs("explained_variance", value["explained_variance"], variances)
            or _differs("the ratio", value["explained_variance_ratio"], variances / covariance.trace())
            or _differs("the components' overlap", vectors @ vectors.T, np.eye(COMPONENTS))
            or _differs("their image", vectors @ covariance, variances[:, None] * vectors, variances[0])
        )


class Pod:
    """A batch PCA with each step as one sample. The state is the moments of the gains and offsets."""

    initial = (0, 0.0, 0.0)

    def __init__(self, field: Field) -> None:
        self.field = field
        ranks, rows = field.locate(np.arange(*carried(field.shape[0]).rows))
        basis = np.zeros((len(rows), COLUMNS, 2, field.size))
        basis[np.arange(len(rows)), :, 0, ranks] = field.pattern[rows]
        basis[np.arange(len(rows)), :, 1, ranks] = 1
        self.published = basis[::POD_THIN].reshape(-1, 2 * field.size)
        self.root = np.linalg.qr(basis.reshape(-1, 2 * field.size), mode="r")

    def advance(self, state, step):
        sample = np.concatenate(self.field.draw(step))
        return state[0] + 1, state[1] + sample, state[2] + np.outer(sample, sample)

    def objection(self, state, got):
        count, sums, products = state
        if got.status == "warmup":
            return f"warmup after {count} samples" if count > 1 else None
        value = {key: np.array(item) for key, item in got.value.items()}
        if value["n_samples"] != count:
            return f"{value['n_samples']} samples, and should have {count}"
        if (wrong := _differs("mean", value["mean"], self.published @ sums / count)) or count == 1:
            return wrong
        covariance = self.root @ (products - np.outer(sums, sums) / count) @ self.root.T / (count - 1)
        ratios, total = value["explained_variance_ratio"], covariance.trace()
        short = np.linalg.eigvalsh(covariance)[::-1][:COMPONENTS] / total - ratios
        if not -TOLERANCE <= short.min() <= short.max() <= value["dropped"] + TOLERANCE:
            return f"the ratios fall short by {short}, having dropped {value['dropped']}"
        return _differs("explained_variance", value["explained_variance"], ratios * total)


class WholePod:
    """The POD of all of `phi`, by the inner products between steps. The state is the steps used."""

    initial = ()

    def __init__(self, chunks: Chunks) -> None:
        field, levels = chunks.field, np.arange(LEVELS, dtype=float)
        self.draw = cache(field.draw)
        self.sizes, self.sums, self.squares = (chunks.counts @ levels**power for power in range(3))
        self.ranks, rows = field.locate(np.arange(0, field.shape[0], whole_points(field.shape[0])[0].step))
        self.pattern = field.pattern[rows, 0]

    def advance(self, state, step):
        return (*state, step)

    def objection(self, state, got):
        if got.status != "ok" or got.value["n_samples"] != len(state):
            return f"it should be ok with {len(state)} samples"
        value = {key: np.array(item) for key, item in got.value.items()}
        draws = np.array([self.draw(step) for step in state], float)
        gain, offset = means = draws.mean(axis=0)
        mean = gain[self.ranks] * self.pattern + offset[self.ranks]
        if (wrong := _differs("mean", value["mean"], mean)) or len(state) <= COMPONENTS:
            return wrong
        gains, offsets = np.moveaxis(draws - means, 1, 0)
        cross = gains * self.sums @ offsets.T
        products = gains * self.squares @ gains.T + cross + cross.T + offsets * self.sizes @ offsets.T
        variances = np.linalg.eigvalsh(products)[::-1] / (len(state) - 1)
        short = variances[:COMPONENTS] - value["explained_variance"]
        room = SKETCH_TOLERANCE * variances[:COMPONENTS]
        if (short < -room).any() or (short > room + value["dropped"] * variances.sum()).any():
            return f"the variances are {value['explained_variance']}, and should be {variances[:COMPONENTS]}"
        return None
