"""Who does what during one epoch. Every worker holds a copy, so the scheduler can get it back."""

from collections.abc import Set
from contextlib import suppress
from typing import Literal, NamedTuple, TypeAlias

from msgspec import Struct
from msgspec.structs import replace

from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.job_records import JobRecord, JobVersion, KeptTranscript
from tailrace.protocol.control.jobs import COORDINATOR, FOREVER, Steps, Timestamp
from tailrace.protocol.state.captures import CaptureIndex, Room
from tailrace.protocol.state.coverage import Coverage
from tailrace.protocol.state.fresh_copies import Copies
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state.snapshots import RestoreSource, Snapshot, Times


class Member(Struct, frozen=True):
    """One worker, as the scheduler and the other workers know it."""

    id: str
    """Names one process: a worker that restarts at the same address is another member."""
    address: str
    machine: str
    machine_bytes: int
    memory_limit_bytes: int | None = None
    """None takes an equal share of the machine, and of each of its ceilings."""
    ceilings: dict[str, int] = {}
    """Its other limits on memory in bytes, such as control groups. All that name one share it."""
    stand_in: str = ""
    """The address that it has reserved for a stand-in scheduler."""
    rack: str = ""
    """Empty if it was given none. `failure_groups.py` says which workers may fail together."""
    first_speed: float = 1.0
    """The speed with which it begins to serve. The scheduler lowers that of one which has been slow."""

    @property
    def most_bytes(self) -> int:
        """The memory that it could use if it were alone."""
        return min([self.machine_bytes, *self.ceilings.values()])

    @property
    def name(self) -> str:
        """As operators see it."""
        return f"{self.machine}:{self.address.rpartition(':')[2]}"


PEEK_PRIORITY = -(1 << 31)
"""The priority of a peek, which is below every priority that an analyst can give a job."""
STREAM_PRIORITY = PEEK_PRIORITY + 1
"""The default priority of a stream, which is the lowest that an analyst can give."""
NO_SPEED = 1e-6
"""The speed of a worker that gets no work. It is not 0, so that it serves if all the others are lost."""
FORFEIT = -1
"""The state version of an analysis whose state must not be built on. No worker holds it."""
RESUMED = -2
"""The state version of an analysis that goes on from `RestoreSource.origin`, until a step changes it."""
NO_COPY_LEFT = "starts afresh, since no copy was left of its state"
"""The `Watermark.remark` of an analysis whose state is lost, and has no saved one to go on from."""


class Checkpoint(NamedTuple):
    """An analysis' state where the simulation can restart. `Watermark` explains the other fields."""

    step: int
    """The step that a restart would begin with."""
    state_version: int
    since: int | None
    remark: str
    times: Times
    reads: bytes = b""
    coverage: Coverage = Coverage()


class TimeReversal(NamedTuple):
    """A step after which the simulation's time went back."""

    step: int
    time: float
    next_time: float


class Watermark(Struct, frozen=True, array_like=True):
    """How far a pipeline has come: the steps before `step` are settled."""

    step: int = 0
    state_version: int | None = None
    """The step whose carried state the next step starts from, or None for the initial state."""
    capture_index: CaptureIndex | None = None
    """Its captures, if it makes any."""
    checkpoints: tuple[Checkpoint, ...] = ()
    """Its last checkpoints, oldest first."""
    since: int | None = None
    """The first step that its scans have taken in, in this run or an earlier one."""
    remark: str = ""
    """What its next value has to say: that the state began afresh, or left steps out."""
    times: Times = Times()
    """The times of the first and the last step in its scans' state, as far as they are known."""
    turns: tuple[TimeReversal, ...] = ()
    """The reversals that led to a step which it still lags to. A new executor knows a stray time by them."""
    reads: bytes = b""
    """As `Signature.reads`, for its state."""
    coverage: Coverage = Coverage()
    imports: bytes = b""
    """What its executors' imports have read in this run. See `import_pins`."""
    copies: Copies | None = None
    """How the copies of the analyst's functions stand, once one has been called."""

    @property
    def first_covered(self) -> int | None:
        """A value's `since`. That of a scan comes first, since the scan has forgotten nothing."""
        return self.copies.since if self.since is None and self.copies else self.since

    def after_value(self, reason: str) -> tuple["Watermark", str]:
        """The watermark once a value has been published, and that value's reason with the remarks."""
        parts = [reason, self.remark and f"the analysis {self.remark}", *self.coverage.remarks]
        copies = self.copies
        if copies and copies.remark:
            parts, copies = [*parts, copies.remark], copies._replace(was_announced=True)
        return replace(self, remark="", copies=copies), "; ".join(filter(None, parts))

    @property
    def state_versions(self) -> set[int]:
        """The versions of the states that the analysis still needs."""
        versions = [self.state_version, *(checkpoint.state_version for checkpoint in self.checkpoints)]
        return {version for version in versions if version is not None}


class Live(Struct, frozen=True, tag=True, array_like=True):
    """The phase of a pipeline that gets the steps of the present run."""


Pieces: TypeAlias = tuple[tuple[int, int], ...]
"""The sizes of one step's pieces in the order of the ranks, each with how many ranks in a row have it."""


class EarlierCut(NamedTuple):
    """Some steps that ranks have cut into tiles for other jobs than the present ones."""

    steps: list[int]
    tiles: list[tuple[tuple[int, ...], Pieces]]
    """Each tile's readers that are left, and its sizes. All the pipelines that it was cut for are named."""


class Backlog(NamedTuple):
    """The sizes of what a pipeline holds once its ranks have left."""

    pieces: Pieces = ((0, 1),)
    job_pieces: Pieces = ((0, 1),)
    run_pieces: Pieces = ((0, 1),)
    """A step takes no more than these if other pipelines of its job hold it too, or of its run."""
    state_bytes: int = 0
    """The size of one copy of its states and static arrays."""


class Draining(Struct, frozen=True, tag=True, array_like=True):
    """What a pipeline still needs to know of its run, once another run has taken that one's place."""

    end: int
    unknown_before: int
    """As in the run's last schedule."""
    timestamps: list[Timestamp] = []
    backlog: Backlog = Backlog()


class Ended(Struct, frozen=True, tag=True, array_like=True):
    """The phase of a pipeline whose job is over. Its results are those from `first` up to `end`."""

    first: int
    end: int


class Pipeline(Struct, frozen=True, omit_defaults=True):
    """One analysis of one job, or several that share their work."""

    id: int
    name: str
    steps: Steps
    depth: int
    sharers: list[str] = []
    """The names of all its analyses, if there are several."""
    stretch: int = 1
    """How many of its steps in a row it needs for a value."""
    phase: Live | Draining | Ended = Live()
    coordinators: list[int] = []
    """The worker that decides and publishes its results, and then the one with the second copy."""
    at_once: int = 1
    """How many steps may be under way, given the room for their intermediate values and states."""
    room: Room | None = None
    """The room that was granted for its captures, if it makes any."""
    past: RestoreSource | None = None
    """Where its state came from. That of an old leg is dropped, unless it has a gap to tell of."""
    checkpoint_places: int = 0
    """At how many checkpoints its state stays in memory, beside the states of other lines of runs."""
    lender: int | None = None
    """The pipeline whose state it borrows. The two have the same coordinators, which hold some of that."""
    resume: Watermark = Watermark()
    fences: list[tuple[int, int]] = []
    """Recent epochs and the steps they resumed at. Work past a fence, done before it, is void."""
    silent_coordinators: list[str] = []
    """The ids of its coordinators at the last fence, while neither answers. It stands still meanwhile."""
    left_at: int = FOREVER
    """While they are silent: the step from which no rank can have sent them anything."""
    forfeited: int = 0
    """Both coordinators were lost, and may have published up to this step. State restarts only past it."""
    forfeited_from: int = 0
    """The first of those steps that the scheduler had not heard of."""
    ranks: int | None = None
    """The size of its run. None stands for that of the present run."""
    concurrent: int = 1
    """As in its `AnalysisSpec`."""
    readers: int = 0
    """If it is a stream: how many readers share each step."""
    left_out: str = ""
    """Why it gets no step in this leg, although its job does. See `leaving_out` in the scheduler."""
    first_asked: int = 0
    """The first step that its analysis asks for. Its own `steps` begin no earlier than its job."""

    @property
    def analyses(self) -> list[str]:
        """The names of all the analyses that the pipeline runs."""
        return self.sharers or [self.name]

    @property
    def span(self) -> int:
        """How many steps it needs at once, to fill a time window or to keep its callers busy."""
        return max(self.stretch, self.concurrent + 1 if self.concurrent > 1 else 1)

    @property
    def lacks_place(self) -> bool:
        """Whether its scans cannot go back to any checkpoint of its run, unless a place comes free."""
        return bool(self.past and self.past.signature.shapes) and not self.checkpoint_places

    @property
    def consumer(self) -> str:
        """The word for whoever may hold it up by not taking its results."""
        return "reader" if self.readers else "recorder"

    @property
    def draining(self) -> Draining | None:
        return self.phase if isinstance(self.phase, Draining) else None

    @property
    def ended(self) -> Ended | None:
        return self.phase if isinstance(self.phase, Ended) else None

    @property
    def waits_for_commits(self) -> bool:
        """Whether it has room for so few steps that late news of its commit would leave it idle."""
        return self.at_once < 3


class JobEntry(Struct, frozen=True, omit_defaults=True):
    """A job's program for one leg, as the placement lists it. Its tasks and reads are in a `JobSpec`."""

    id: int
    name: str
    run: Leg
    state: Literal["running", "cancelling", "finished", "cancelled"]
    contract_bytes: int
    contract_share: float
    pipelines: list[Pipeline]
    priority: int = 0
    revision: int = 0
    """The revision of the placement that last changed its state."""
    replaces: int | None = None
    """The job that ends where this one starts."""
    aborted: EndReason = NO_REASON
    """Why its run was aborted, once the job is over."""
    order: list[str] = []
    """As in `JobSpec`."""
    version: int = 0
    """The id of the `JobVersion` that it was compiled from."""
    state_holders: tuple[int, ...] = ()
    """The pipelines whose states outlive the program, and have yet to pass into the job's history."""
    is_recorded: bool = False
    """Whether it is over, and a recorder has written all of its results and captures."""
    due_from: int | None = None
    """For a recipe that came before its run's first put: that step. Those that it misses are `skipped`."""
    has_outline: bool = False
    """Whether its document is large, and so is kept only until the job is over. See `documents.outline`."""

    def by_name(self) -> dict[str, Pipeline]:
        """Each analysis' pipeline, under the analysis' own name."""
        found = {name: pipeline for pipeline in self.pipelines for name in pipeline.analyses}
        return {name: replace(found[name], name=name) for name in self.order or found}

    def asks_from(self, step: int) -> bool:
        """Whether any of its analyses asks for this step or a later one."""
        return any(pipeline.steps.between(step) for pipeline in self.pipelines)

    @property
    def is_from_analyst(self) -> bool:
        """Whether it is the first program of a dict, a stream or a peek. Workers compile all others."""
        return self.version == self.id

    @property
    def is_over(self) -> bool:
        return self.state in ("finished", "cancelled")

    @property
    def is_draining(self) -> bool:
        """Whether the program is still finishing the steps of an earlier run or leg."""
        return self.pipelines[0].draining is not None

    @property
    def has_served(self) -> bool:
        """Whether it is over, and is known to have begun. A cancelled job that has no result may not have."""
        has_results = any(
            pipeline.ended and pipeline.ended.first < pipeline.ended.end for pipeline in self.pipelines
        )
        return self.state == "finished" or has_results

    @property
    def is_peek(self) -> bool:
        """Whether it serves one call of a client, and is forgotten after that."""
        return self.priority == PEEK_PRIORITY

    @property
    def is_stream(self) -> bool:
        return any(pipeline.readers for pipeline in self.pipelines)

    @property
    def document(self) -> str:
        """The name of its `JobSpec`, programs and all."""
        return f"{self.id}-whole" if self.has_outline else self.outline

    @property
    def outline(self) -> str:
        """The name of a `JobSpec` that may lack the programs, and that outlives the job."""
        return str(self.id)

    @property
    def static_step(self) -> int:
        """The job's static arrays travel once, as the piece of a step that no simulation has."""
        return -self.id


def places_of(worker: int, primaries: list[int]) -> list[int]:
    """Where the worker stands in a list that may have an entry for each of thousands of ranks."""
    places = [-1]
    with suppress(ValueError):
        while True:
            places.append(primaries.index(worker, places[-1] + 1))
    return places[1:]


class Placement(Struct, frozen=True):
    epoch: int = 0
    members: list[Member] = []
    """Workers are named by their place here. Each has its memory limit filled in."""
    benched: list[Member] = []
    """Alive, but given no work. They hand over what they hold."""
    run: Leg = NO_LEG
    primaries: list[int] = []
    """By rank."""
    standbys: list[int] = []
    """By worker: who holds its second copies. A lone worker is its own standby."""
    jobs: list[JobEntry] = []
    rank_timeout_ticks: int = 0
    revision: int = 0
    """Counts the changes of `jobs`, which need no new epoch."""
    weights: list[float] = []
    """By worker: its share of the ranks' bytes, where an ordinary worker's is 1."""
    speeds: list[float] = []
    """By worker: how much of an ordinary share it has been measured to manage."""
    absent: list[Member] = []
    """Former workers that are silent, and not known to be dead."""
    former_holders: list[tuple[str, str]] = []
    """Pairs of workers, by id, that may hold the only two copies of something from an earlier epoch.

    Those among its own `pairs` are left out, so that only a few are listed after a failover.
    """
    records: list[JobRecord] = []
    departed: list[str] = []
    """As in `Status`, the earliest first."""
    cluster: str = ""
    """The id of the cluster. Epochs order only the placements of one."""
    schedulers: list[str] = []
    """The addresses of the scheduler and of its stand-ins. Only the one that leads listens."""
    ahead_of: int = 0
    """If it has begun ahead of the leadership log: the latest epoch that the log then had."""
    earlier_cuts: list[EarlierCut] = []
    """By these a new scheduler prices the steps that are held."""
    contact_file: str = ""
    """The path that the scheduler was given. The stand-ins find the leadership log beside it."""

    @property
    def version(self) -> tuple[int, int]:
        return (self.epoch, self.revision)

    @property
    def name(self) -> str:
        """No other placement has the same. The empty placement has none."""
        return f"{self.cluster}/{self.epoch}.{self.revision}" if self.epoch else ""

    @property
    def heading(self) -> "Placement":
        """As much of it as tells which placement it is, and which run it serves."""
        return Placement(self.epoch, run=self.run, revision=self.revision, cluster=self.cluster)

    @property
    def root(self) -> int:
        """The root of the relay tree. It is rank 0's primary, so that timestamps travel only downwards."""
        return self.primaries[0] if self.primaries else 0

    def running(self) -> list[JobEntry]:
        return [job for job in self.jobs if job.state == "running"]

    def fed(self) -> list[JobEntry]:
        """The running jobs that get this run's steps. The others are draining jobs of earlier runs."""
        return [job for job in self.running() if job.run == self.run]

    def job_versions(self) -> list[JobVersion]:
        return [version for record in self.records for version in record.versions]

    def record_with(self, version_id: int) -> tuple[JobRecord, JobVersion] | None:
        """A version of a job, and the record that has it."""
        pairs = ((record, version) for record in self.records for version in record.versions)
        return next((pair for pair in pairs if pair[1].id == version_id), None)

    def job_version(self, version_id: int) -> JobVersion | None:
        return found[1] if (found := self.record_with(version_id)) else None

    def job(self, job_id: int) -> JobEntry | None:
        return next((job for job in self.jobs if job.id == job_id), None)

    def job_with(self, pipeline: Pipeline) -> JobEntry:
        return next(job for job in self.jobs if 0 <= pipeline.id - job.id < len(job.pipelines))

    def pipelines(self) -> dict[int, Pipeline]:
        return {pipeline.id: pipeline for job in self.jobs for pipeline in job.pipelines}

    def recorded_pipelines(self, ended: Set[str]) -> dict[int, int]:
        """The priority of each pipeline whose results wait for a recorder that is not among the `ended`."""
        latest = filter(None, (record.latest for record in self.records))
        recorded = {own for version in latest if version.recorder not in ended for own in version.recorded}
        return {n.id: job.priority for job in self.jobs if job.version in recorded for n in job.pipelines}

    def documents(self) -> set[str]:
        named = {str(self.run), *(name for job in self.jobs for name in (str(job.run), job.outline))}
        named.update(job.document for job in self.jobs if not job.is_over)
        named.update(version.document for record in self.records for version in record.living)
        named.update(name for kept in self.transcripts() for name in (str(kept.leg), kept.document))
        return named - {""}

    def transcripts(self) -> list[KeptTranscript]:
        """The transcripts that a later leg of the present run may be compiled from."""
        living = (version.transcript for record in self.records for version in record.living)
        return [kept for kept in living if kept and kept.leg.is_same_run(self.run)]

    def snapshots(self) -> list[Snapshot]:
        """The states of earlier jobs that stay in memory, for a later run or for a job that resumes them."""
        pipelines = [pipeline for job in self.jobs if not job.is_over for pipeline in job.pipelines]
        origins = [pipeline.past.origin for pipeline in pipelines if pipeline.past and pipeline.past.origin]
        histories = (history for record in self.records for history in record.histories.values())
        kept = [state for history in histories for state in history.snapshots]
        return [state for state in (*origins, *kept) if state.held]

    def holders(self, partition: int, pipeline: Pipeline | None = None) -> list[int]:
        """The one or two workers that hold a partition's data, the primary first."""
        if partition == COORDINATOR:
            assert pipeline is not None
            return pipeline.coordinators
        primaries = self.primaries_in_turn(pipeline.ranks if pipeline else None)
        return self.pair(primaries[partition % len(primaries)])

    def primaries_in_turn(self, ranks: int | None) -> list[int]:
        """The workers that the ranks of a run of this size are dealt out to. None is the present run.

        A pipeline's steps, states and captures may outlive its run. Under a run of another size they are
        spread evenly, since that run's first ranks may all be on a few workers.
        """
        if ranks in (None, len(self.primaries)):
            return self.primaries
        working = [worker for worker, weight in enumerate(self.weights) if weight > NO_SPEED]
        return working or list(range(len(self.members)))

    def pairs(self) -> set[tuple[str, str]]:
        """Each worker and its standby, by id."""
        ids = [member.id for member in self.members]
        return {(ids[worker], ids[standby]) for worker, standby in enumerate(self.standbys)}

    def callers(self, pipeline: Pipeline) -> list[int]:
        """The workers that make a pipeline's concurrent calls: its coordinator, and the next in a ring."""
        if pipeline.concurrent == 1:
            return []
        first, count = pipeline.coordinators[0], len(self.members)
        others = (worker % count for worker in range(first + 1, first + count))
        return [first, *(worker for worker in others if self.weights[worker] >= 1)][: pipeline.concurrent]

    def pair(self, worker: int) -> list[int]:
        return list(dict.fromkeys((worker, self.standbys[worker])))
