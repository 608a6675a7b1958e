"""What the running pipelines ask of memory, by rank. It does not depend on the placement."""

from collections.abc import Hashable, Mapping, Sequence
from copy import copy
from itertools import pairwise
from typing import NamedTuple, Self, TypeAlias

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.control.jobs import COORDINATOR, AnalysisSpec, Program, Read, Steps
from tailrace.protocol.control.placement import Backlog
from tailrace.protocol.wire import documents, pushdown, tiles
from tailrace.protocol.wire.documents import Run

Bytes: TypeAlias = NDArray[np.float64]


class Claim(NamedTuple):
    pipeline: int
    priority: int
    spec: AnalysisSpec
    job: int = 0


class Demand:
    def __init__(self, run: Run, claims: Sequence[Claim], earlier: "Demand | None" = None) -> None:
        """An `earlier` demand in the same run saves working out again which ranks are alike."""
        self.run, self.claims = run, claims
        self.reserved: Bytes = np.zeros(run.size)
        """By rank: the room that is set aside for captures."""
        self.draining_bytes: Mapping[int, int] = {}
        """What the jobs of earlier runs still hold, by the number of ranks that it came from."""
        self.backlogs: Sequence[Backlog] = ()
        """The same by pipeline and rank."""
        self.result_bytes: Mapping[int, int] = {}
        """By pipeline, even a stopped one: what the workers have found that its results take."""
        known = earlier._kinds if earlier and earlier.run is run else {}
        self._kinds: dict[int, list[int]] = {
            id(spec): known.get(id(spec)) or _kinds_of_rank(spec, run) for _, _, spec, _ in claims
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
        changing = [(pipeline, priority, part(spec, static=False)) for pipeline, priority, spec, _ in claims]
        sent = pushdown.planned(changing, run.layouts, samples)
        self._read = {claim.pipeline: sizes([spec]) for claim, spec in zip(claims, sent, strict=True)}
        self.passed: Bytes = sizes([claim.spec for claim in claims], as_read=True)
        """What each rank's `put` reads, which may be far more than it sends."""
        self.piece: Bytes = sizes(sent)
        """What each rank sends on a step that all pipelines ask for, with each element counted once."""
        self.whole: Bytes = self.piece.copy()
        """By rank, `piece` plus the separate copies that some pipelines get."""
        self.pinned: dict[int, Bytes] = {}
        """By pipeline: the tiles of a step that stay alive while that pipeline alone leases it."""
        largest = np.max([np.zeros(run.size), *self._read.values()], axis=0)
        for pipeline, priority, spec, _ in claims:
            own = self._read[pipeline]
            apart = own <= tiles.own_copy_share(spec.depth) * largest
            self.pinned[pipeline] = np.where(apart, own, self.piece_from(priority))
            self.whole += np.where(apart, own, 0)
        efforts = [_effort(run, claims, sent, rank) for rank in samples]
        self.whole = np.maximum(self.whole, np.array([each.size_bytes for each in efforts])[kind_of.ravel()])
        self.most_parts = max(each.parts for each in efforts)
        """The most boxes that one rank cuts out of its blocks."""
        self.most_listed = max(each.listed for each in efforts)
        """The most elements that one rank picks by lists of indices."""

    def piece_from(self, priority: int) -> Bytes:
        """At most what each rank sends for the pipelines of this priority and above."""
        higher = (self._read[claim.pipeline] for claim in self.claims if claim.priority >= priority)
        return np.minimum(self.piece, sum(higher))

    def with_reserved(
        self,
        reserved: Bytes,
        draining_bytes: Mapping[int, int] | None = None,
        backlogs: Sequence[Backlog] = (),
    ) -> Self:
        other = copy(self)
        other.reserved, other.draining_bytes, other.backlogs = reserved, draining_bytes or {}, backlogs
        return other

    def with_results(self, result_bytes: Mapping[int, int]) -> Self:
        other = copy(self)
        other.result_bytes = result_bytes
        return other

    def without_optional_copies(self) -> Self:
        """The same, once the jobs of earlier runs have given up the second copies that they can spare."""
        draining_bytes = dict(self.draining_bytes)
        for backlog in (each for each in self.backlogs if each.optional):
            step_bytes = sum(size_bytes * ranks for size_bytes, ranks in backlog.pieces)
            ranks = sum(ranks for _, ranks in backlog.pieces)
            draining_bytes[ranks] -= len(backlog.optional) * step_bytes // 2  # It counts half of each copy.
        backlogs = [backlog.without_optional() for backlog in self.backlogs]
        return self.with_reserved(self.reserved, draining_bytes, backlogs)

    def is_of(self, claims: Sequence[Claim]) -> bool:
        return [(n, p, id(s)) for n, p, s, _ in claims] == [(n, p, id(s)) for n, p, s, _ in self.claims]

    def by_rank(self, by_partition: Mapping[int, int]) -> Bytes:
        """Turns sizes by partition into an array by rank, leaving out the coordinator's."""
        sizes = np.zeros(self.run.size)
        for partition, size_bytes in by_partition.items():
            if partition != COORDINATOR:
                sizes[partition] = size_bytes
        return sizes

    def lagged(self) -> Bytes:
        """The earlier steps that lags keep, and the reserved room.

        Pipelines with the same priority and steps share their earlier steps.
        """
        groups: dict[tuple[int, Steps], list[Claim]] = {}
        for claim in self.claims:
            groups.setdefault((claim.priority, claim.spec.steps), []).append(claim)
        total = np.zeros(self.run.size)
        for group in groups.values():
            depths = sorted({0, *(claim.spec.depth for claim in group)})
            for shallower, depth in pairwise(depths):
                total += (depth - shallower) * self.pinned_by([c for c in group if c.spec.depth >= depth])
        return total + self.reserved

    def top(self) -> list[Claim]:
        """The claims of the highest priority at which ranks send more than summaries."""
        highest = max(
            (claim.priority for claim in self.claims if self._read[claim.pipeline].any()), default=0
        )
        return [claim for claim in self.claims if claim.priority == highest]

    def pinned_by(self, claims: Sequence[Claim]) -> Bytes:
        """The tiles of a step that stay alive while only these pipelines lease it."""
        return np.minimum(self.whole, sum(self.pinned[claim.pipeline] for claim in claims))


def reading_all(run: Run) -> AnalysisSpec:
    """An analysis that reads all of every step, and keeps nothing."""
    changing = {name: layout for name, layout in run.layouts.items() if not layout.static}
    reads = {
        rank: [Read(name, box) for name, layout in changing.items() for box in layout.boxes_of(rank)]
        for rank in range(run.size)
    }
    return AnalysisSpec("", Steps(), 0, reads, [], {}, {}, Program({}, {}, {}))


class _Effort(NamedTuple):
    """What one rank does on a step that all pipelines ask for."""

    size_bytes: int
    parts: int
    listed: int


def _effort(run: Run, claims: Sequence[Claim], sent: Sequence[AnalysisSpec], rank: int) -> _Effort:
    """Divides the rank's piece as the rank will. `sent` has each claim's reads of the changing arrays."""
    terms = [
        tiles.Term(claim.pipeline, 0, spec.steps, reads, claim.priority, spec.depth)
        for claim, spec in zip(claims, sent, strict=True)
        if (reads := spec.reads.get(rank))
    ]
    reads = [read for tile in tiles.divide(terms, run.layouts) for read in tile.reads]
    elements = [read for read in reads if not read.summary]
    static = {r for claim in claims for r in claim.spec.reads.get(rank, ()) if run.layouts[r.array].static}
    parts = 0
    for read in (*reads, *static):
        held = run.layouts[read.array].boxes_of(rank)
        parts += len(boxes.within(held, read.box)) if len(held) > 1 else 1
    listed = sum(boxes.size(read.box) for read in elements if read.lists)
    return _Effort(tiles.read_bytes(elements, run.layouts), parts, listed)


def _kinds_of_rank(spec: AnalysisSpec, run: Run) -> list[int]:
    """By rank: a number that is the same where the reads and the blocks differ only by a shift."""

    def shifted(box: Box, origin: Box) -> Box:
        return tuple(
            [
                (start - at, stop - at, stride)
                for (start, stop, stride), (at, _, _) in zip(box, origin, strict=True)
            ]
        )

    def outline(read: Read, rank: int) -> Hashable:
        blocks = run.layouts[read.array].boxes_of(rank)
        return (
            documents.form_of(read),
            *[shifted(box, blocks[0]) for box in (read.box, *blocks)],
        )

    numbers: dict[Hashable, int] = {}
    outlines = (tuple([outline(read, rank) for read in spec.reads.get(rank, ())]) for rank in range(run.size))
    return [numbers.setdefault(each, len(numbers)) for each in outlines]
