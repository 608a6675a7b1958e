"""A store's part in campaigns: it starts the errands that its placement calls for, and serves them.

Nothing here has to be remembered across a fault. The recipes to compile and the states to resume follow from
the placement and the ledger, and an analyst whose save was disturbed asks again.
"""

from collections.abc import Callable, Hashable, Iterator, Mapping
from dataclasses import dataclass, field

from msgspec.structs import replace

from tailrace.protocol.control import memory
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import RESUMED, JobEntry
from tailrace.protocol.state.snapshots import Snapshot
from tailrace.protocol.state_machine import Link, Machine, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import campaign_messages as e
from tailrace.protocol.wire import messages as m
from tailrace.worker.storage.replicas import Replicas
from tailrace.worker.view import Analysis, View

CHECKPOINT_SHARE = 1 / 3
"""Of the room for data: the most that one job may take for keeping all of its checkpoints."""
TRIES = 2


@dataclass
class _Errand:
    order: e.Order
    link: Link
    tries: int = 1
    outcome: tuple[e.Done | e.Compiled, Payload] | None = None
    states: dict[m.Key, list[Payload]] = field(default_factory=dict)
    """The states that it is to save. This reference keeps them in memory until they are written."""
    fragments: dict[int, list[Payload]] = field(default_factory=dict)
    """By analysis, the fragments of the large programs that it has compiled."""
    uploaded_in: int = 0
    """The epoch in which those were last sent to their keepers."""
    asked_at: int = 0
    """The tick at which an analyst last asked how the writing goes."""
    complete_in: int = 0
    """The value for `Written.complete_in`."""
    told_on: tuple[int, Link | None] = (0, None)
    """The epoch and the link on which the scheduler was told its outcome."""


class Errands:
    def __init__(
        self, machine: Machine, replicas: Replicas, view: View, tell: Callable[[int, Message, Payload], None]
    ) -> None:
        self._machine, self._replicas, self._view, self._tell = machine, replicas, view, tell
        self._documents: Mapping[str, Payload] = {}
        self._errands: dict[Hashable, _Errand] = {}
        self._askers: dict[Link, str] = {}
        """The analysts that wait for a `Written`, each with its attempt."""

    def install(self, view: View, documents: Mapping[str, Payload]) -> None:
        self._view, self._documents = view, documents

    def owns(self, link: Link) -> bool:
        return link < 0 and self._find(link) is not None

    def is_resuming(self, lane: int) -> bool:
        """Whether some home here has yet to get the state that the lane starts from, and still may."""
        errand, analysis = self._errands.get((lane, self._view.epoch)), self._view.analyses.get(lane)
        return bool(analysis and self._unseeded(analysis)) and not (errand and self._has_lost_state(errand))

    def delays_start(self, lane: int) -> bool:
        """Whether the lane must wait for its earlier state before it starts.

        A lane that replaces another does not wait, because the old lane ends, and yields its state, only once
        the new one has started.
        """
        past = self._view.lanes[lane].past
        return past is not None and not past.awaits and self.is_resuming(lane)

    def advance(self, scheduler: Link | None) -> None:
        """Starts and ends errands to match the placement, and reports their outcomes.

        Call it only while the epoch runs.
        """
        orders = dict([*self._compilations(), *self._resumptions()])
        for key, errand in list(self._errands.items()):
            if isinstance(errand.order, e.Dump):
                if self._machine.ticks - errand.asked_at > TIMEOUTS.abandon:
                    self._end(key)
            elif errand.fragments and (job := self._unstarted_job(errand)):
                self._upload(errand, job)
            elif key not in orders:
                self._end(key)
            elif errand.outcome and scheduler is not None and errand.told_on != (self._view.epoch, scheduler):
                errand.told_on = (self._view.epoch, scheduler)
                if isinstance(errand.order, e.Compile):
                    self._machine.send(scheduler, *errand.outcome)
                elif isinstance(errand.order, e.Resume) and not self._has_lost_state(errand):
                    self._machine.send(scheduler, e.Unreadable(errand.order.lane, errand.outcome[0].error))
        for key, order in orders.items():
            if key not in self._errands:
                self._errands[key] = _Errand(order, self._launch(order))

    def watch(self) -> None:
        for link, attempt in list(self._askers.items()):
            errand = self._errands.get(attempt)
            if errand and self._machine.ticks - errand.asked_at >= TIMEOUTS.beat:
                del self._askers[link]
                self._machine.send(link, e.Written(is_done=False))

    def write(self, link: Link, write: e.Write, running: bool) -> None:
        view = self._view
        if write.attempt not in self._errands:
            wanted = {each.id for each in write.snapshots}
            states = {
                key: item.parts
                for key, item in self._replicas.items.items()
                if key.kind is m.Kind.STATE
                and (key.lane, key.step) in wanted
                and view.holders(key)[0] == view.me
            }
            homes = [
                sorted(key.home for key in states if (key.lane, key.step) == s.id) for s in write.snapshots
            ]
            complete_in = view.epoch if running and view.ledger.complete else 0
            if not states:
                self._machine.send(link, e.Written(True, homes, complete_in=complete_in))
                return
            order = e.Dump(write.snapshots, homes, f"{view.workers[view.me].id}.npz")
            self._errands[write.attempt] = _Errand(
                order, self._launch(order), states=states, complete_in=complete_in
            )
        self._errands[write.attempt].asked_at = self._machine.ticks
        self._askers[link] = write.attempt
        self._answer_askers()

    def receive(self, link: Link, message: Message, payload: Payload, running: bool) -> None:
        """Handles a message from an errand process."""
        errand = self._find(link)
        assert errand
        match message, errand.order:
            case m.Fetch(name), _:
                self._machine.send(link, m.Fetched(name), self._documents.get(name, b""))
            case e.AskState(), e.Dump():
                self._machine.send(link, e.GiveState(link), errand.states[_key(message)][message.part])
            case e.AskState() as borrow, e.Resume() if running:
                held_here = self._replicas.get(key := _key(borrow)) or key.lane not in self._view.lanes
                holder = self._view.me if held_here else self._view.holders(key)[0]
                self._tell(holder, replace(borrow, asker=self._view.me, errand=link), b"")
            case e.Fragment(analysis), _:
                errand.fragments.setdefault(analysis, []).append(payload)
            case e.Seed(home), e.Resume(lane=lane):
                self._seed(lane, home, payload)
            case e.Done() | e.Compiled() as outcome, _:
                self._finish(errand, outcome, payload)
            case m.Died(cause=cause), order if errand.tries < TRIES:
                self._machine.hangup(link)
                errand.link, errand.tries, errand.fragments = self._launch(order), errand.tries + 1, {}
            case m.Died(cause=cause), e.Compile(campaign=campaign, run=run):
                self._finish(errand, e.Compiled(campaign, run, error=f"compiling the recipe {cause}"), b"")
            case m.Died(cause=cause), _:
                self._finish(errand, e.Done(f"the process that had the state {cause}"), b"")

    def lend(self, message: e.AskState | e.GiveState, payload: Payload) -> None:
        """Handles a request for a saved state, or its answer, from this worker or another."""
        if isinstance(message, e.AskState):
            item = self._replicas.get(_key(message))
            self._tell(message.asker, e.GiveState(message.errand), item.parts[message.part] if item else b"")
        elif self.owns(message.errand):
            self._machine.send(message.errand, message, payload)

    def closed(self, link: Link) -> None:
        self._askers.pop(link, None)

    def _find(self, link: Link) -> _Errand | None:
        return next((each for each in self._errands.values() if each.link == link and not each.outcome), None)

    def _launch(self, order: e.Order) -> Link:
        link = self._machine.dial(e.ERRAND)
        self._machine.send(link, order)
        return link

    def _end(self, key: Hashable) -> None:
        if not (errand := self._errands.pop(key)).outcome:
            self._machine.hangup(errand.link)

    def _finish(self, errand: _Errand, outcome: e.Done | e.Compiled, payload: Payload) -> None:
        self._machine.hangup(errand.link)
        errand.outcome, errand.states = (outcome, payload), {}
        self._answer_askers()

    def _answer_askers(self) -> None:
        for link, attempt in list(self._askers.items()):
            errand = self._errands.get(attempt)
            if errand and errand.outcome and isinstance(order := errand.order, e.Dump):
                del self._askers[link]
                self._machine.send(
                    link,
                    e.Written(True, order.homes, order.file, errand.outcome[0].error, errand.complete_in),
                )

    def _unstarted_job(self, errand: _Errand) -> JobEntry | None:
        """The job that was made of what the errand compiled, if that has yet to start."""
        view, order = self._view, errand.order
        assert isinstance(order, e.Compile)
        attempts = (
            a for each in view.placement.campaigns if each.id == order.campaign for a in each.attempts
        )
        ids = {a.job for a in attempts if a.run == order.run and a.compiler == view.workers[view.me].id}
        jobs = (job for job in view.placement.running() if job.id in ids)
        return next((job for job in jobs if job.lanes[0].id not in view.ledger.tracks), None)

    def _upload(self, errand: _Errand, job: JobEntry) -> None:
        """Sends the fragments to their keepers, once per epoch and as soon as all workers know the job."""
        if errand.uploaded_in != self._view.epoch and self._view.ledger.revision >= job.revision:
            errand.uploaded_in = self._view.epoch
            for analysis, fragments in errand.fragments.items():
                lane = job.lanes[analysis]
                for number, fragment in enumerate(fragments):
                    self._tell(lane.keepers[0], m.Upload(lane.id, number), fragment)

    def _has_lost_state(self, errand: _Errand) -> bool:
        """The scheduler is told of a damaged file before the job starts. Any other failure is a loss."""
        order = errand.order
        assert isinstance(order, e.Resume)
        return errand.outcome is not None and (order.origin.held or order.lane in self._view.ledger.tracks)

    def _compilations(self) -> Iterator[tuple[Hashable, e.Order]]:
        placement, ledger = self._view.placement, self._view.ledger
        if not placement.run or ledger.end != FOREVER:
            return
        for campaign in (each for each in placement.campaigns if each.awaits(placement.run)):
            limits = [member.memory_limit_bytes or 0 for member in placement.members]
            roomy = [worker for worker, limit in enumerate(limits) if 2 * limit >= max(limits)]
            if roomy[campaign.id % len(roomy)] == self._view.me:
                room_bytes = int(CHECKPOINT_SHARE * sum(memory.divide(limit).data_bytes for limit in limits))
                details = (campaign.name, placement.run, campaign.deadline_s, campaign.saved, room_bytes)
                jobs = [job for job in placement.jobs if job.name == campaign.name and job.holds_states]
                earlier = [*campaign.history.snapshots, *(each for job in jobs for each in _live_states(job))]
                order = e.Compile(campaign.id, *details, campaign.cluster, earlier)
                yield (campaign.document, placement.run), order

    def _resumptions(self) -> Iterator[tuple[Hashable, e.Order]]:
        """Yields an order for each lane that has to resume from an earlier state.

        The orders wait until every copy is in its place, so that a state which its holder lacks is known to
        be lost.
        """
        view = self._view
        for lane, analysis in view.analyses.items():
            past = analysis.lane.past
            if past is None or past.awaits or not (homes := self._unseeded(analysis)):
                continue
            if past.origin is None:
                for home in homes:
                    self._seed(lane, home, b"")
            elif view.ledger.complete:
                order = e.Resume(-analysis.static_step, lane, homes, past.origin, past.with_history)
                yield (lane, view.epoch), order

    def _unseeded(self, analysis: Analysis) -> list[int]:
        view, lane = self._view, analysis.lane
        track = view.ledger.tracks.get(lane.id)
        if lane.resume.base != RESUMED or (track and track.head.base != RESUMED):
            return []
        own = (home for home in analysis.spec.state_bytes if view.primary(home, lane) == view.me)
        return [home for home in own if not self._replicas.get(m.Key(m.Kind.STATE, RESUMED, home, lane.id))]

    def _seed(self, lane: int, home: int, state: Payload) -> None:
        """Stores a home's starting state.

        It needs no second copy, because any worker can cut it from the snapshot again.
        """
        self._replicas.add(m.StateCopy(m.Key(m.Kind.STATE, RESUMED, home, lane)), state, shared=False)


def _key(borrow: e.AskState) -> m.Key:
    return m.Key(m.Kind.STATE, borrow.base, borrow.home, borrow.lane)


def _live_states(job: JobEntry) -> Iterator[Snapshot]:
    """A lane that may still take steps could end with a state for any step after the first."""
    for lane in job.lanes:
        if past := lane.past:
            yield Snapshot(lane.name, past.signature, past.line, job.run, job.id, lane.id, 0, FOREVER, False)
