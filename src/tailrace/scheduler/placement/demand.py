"""What the running pipelines ask of memory, by rank. It does not depend on the placement."""

from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from copy import copy
from functools import cache, lru_cache, partial
from itertools import chain, pairwise
from typing import NamedTuple, Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.integers import rows_by_number
from tailrace.protocol.arrays.sums import SumSpec
from tailrace.protocol.control.by_partition import NO_AMOUNTS, Amounts
from tailrace.protocol.control.jobs import COORDINATOR, MOST_STEPS, AnalysisSpec, Read, Steps
from tailrace.protocol.control.placement import PEEK_PRIORITY
from tailrace.protocol.wire import documents, pushdown, sum_costs, tiles
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.rank_kinds import RankKinds

Bytes: TypeAlias = NDArray[np.float64]
Readers: TypeAlias = tuple[int, ...]
"""A tile is named by the pipelines that read it."""

RESERVED_STEPS = 3
"""A job reserves room for two offers and the step in work."""
STEPS_BESIDE_A_HANG = 2
"""While one analysis hangs, the others of its job can receive one step as they work on another."""
STREAM_WINDOW_BYTES = 16 << 20
"""A stream is lent nothing. So it reserves one step more than other jobs, or as many as fit in this."""
LIGHT_STATE_BYTES = 1 << 20
_by_rank = lru_cache(64)(Amounts.by_rank)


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


class Tiling:
    """How the ranks cut a step for some pipelines."""

    def __init__(self, pipelines: frozenset[int], sizes: Mapping[Readers, Bytes], ranks: int) -> None:
        self.pipelines, self._ranks = pipelines, ranks
        self._tiles = sizes
        """By its readers: the size of a tile on each rank."""
        self.tiles_of = lru_cache(1024)(partial(_tiles_of, list(sizes)))

    def pinned_by(self, pipelines: Collection[int]) -> Bytes:
        """The tiles of a step that stay alive while only these pipelines lease it."""
        pinned = map(self._tiles.__getitem__, self.tiles_of(frozenset(pipelines)))
        return sum(pinned, np.zeros(self._ranks))

    def seen_by(self, pipelines: frozenset[int]) -> dict[Readers, Bytes]:
        """The sizes of these pipelines' tiles, leaving out all other readers. One tile names them all."""
        sizes = {tuple(sorted(pipelines)): np.zeros(self._ranks)}
        for readers in self.tiles_of(pipelines):
            left = tuple(sorted(pipelines.intersection(readers)))
            sizes[left] = sizes.get(left, 0) + self._tiles[readers]
        return sizes


class Demand(Tiling):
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
        self._sent_bytes = NO_AMOUNTS
        """By rank: what it has been seen to send for a step."""
        earlier = earlier if earlier and earlier.run is run else None
        self._ranks_by_buffer: list[NDArray[np.intp]] = (
            earlier._ranks_by_buffer if earlier else _ranks_by_buffer(run)
        )
        known = earlier._kinds if earlier else None
        self._kinds: RankKinds = RankKinds((claim.spec for claim in claims), run.layouts, run.size, known)
        efforts, totals = (
            [_effort(run, claims, rank) for rank in self._kinds.alike],
            cache(self._kinds.by_rank),
        )

        def by_rank(sizes: Iterable[_Sizes]) -> Bytes:
            """Most pipelines read the same, and so share one array."""
            return totals(tuple(map(tuple, sizes)))

        self.static = {job: by_rank(effort.static[job] for effort in efforts) for job in self.by_job()}
        """By job: its own copy of the static arrays that it reads, which it keeps until it is over."""
        self._read = {n: by_rank(effort.read[n] for effort in efforts) for n in self.pipelines}
        self.stream_windows = {
            claim.pipeline: _stream_window(self._read[claim.pipeline].sum())
            for claim in claims
            if claim.spec.shards and claim.spec.shards.spans
        }
        """By each stream's pipeline: how many steps it reserves, which is all that it ever gets."""
        self.passed: Bytes = by_rank(effort.passed for effort in efforts)
        """What each rank's `put` reads, which may be far more than it sends."""
        self.piece: Bytes = by_rank(effort.piece for effort in efforts)
        """What each rank sends on a step that all pipelines ask for, with each element counted once."""
        self.summed: Bytes = by_rank(effort.summed for effort in efforts)
        """The elements that each rank may copy beside its piece, to make its sums from."""
        self.summarised = frozenset(pipeline for pipeline, read in self._read.items() if not read.any())
        """The pipelines that ranks send no elements for."""
        self.summaries_suffice = self.pipelines.difference(
            claim.pipeline
            for claim in claims
            for rank in self._kinds.alike
            for read in claim.spec.reads.get(rank, ())
            if not (read.is_tiny or run.layouts[read.array].static)
        )
        """Those, and the ones that get elements in place of summaries only where that suits the ranks."""
        tile_sizes = {
            readers: by_rank(effort.tiles.get(readers, ()) for effort in efforts)
            for readers in {readers for effort in efforts for readers in effort.tiles}
        }
        super().__init__(self.pipelines, tile_sizes, run.size)
        self._tile_totals = {readers: float(sizes.sum()) for readers, sizes in self._tiles.items()}
        self.whole = self.pinned_by(self.pipelines)
        """By rank, `piece` plus the separate copies that some pipelines get."""
        self.most_parts = max(effort.parts for effort in efforts)
        """The most boxes that one rank cuts out of its blocks. Starting a summary counts as one more."""
        self.most_listed = max(effort.listed for effort in efforts)
        """The most elements that one rank picks by lists of indices."""

    def piece_from(self, priority: int) -> Bytes:
        """At most what each rank sends for the pipelines of this priority and above."""
        higher = (self._read[claim.pipeline] for claim in self.claims if claim.priority >= priority)
        return np.minimum(self.piece, sum(higher))

    def sends_more(self, earlier: Tiling, pipelines: Iterable[int]) -> bool:
        """Whether further pipelines have made some rank send one of these more, as elements for a sum."""
        if not (isinstance(earlier, Demand) and earlier.pipelines < self.pipelines):
            return False
        return any((self._read[pipeline] > earlier._read[pipeline]).any() for pipeline in pipelines)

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
        other._sent_bytes = Amounts.of(sent_bytes)
        return other

    def loads(self) -> Bytes:
        """By rank: `piece`, and what it has been seen to send beyond the plan. Ranks are placed by it."""
        return self.piece + np.maximum(0, self.by_rank(self._sent_bytes) - self.whole)

    def is_of(self, claims: Sequence[Claim]) -> bool:
        return [(n, p, id(s)) for n, p, s, *_ in claims] == [(n, p, id(s)) for n, p, s, *_ in self.claims]

    def by_rank(self, amounts: Amounts) -> Bytes:
        """Turns sizes by partition into an array by rank, leaving out the coordinator's."""
        return _by_rank(amounts, self.run.size)

    def fewest_slots(self, piece: Bytes) -> tuple[int, int]:
        """How many such pieces fit in the buffers of the tightest rank, and which rank that is."""
        largest = (int(ranks[piece[ranks].argmax()]) for ranks in self._ranks_by_buffer)
        return min(
            (documents.buffer_slots(int(piece[rank]), self.run.buffer_bytes[rank]), rank) for rank in largest
        )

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
        state_bytes = sum(claim.spec.state_bytes.total for claim in claims)
        return bool(self.static[job].sum() + state_bytes <= LIGHT_STATE_BYTES)

    def total_bytes(self, needs: Iterable[Need]) -> float:
        """One copy of these steps, from all ranks together."""
        return sum(
            need.steps * size_bytes
            for need in needs
            for readers, size_bytes in self._tile_totals.items()
            if not set(need.pipelines).isdisjoint(readers)
        )

    def window_of(self, claims: Sequence[Claim]) -> Need:
        """The steps that analyses have on offer or in work while they keep up. A peek needs only one."""
        asked = (
            1 if claim.priority == PEEK_PRIORITY else len(claim.spec.steps.between(0)) for claim in claims
        )
        most = max([RESERVED_STEPS, *(self.stream_windows.get(claim.pipeline, 0) for claim in claims)])
        return Need(min(most, sum(asked)), [claim.pipeline for claim in claims])

    def needs(self, claims: Sequence[Claim]) -> list[Need]:
        """The steps that one job reserves room for.

        Its analyses share their steps and lags only while they keep together. One that hangs stays at older
        steps, so what it had in common with the others is then needed twice. Whichever of them hangs, that
        is no more than all but the largest need.
        """
        window = self.window_of(claims)
        by_step = sorted(window.pipelines, key=lambda pipeline: self.total_bytes([Need(1, [pipeline])]))
        needs = [window, Need(min(window.steps, STEPS_BESIDE_A_HANG), by_step[:-1]), *lags_of(claims)]
        for group in _lagging_together(claims):
            needs += lags_of(sorted(group, key=lambda claim: self.total_bytes(lags_of([claim])))[:-1])
        return needs

    def earlier_bytes(self) -> Bytes:
        """The earlier steps that lags keep, and the room that is kept. Another run's is spread evenly."""
        kept, ranks = (
            [*(sizes for _, sizes in self.kept_by_jobs), *self.kept_by_recipes.values()],
            self.run.size,
        )
        spread = (sizes if len(sizes) == ranks else np.full(ranks, sizes.sum() / ranks) for sizes in kept)
        lagged = (need.steps * self.pinned_by(need.pipelines) for need in lags_of(self.claims))
        return sum(chain(lagged, spread), np.zeros(ranks))


def _tiles_of(every_tile: Iterable[Readers], pipelines: frozenset[int]) -> tuple[Readers, ...]:
    return tuple(readers for readers in every_tile if not pipelines.isdisjoint(readers))


def _ranks_by_buffer(run: Run) -> list[NDArray[np.intp]]:
    """The ranks, in groups that have the same `buffer_bytes`."""
    sizes = np.array([-1 if size_bytes is None else size_bytes for size_bytes in run.buffer_bytes])
    return [ranks for _, ranks in rows_by_number(sizes)]


def _stream_window(step_bytes: float) -> int:
    return int(np.clip(STREAM_WINDOW_BYTES // max(1, step_bytes), RESERVED_STEPS + 1, MOST_STEPS))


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


def coordinated_bytes(spec: AnalysisSpec) -> int:
    """What a coordinator's store holds: the latest result, the next, and the values that are sent for that.

    The compiler counts those values twice, which also covers the copy that waits in the executor.
    """
    return 2 * spec.result_bytes + spec.scratch_bytes.get(COORDINATOR, 0)


def document_bytes(spec: AnalysisSpec) -> int:
    """Every worker has the analysis' part of its job's document, both packed and opened."""
    return 2 * round(documents.inline_bytes(spec), -6)


_Sizes: TypeAlias = Iterable[tuple[Read, int]]
"""Some reads of one rank, each with the bytes that it stands for."""


class _Effort(NamedTuple):
    """What one rank does on a step that all pipelines ask for. `Demand` explains the first fields."""

    static: dict[int, _Sizes]
    read: dict[int, _Sizes]
    passed: _Sizes
    piece: _Sizes
    summed: _Sizes
    tiles: Mapping[tuple[int, ...], _Sizes]
    """By their readers, and without their summaries."""
    parts: int
    listed: int


def _effort(run: Run, claims: Sequence[Claim], rank: int) -> _Effort:
    """Divides the rank's piece as the rank will."""
    layouts = run.layouts

    def exactly(reads: Iterable[Read]) -> list[tuple[Read, int]]:
        return [(read, tiles.read_bytes([read], layouts)) for read in reads if not read.is_tiny]

    @cache
    def at_most(*reads: Read) -> _Sizes:
        return documents.bytes_by_form(reads, layouts, rank).items()

    sent = pushdown.planned([claim[:3] for claim in claims], layouts, rank)
    clauses = [
        tiles.Clause(n, 0, spec.steps, sent[n], priority, spec.depth) for n, priority, spec, *_ in claims
    ]
    divided = tiles.divide(clauses, layouts)
    by_readers: dict[tuple[int, ...], list[tuple[Read, int]]] = defaultdict(list)
    for readers, reads in divided:  # The same readers may have a tile of elements, and one of particles.
        by_readers[readers] += exactly(reads)
    asked, static = [claim.spec.reads.get(rank, []) for claim in claims], defaultdict(list)
    for claim, reads in zip(claims, asked, strict=True):
        static[claim.job].append([read for read in reads if layouts[read.array].static])
    reads, parts = [read for tile in divided for read in tile.reads], 0
    for read in (*reads, *{read for read in chain(*asked) if layouts[read.array].static}):
        parts += len(layouts[read.array].blocks.boxes_meeting(rank, read.box)) * (1 + read.is_tiny)
    sums = [read for read in reads if isinstance(read.summary, SumSpec)]
    return _Effort(
        static={job: exactly(tiles.static_tile(own).reads) for job, own in static.items()},
        read={pipeline: at_most(*own) for pipeline, own in sent.items()},
        passed=at_most(*map(documents.plain, chain(*asked))),
        piece=at_most(*chain(*sent.values())),
        summed=at_most(*[documents.plain(own) for read in sums for own in sum_costs.elements_for(read)]),
        tiles=by_readers,
        parts=parts,
        listed=sum(boxes.size(read.box) for read in reads if read.lists),
    )
