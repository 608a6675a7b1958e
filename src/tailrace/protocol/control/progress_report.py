"""The workers' answer to the run state, which is merged on its way up the relay tree."""

from typing import NamedTuple

from msgspec import Struct

from tailrace.protocol.arrays.declaration import name_ranks
from tailrace.protocol.control import endings, room_votes
from tailrace.protocol.control.endings import NO_REASON, EndReason
from tailrace.protocol.control.jobs import FOREVER, MOST_STEPS
from tailrace.protocol.control.placement import Watermark
from tailrace.protocol.control.room_votes import RoomVotes
from tailrace.protocol.control.steering import Setting
from tailrace.protocol.control.step_timings import TimingSummary
from tailrace.protocol.state.snapshots import Clock
from tailrace.protocol.state_machine import Message

NO_REVISION = -1
"""In place of a revision: a rank has taken up no contract in this epoch."""
NAMED_RANKS = 8
"""A progress report names no more ranks than this, so that its size is bounded."""


class RankSummary(Struct, frozen=True, array_like=True):
    """Where some ranks are in their lives. The default stands for no rank at all."""

    putting: bool = False
    """Some rank may put more steps."""
    active: bool = False
    """Some rank has yet to leave, though it may be closing."""
    left: bool = False
    """Some rank has left, or has waited long enough to, so no more steps are admitted."""
    disconnected: frozenset[int] = frozenset()
    """Some of the ranks whose machines have closed their control links without an end marker."""
    gone: frozenset[int] = frozenset()
    """Some of the ranks that are known to be dead, or were given up."""
    failure: EndReason = NO_REASON
    """What a rank said as it left without a clean close."""
    crashed: bool = False
    """Some rank's machine closed its link while in reach, so an end marker would have arrived."""

    def merge(self, other: "RankSummary") -> "RankSummary":
        return RankSummary(
            putting=self.putting or other.putting,
            active=self.active or other.active,
            left=self.left or other.left,
            disconnected=some_ranks(self.disconnected | other.disconnected),
            gone=some_ranks(self.gone | other.gone),
            failure=endings.graver(self.failure, other.failure),
            crashed=self.crashed or other.crashed,
        )

    def why_not_closed(self, first_disconnected: frozenset[int]) -> EndReason:
        """The run's reason, given the ranks whose links were the first to close.

        One rank's death often makes the others fail or be killed, so the first sign of trouble counts.
        """
        has_failed = self.failure.is_abort
        if self.gone or (has_failed and first_disconnected):
            cause = f"{name_ranks(first_disconnected or self.gone)} vanished"
            cause += f", and {self.failure.exit}" if self.failure.exit else ""
            if self.crashed or has_failed:
                return EndReason("aborted", cause)
            return endings.unconfirmed(cause, self.failure.exit)
        # A reason stops all ranks. One that has merely exited must not cost the slower ones their last steps.
        return self.failure if has_failed or not self.putting else NO_REASON


class Votes(Struct, frozen=True, array_like=True):
    """What some ranks say of the open offers. The default stands for no rank at all."""

    yes: frozenset[int] | None = None
    """The ids of the offers that every rank voted for. None where there is no rank."""
    no: frozenset[int] = frozenset()
    """The ids of the offers whose step some rank has put without having voted for them."""
    admitted: frozenset[int] = frozenset()
    """The steps on offer that are known to have been admitted in an earlier epoch."""

    def merge(self, other: "Votes") -> "Votes":
        return Votes(in_both(self.yes, other.yes), self.no | other.no, self.admitted | other.admitted)

    def adds_to(self, sent: "Votes") -> bool:
        new_yes = (self.yes or frozenset()) - (sent.yes or frozenset())
        return bool(new_yes or self.no - sent.no) or self.admitted != sent.admitted


class ContractSummary(Struct, frozen=True, array_like=True):
    """Which contracts some ranks have taken up. The default stands for no rank at all."""

    answered: int = FOREVER
    """The latest revision whose contract every rank has taken up, leaving out those that are silent."""
    adopted: int = FOREVER
    """The latest revision whose contract every rank has taken up, leaving out those that have left."""
    since: int = 0
    """The step from which the ranks cut by those contracts."""
    slots: int = MOST_STEPS
    """The fewest steps that any rank with contracted particles has room for, at their recent size."""

    def merge(self, other: "ContractSummary") -> "ContractSummary":
        return ContractSummary(
            answered=min(self.answered, other.answered),
            adopted=min(self.adopted, other.adopted),
            since=max(self.since, other.since),
            slots=min(self.slots, other.slots),
        )

    def adds_to(self, sent: "ContractSummary") -> bool:
        return (self.answered, self.adopted, self.slots) != (sent.answered, sent.adopted, sent.slots)


class Overrun(NamedTuple):
    """A step that has overrun its deadline on a worker, and waits for the scheduler's decision."""

    pipeline: int
    step: int
    worker: int


class PipelineSummary(Struct, frozen=True, array_like=True):
    """What some workers' coordinators and task drivers know of their pipelines."""

    watermarks: dict[int, Watermark] = {}
    loading: frozenset[int] = frozenset()
    """The pipelines whose program some executor has yet to load."""
    load_errors: dict[int, str] = {}
    """By pipeline: why some worker cannot load its program."""
    stuck: frozenset[int] = frozenset()
    """The pipelines with a task that has gone on for so long that they may be suspended."""
    stopped: frozenset[int] = frozenset()
    """The pipelines of cancelled jobs whose coordinators will publish nothing beyond their watermarks."""
    settings: dict[int, Setting] = {}
    """By pipeline: the latest committed steering value, until the run state has it."""
    held_up: frozenset[int] = frozenset()
    """The pipelines whose next result waits until a recorder has written earlier ones."""
    result_bytes: dict[int, int] = {}
    """By pipeline with large results: what they may take on each of its coordinators."""
    lacking: frozenset[int] = frozenset()
    """The pipelines that lack an input, a state or their program, which a silent worker may yet bring."""
    short_of_room: frozenset[int] = frozenset()
    """The pipelines whose particles wait on some rank. That is not worth a report of its own."""
    unfit: frozenset[tuple[int, int]] = frozenset()
    """Each pipeline with a worker that has some of its work, and has failed to load it."""
    untried: frozenset[int] = frozenset()
    """The pipelines of which some worker has yet to find out whether it can load its share in this epoch."""
    readers: frozenset[tuple[int, int]] = frozenset()
    """The streams' readers that are in touch with a worker, each as a pipeline and its own number."""
    overruns: frozenset[Overrun] = frozenset()

    def merge(self, other: "PipelineSummary") -> "PipelineSummary":
        return PipelineSummary(
            watermarks=self.watermarks | other.watermarks,
            loading=self.loading | other.loading,
            load_errors=self.load_errors | other.load_errors,
            unfit=self.unfit | other.unfit,
            untried=self.untried | other.untried,
            overruns=self.overruns | other.overruns,
            stuck=self.stuck | other.stuck,
            lacking=self.lacking | other.lacking,
            stopped=self.stopped | other.stopped,
            settings=self.settings | other.settings,
            held_up=self.held_up | other.held_up,
            readers=self.readers | other.readers,
            short_of_room=self.short_of_room | other.short_of_room,
            result_bytes=self.result_bytes
            | {n: size for n, size in other.result_bytes.items() if size > self.result_bytes.get(n, 0)},
        )

    def adds_to(self, sent: "PipelineSummary") -> bool:
        return (
            self.watermarks.keys() != sent.watermarks.keys()
            or (self.loading, self.stuck, self.stopped) != (sent.loading, sent.stuck, sent.stopped)
            or self.readers != sent.readers
            or (self.unfit, self.overruns) != (sent.unfit, sent.overruns)
            or self.load_errors.keys() != sent.load_errors.keys()
            or (self.held_up, self.result_bytes) != (sent.held_up, sent.result_bytes)
            or any(sent.settings.get(pipeline) != setting for pipeline, setting in self.settings.items())
        )


class Crowding(Struct, frozen=True, array_like=True):
    """The particles beyond the offers' grants that some workers' pipelines need next."""

    size_bytes: int = 0
    largest_rank_bytes: int = 0
    counted_step: int = 0
    """The latest step in those sizes. A worker that has yet to hear of a commit counts an earlier one."""
    step: int = FOREVER
    """The first step with a tile that can get room only if ranks move."""
    room_bytes: int = FOREVER
    """How much of its particles the worker of such a tile could keep."""

    def merge(self, other: "Crowding") -> "Crowding":
        if not (self.size_bytes and other.size_bytes):
            return self if self.size_bytes else other
        counted_step = max(self.counted_step, other.counted_step)
        current = [part for part in (self, other) if part.counted_step == counted_step]
        return Crowding(
            sum(part.size_bytes for part in current),
            max(part.largest_rank_bytes for part in current),
            counted_step,
            *min((self.step, self.room_bytes), (other.step, other.room_bytes)),
        )


class ProgressReport(Message):
    """What a subtree of workers knows of its ranks and pipelines. The default stands for nothing."""

    epoch: int = 0
    own_serial: int = 0
    """The serial of the sender's latest run state, which shows the scheduler that it is being heard."""
    revision: int = FOREVER
    """The latest revision of the placement that every worker has."""
    settled: bool = True
    """Whether every copy that had to move in this epoch has reached its holders."""
    reached: int = 0
    low: int = FOREVER
    """Every rank has put the steps before this one, and has heard their verdicts."""
    stall_s: float = 0.0
    ranks: RankSummary = RankSummary()
    votes: Votes = Votes()
    room: RoomVotes = RoomVotes()
    contracts: ContractSummary = ContractSummary()
    pipelines: PipelineSummary = PipelineSummary()
    crowding: Crowding = Crowding()
    timings: TimingSummary = TimingSummary()
    """The workers' measured step times. They are left out while unchanged, so the relay merges them."""
    clock: Clock | None = None
    """The run's checkpoints and times. Only the root reports them."""
    serial: int = FOREVER
    """The serial of the latest run state that every worker has, and that no fault can therefore undo."""
    unsent_from: int = 0
    """No rank has sent this step or a later one in an earlier epoch, since their links had closed."""

    @property
    def present(self) -> bool:
        """Whether every rank has either been heard in this epoch or left."""
        return self.contracts.adopted != NO_REVISION

    def merge(self, other: "ProgressReport") -> "ProgressReport":
        return ProgressReport(
            epoch=self.epoch,
            own_serial=self.own_serial,
            revision=min(self.revision, other.revision),
            settled=self.settled and other.settled,
            reached=max(self.reached, other.reached),
            low=min(self.low, other.low),
            stall_s=max(self.stall_s, other.stall_s),
            ranks=self.ranks if self.ranks == other.ranks else self.ranks.merge(other.ranks),
            votes=self.votes.merge(other.votes),
            room=self.room if self.room == other.room else room_votes.merged([self.room, other.room]),
            contracts=self.contracts.merge(other.contracts),
            pipelines=self.pipelines.merge(other.pipelines),
            crowding=self.crowding.merge(other.crowding),
            timings=self.timings,
            clock=self.clock or other.clock,
            serial=min(self.serial, other.serial),
            unsent_from=max(self.unsent_from, other.unsent_from),
        )

    def adds_to(self, sent: "ProgressReport") -> bool:
        """Whether this is worth a message of its own, leaving aside how far the pipelines have come."""
        return (
            (self.revision, self.settled, self.reached) != (sent.revision, sent.settled, sent.reached)
            or self.ranks != sent.ranks
            or self.crowding.step != sent.crowding.step
            or self.votes.adds_to(sent.votes)
            or self.room.adds_to(sent.room)
            or self.contracts.adds_to(sent.contracts)
            or self.pipelines.adds_to(sent.pipelines)
        )


def in_both(one: frozenset[int] | None, other: frozenset[int] | None) -> frozenset[int] | None:
    """The votes that two groups of ranks have in common. None stands for a group with no rank."""
    if one is None or other is None:
        return other if one is None else one
    return one & other


def some_ranks(ranks: frozenset[int] | set[int]) -> frozenset[int]:
    return frozenset(sorted(ranks)[:NAMED_RANKS])
