"""One worker's picture of the cluster during an epoch.

All of a store's parts read it. Only the store itself changes it, by `follow`, `amend` and `seal`.
"""

from collections.abc import Mapping
from typing import NamedTuple

from tailrace.protocol.control.jobs import AnalysisSpec, JobSpec
from tailrace.protocol.control.placement import RESUMED, Lane, Placement
from tailrace.protocol.control.run_state import Ledger
from tailrace.protocol.wire.documents import Run, bytes_by_rank
from tailrace.protocol.wire.messages import Key, Kind


class Analysis(NamedTuple):
    """A running lane, with what its job and the job's document say about it."""

    lane: Lane
    spec: AnalysisSpec
    static_step: int
    deadline_s: float | None
    priority: int


class View:
    def __init__(
        self,
        placement: Placement,
        ledger: Ledger,
        member: str,
        runs: Mapping[str, Run],
        specs: Mapping[int, JobSpec],
    ) -> None:
        """`runs` has the present one, and those of any jobs that are left over."""
        self.epoch = placement.epoch
        self.ledger = ledger
        self.runs, self.run = runs, runs.get(placement.run)
        self.workers = placement.members + placement.benched
        self.me = next((i for i, worker in enumerate(self.workers) if worker.id == member), -1)
        self.serving = 0 <= self.me < len(placement.members)
        self.ranks = [rank for rank, primary in enumerate(placement.primaries) if primary == self.me]
        self.is_sealed = not self.epoch
        """Whether the epoch is over, or there has been none. A sealed worker starts no work."""
        self.amend(placement, specs)

    def follow(self, ledger: Ledger) -> None:
        self.ledger = ledger

    def seal(self) -> None:
        self.is_sealed = True

    def amend(self, placement: Placement, specs: Mapping[int, JobSpec]) -> None:
        """Takes a placement that differs in its jobs alone."""
        self.placement = placement
        self.lanes = placement.lanes()
        self.analyses = {
            lane.id: Analysis(lane, spec, job.static_step, specs[job.id].deadline_s, job.priority)
            for job in placement.running()
            for lane, spec in zip(job.lanes, specs[job.id].analyses, strict=True)
        }
        self.fed = [analysis for analysis in self.analyses.values() if not analysis.lane.leftover]
        """The analyses that get this run's steps."""
        self._run_of = {lane.id: job.run for job in placement.jobs for lane in job.lanes}
        self._static_revisions = {job.static_step: job.revision for job in placement.running()}
        self._revisions = {lane.id: job.revision for job in placement.running() for lane in job.lanes}
        self._snapshots = {snapshot.id for snapshot in placement.snapshots()}
        self._holding_lanes = {lane.id for job in placement.jobs if job.holds_states for lane in job.lanes}

    def holders(self, key: Key) -> list[int]:
        if key.kind is Kind.PORTION:
            return self.placement.portion_holders(key.home, self.lanes[key.lane])
        return self.placement.holders(key.home, self.lanes.get(key.lane))

    def run_of(self, lane: Lane) -> Run:
        return self.runs[self._run_of[lane.id]]

    def ranks_of(self, lane: Lane) -> list[int]:
        """The ranks of the lane's own run whose primary this worker is."""
        if lane.leftover is None:
            return self.ranks
        return [rank for rank in range(self.run_of(lane).size) if self.primary(rank, lane) == self.me]

    def is_leftover(self, key: Key) -> bool:
        """Whether it is a tile of an earlier run."""
        run = self.placement.run
        return any(self._run_of.get(lane, run) != run for lane in key.readers)

    def primary(self, home: int, lane: Lane) -> int:
        return self.placement.holders(home, lane)[0]

    @property
    def steps_kept(self) -> int:
        """How many steps this worker holds at once while the analyses keep up."""
        return 1 + min(1, max((analysis.spec.depth for analysis in self.fed), default=0))

    def piece_sizes(self) -> list[int]:
        """Returns the size of each of this worker's pieces, on a step that every analysis asks for."""
        specs = [analysis.spec for analysis in self.fed]
        return list(filter(None, bytes_by_rank(specs, self.run.layouts, self.ranks))) if self.run else []

    def may_share(self, key: Key) -> bool:
        """Whether the item may be sent to another worker yet.

        A job's static piece or program must wait until all workers know the job, or the receiver would drop
        it as obsolete. A step's piece must wait until the scheduler has found room for a second copy.
        """
        if key.kind is Kind.PIECE and key.step >= 0:
            return key.step not in self.ledger.notice.unreplicated
        if key.kind is Kind.PROGRAM:
            return self._revisions.get(key.lane, 0) <= self.ledger.revision
        return key.step >= 0 or self._static_revisions.get(key.step, 0) <= self.ledger.revision

    def obsolete(self, keys: list[Key]) -> list[Key]:
        """Returns the keys that no lease covers.

        A backlog has many pieces, so it checks only one for each step and set of readers.
        """
        piece = Kind.PIECE
        samples = {(key.step, key.readers): key for key in keys if key.kind is piece}
        spent = {alike for alike, key in samples.items() if self.is_obsolete(key)}
        return [
            key
            for key in keys
            if ((key.step, key.readers) in spent if key.kind is piece else self.is_obsolete(key))
        ]

    def is_obsolete(self, key: Key) -> bool:
        """Whether no lease covers the item.

        Once true it stays true, so a worker with an older ledger only errs towards keeping.
        """
        match key.kind:
            case Kind.PIECE if self.is_leftover(key):
                tracks = (self.ledger.tracks.get(lane) for lane in key.readers if lane in self.analyses)
                return not any(track and key.step in track.leased for track in tracks)
            case Kind.PIECE if key.step >= 0:
                return not self.ledger.is_needed(key.step, key.readers)
            case Kind.PIECE:
                return key.step not in self._static_revisions
            case Kind.STAMP:
                return self.ledger.notice.is_spent(key.step)
            case Kind.STATE if (key.lane, key.step) in self._snapshots:
                return False
            case Kind.STATE if key.lane in self.analyses or key.lane in self._holding_lanes:
                track = self.ledger.tracks.get(key.lane)
                if track is None or key.step >= track.head.step or key.step == track.head.base:
                    return False
                return key.step == RESUMED or key.step not in (*track.head.bases, *track.held)
            case Kind.STATE:
                return True
            case Kind.PROGRAM:
                return key.lane not in self.analyses
            case Kind.RESULT:
                return key.lane not in self.lanes
            case Kind.PORTION:
                return key.lane not in self.lanes or not self._is_on_shelf(key.step, self.lanes[key.lane])
        return False

    def _is_on_shelf(self, step: int, lane: Lane) -> bool:
        """Whether a step's portions are captured, or may yet be."""
        if lane.span:
            return lane.resume.shelf is not None and lane.resume.shelf.has_captured(step)
        track = self.ledger.tracks.get(lane.id)
        if track is None or step >= track.head.step:
            return True
        shelf = track.head.shelf
        return shelf is not None and (step in shelf.recent or shelf.has_captured(step))
