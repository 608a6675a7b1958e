"""What the running pipelines ask of memory, by rank. It does not depend on the placement."""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from copy import copy
from itertools import pairwise
from typing import NamedTuple, Self, TypeAlias

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tailrace.protocol.arrays import boxes
from tailrace.protocol.control.jobs import COORDINATOR, AnalysisSpec, Steps
from tailrace.protocol.control.placement import PEEK_PRIORITY
from tailrace.protocol.wire import documents, pushdown, tiles
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.rank_kinds import kinds_of_rank

Bytes: TypeAlias = NDArray[np.float64]

RESERVED_STEPS = 3
"""A job reserves room for two offers and the step in work."""
STEPS_BESIDE_A_HANG = 2
"""While one analysis hangs, the others of its job can receive one step as they work on another."""
LIGHT_STATE_BYTES = 1 << 20


class Claim(NamedTuple):
    pipeline: int
    priority: int
    spec: AnalysisSpec
    job: int = 0
    job_name: str = ""


class Need(NamedTuple):
    """Room for this many steps of these pipelines, which share the elements that they have in common."""

    steps: int
    pipelines: list[int]


class Demand:
    def __init__(self, run: Run, claims: Sequence[Claim], earlier: "Demand | None" = None) -> None:
        """An `earlier` demand in the same run saves working out again which ranks are alike."""
        self.run, self.claims = run, claims
        self.pipelines = frozenset(claim.pipeline for claim in claims)
        self.kept_by_jobs: Sequence[tuple[int, Bytes]] = ()
        """Room for captures and for states between runs, each with its job's id. It is by rank of any run."""
        self.kept_by_recipes: Mapping[str, Bytes] = {}
        """By name: the room for steps that a recipe keeps while it has no job, by rank of its last run."""
        self.result_bytes: Mapping[int, int] = {}
        """By pipeline, even a stopped one: what the workers have found that its results take."""
        self._sent_bytes: Mapping[int, int] = {}
        """By rank: what it has been seen to send for a step."""
        known = earlier._kinds if earlier and earlier.run is run else {}
        self._kinds: dict[int, list[int]] = {
            id(spec): known.get(id(spec)) or kinds_of_rank(spec, run.layouts, run.size)
            for _, _, spec, *_ in claims
        }
        # Most ranks are like many others, so sizes are worked out for one rank of each kind.
        kinds = np.array([[0] * run.size, *self._kinds.values()])
        _, firsts, kind_of = np.unique(kinds, axis=1, return_index=True, return_inverse=True)
        samples: list[int] = firsts.tolist()

        def sizes(specs: Sequence[AnalysisSpec], as_read: bool = False) -> Bytes:
            found = documents.bytes_by_rank(specs, run.layouts, samples, as_read=as_read)
            return np.array(found, np.float64)[kind_of.ravel()]

        def part(spec: AnalysisSpec, *, static: bool) -> AnalysisSpec:
            reads = {
                rank: [read for read in spec.reads.get(rank, ()) if run.layouts[read.array].static == static]
                for rank in samples
            }
            return replace(spec, reads=reads)

        def static_sizes(job: int) -> Bytes:
            specs = [part(claim.spec, static=True) for claim in claims if claim.job == job]
            found = (tiles.static_tile(spec.reads[rank] for spec in specs).reads for rank in samples)
            return np.array([tiles.read_bytes(reads, run.layouts) for reads in found], float)[kind_of.ravel()]

        self.static = {job: static_sizes(job) for job in {claim.job for claim in claims}}
        """By job: its own copy of the static arrays that it reads, which it keeps until it is over."""
        changing = [(claim.pipeline, claim.priority, part(claim.spec, static=False)) for claim in claims]
        sent = pushdown.planned(changing, run.layouts, samples)
        self._read = {claim.pipeline: sizes([spec]) for claim, spec in zip(claims, sent, strict=True)}
        self.passed: Bytes = sizes([claim.spec for claim in claims], as_read=True)
        """What each rank's `put` reads, which may be far more than it sends."""
        self.piece: Bytes = sizes(sent)
        """What each rank sends on a step that all pipelines ask for, with each element counted once."""
        self.summarised = frozenset(pipeline for pipeline, read in self._read.items() if not read.any())
        """The pipelines that ranks send no elements for."""
        efforts = [_effort(run, claims, sent, rank) for rank in samples]
        self._kind_of, self._no_tile = kind_of.ravel(), np.zeros(len(samples))
        self._tiles = {
            readers: np.array([effort.tile_bytes.get(readers, 0) for effort in efforts])
            for readers in {readers for effort in efforts for readers in effort.tile_bytes}
        }
        """By its readers: the size of a tile on each kind of rank."""
        self.whole = self.pinned_by(self.pipelines)
        """By rank, `piece` plus the separate copies that some pipelines get."""
        self.most_parts = max(each.parts for each in efforts)
        """The most boxes that one rank cuts out of its blocks."""
        self.most_listed = max(each.listed for each in efforts)
        """The most elements that one rank picks by lists of indices."""

    def piece_from(self, priority: int) -> Bytes:
        """At most what each rank sends for the pipelines of this priority and above."""
        higher = (self._read[claim.pipeline] for claim in self.claims if claim.priority >= priority)
        return np.minimum(self.piece, sum(higher))

    def keeping(self, by_jobs: Sequence[tuple[int, Bytes]], by_recipes: Mapping[str, Bytes] = {}) -> Self:
        """The same, with more in `kept_by_jobs` and `kept_by_recipes`."""
        other = copy(self)
        other.kept_by_jobs = [*self.kept_by_jobs, *by_jobs]
        other.kept_by_recipes = {**self.kept_by_recipes, **by_recipes}
        return other

    def with_results(self, result_bytes: Mapping[int, int]) -> Self:
        other = copy(self)
        other.result_bytes = result_bytes
        return other

    def with_sent(self, sent_bytes: Mapping[int, int]) -> Self:
        other = copy(self)
        other._sent_bytes = sent_bytes
        return other

    def loads(self) -> Bytes:
        """By rank: `piece`, and what it has been seen to send beyond the plan. Ranks are placed by it."""
        return self.piece + np.maximum(0, self.by_rank(self._sent_bytes) - self.whole)

    def is_of(self, claims: Sequence[Claim]) -> bool:
        return [(n, p, id(s)) for n, p, s, *_ in claims] == [(n, p, id(s)) for n, p, s, *_ in self.claims]

    def by_rank(self, by_partition: Mapping[int, int]) -> Bytes:
        """Turns sizes by partition into an array by rank, leaving out the coordinator's."""
        sizes = np.zeros(self.run.size)
        for partition, size_bytes in by_partition.items():
            if partition != COORDINATOR:
                sizes[partition] = size_bytes
        return sizes

    def by_job(self) -> dict[int, list[Claim]]:
        jobs: dict[int, list[Claim]] = {}
        for claim in self.claims:
            jobs.setdefault(claim.job, []).append(claim)
        return jobs

    def is_light(self, job: int) -> bool:
        """Whether the job needs no room to speak of. An alert is sent only summaries."""
        claims = self.by_job()[job]
        if any(claim.spec.shards or claim.pipeline not in self.summarised for claim in claims):
            return False
        state_bytes = sum(sum(claim.spec.state_bytes.values()) for claim in claims)
        return bool(self.static[job].sum() + state_bytes <= LIGHT_STATE_BYTES)

    def pinned_by(self, pipelines: Collection[int]) -> Bytes:
        """The tiles of a step that stay alive while only these pipelines lease it."""
        holders = set(pipelines)
        pinned = (sizes for readers, sizes in self._tiles.items() if not holders.isdisjoint(readers))
        return sum(pinned, self._no_tile)[self._kind_of]

    def size_of(self, needs: Sequence[Need]) -> Bytes:
        return sum((need.steps * self.pinned_by(need.pipelines) for need in needs), np.zeros(self.run.size))

    def needs(self, claims: Sequence[Claim]) -> list[Need]:
        """The steps that one job reserves room for.

        Its analyses share their steps and lags only while they keep together. One that hangs stays at older
        steps, so what it had in common with the others is then needed twice. Whichever of them hangs, that
        is no more than all but the largest need.
        """
        window = window_of(claims)
        by_step = sorted(window.pipelines, key=lambda pipeline: self.pinned_by([pipeline]).sum())
        needs = [window, Need(min(window.steps, STEPS_BESIDE_A_HANG), by_step[:-1]), *lags_of(claims)]
        for group in _lagging_together(claims):
            needs += lags_of(sorted(group, key=lambda claim: self.size_of(lags_of([claim])).sum())[:-1])
        return needs

    def earlier_bytes(self) -> Bytes:
        """The earlier steps that lags keep, and the room that is kept. Another run's is spread evenly."""
        kept, ranks = (
            [*(sizes for _, sizes in self.kept_by_jobs), *self.kept_by_recipes.values()],
            self.run.size,
        )
        spread = (sizes if len(sizes) == ranks else np.full(ranks, sizes.sum() / ranks) for sizes in kept)
        return sum(spread, self.size_of(lags_of(self.claims)))


def window_of(claims: Sequence[Claim]) -> Need:
    """The steps that analyses have on offer or in work while they keep up. A peek needs only one."""
    asked = (1 if claim.priority == PEEK_PRIORITY else len(claim.spec.steps.between(0)) for claim in claims)
    return Need(min(RESERVED_STEPS, sum(asked)), [claim.pipeline for claim in claims])


def lags_of(claims: Sequence[Claim]) -> list[Need]:
    """The earlier steps that analyses keep for their lags."""
    return [
        Need(depth - shallower, [claim.pipeline for claim in group if claim.spec.depth >= depth])
        for group in _lagging_together(claims)
        for shallower, depth in pairwise(sorted({0, *(claim.spec.depth for claim in group)}))
    ]


def _lagging_together(claims: Sequence[Claim]) -> list[list[Claim]]:
    """Analyses with the same priority and the same steps lag to the same steps."""
    groups: dict[tuple[int, Steps], list[Claim]] = {}
    for claim in claims:
        if claim.spec.depth:
            groups.setdefault((claim.priority, claim.spec.steps), []).append(claim)
    return list(groups.values())


def document_bytes(spec: AnalysisSpec) -> int:
    """Every worker has the analysis' part of its job's document, both packed and opened."""
    return 2 * round(documents.inline_bytes(spec), -6)


class _Effort(NamedTuple):
    """What one rank does on a step that all pipelines ask for."""

    tile_bytes: dict[tuple[int, ...], int]
    """By its readers: the size of each tile, without its summaries."""
    parts: int
    listed: int


def _effort(run: Run, claims: Sequence[Claim], sent: Sequence[AnalysisSpec], rank: int) -> _Effort:
    """Divides the rank's piece as the rank will. `sent` has each claim's reads of the changing arrays."""
    terms = [
        tiles.Term(claim.pipeline, 0, spec.steps, reads, claim.priority, spec.depth)
        for claim, spec in zip(claims, sent, strict=True)
        if (reads := spec.reads.get(rank))
    ]
    divided = tiles.divide(terms, run.layouts)
    tile_bytes = Counter[tuple[int, ...]]()
    for readers, reads in divided:  # The same readers may have a tile of elements, and one of particles.
        tile_bytes[readers] += tiles.read_bytes([read for read in reads if not read.summary], run.layouts)
    reads = [read for tile in divided for read in tile.reads]
    elements = [read for read in reads if not read.summary]
    static = {r for claim in claims for r in claim.spec.reads.get(rank, ()) if run.layouts[r.array].static}
    parts = 0
    for read in (*reads, *static):
        held = run.layouts[read.array].boxes_of(rank)
        parts += len(boxes.within(held, read.box)) if len(held) > 1 else 1
    listed = sum(boxes.size(read.box) for read in elements if read.lists)
    return _Effort(tile_bytes, parts, listed)
