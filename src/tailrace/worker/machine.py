"""The store as a state machine. It follows the scheduler's epochs, and routes each message to its part.

There is one recovery path. `Seal` stops all work and reports what is here. `Install` voids the work that
the new epoch does not build on, offers every item to its new holders, and resumes each analysis from its
committed state.
"""

from collections.abc import Callable, Set

from tailrace.protocol import documents, tasks
from tailrace.protocol import messages as m
from tailrace.protocol.documents import Run
from tailrace.protocol.jobs import JobSpec
from tailrace.protocol.ledger import Ledger, Tally
from tailrace.protocol.machine import (
    BEAT_TICKS,
    DOUBT_TICKS,
    SCHEDULER,
    SUSPECT_TICKS,
    Ending,
    Link,
    Machine,
    Message,
    Payload,
)
from tailrace.protocol.placement import Member, Placement
from tailrace.worker.feeder import Feeder, Surroundings
from tailrace.worker.keeper import Keeper
from tailrace.worker.peers import Peers
from tailrace.worker.ranks import Ranks
from tailrace.worker.relay import Relay
from tailrace.worker.replicas import Item, Replicas
from tailrace.worker.results import Results
from tailrace.worker.view import View

RETRY_TICKS = 2


class Store(Machine):
    def __init__(self, member: Member) -> None:
        super().__init__()
        self.member = member
        self.view = View(Placement(), Ledger(), member.id, None, {})
        self.feeders: dict[int, Feeder] = {}
        self.leaving = False
        self.refusal = ""
        """Why the scheduler will not have this worker."""
        self._sealed = 0
        """The latest epoch heard of. The store runs only while its view is of that epoch."""
        self._documents: dict[str, bytes] = {}
        self._specs: dict[int, JobSpec] = {}
        self._scheduler: Link | None = None
        self._dial_at = self._adrift_ticks = 0
        self._accused: list[str] = []
        self._stamps: dict[int, float] = {}
        self._peers = Peers(self)
        self._replicas = Replicas(self, self._peers, self.view, added=self._added, secured=self._secured)
        self._ranks = Ranks(self, self._replicas, self.view)
        self._results = Results(self, self._replicas, self.view)
        self._around = Surroundings(self, self._replicas, self._ranks, self._stamps, self._tell)
        self._relay: Relay | None = None
        self._keepers: dict[int, Keeper] = {}
        self._executors: dict[Link, Feeder] = {}
        self._stirred = False

    @property
    def running(self) -> bool:
        return self.view.epoch == self._sealed > 0

    @property
    def suspects(self) -> list[str]:
        return self._peers.suspects()

    @property
    def may_leave(self) -> bool:
        """Whether everything has been handed over, or there is nobody to take it."""
        if self.running and not self.view.serving:
            return not (self._replicas.items or self._replicas.results)
        return self.view.placement.closing or not self.view.epoch or self._adrift_ticks > 2 * SUSPECT_TICKS

    def leave(self) -> None:
        self.leaving = True
        if self._scheduler is not None:
            self.send(self._scheduler, m.Enlist(self.member, self._sealed, self.leaving))

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        self._stirred = self._stirred or not isinstance(message, m.Beat | m.Copy)
        if link in self._ranks.attached:
            self._ranks.receive(link, message, payload)
        elif link in self._executors:
            self._from_executor(self._executors[link], message, payload)
        elif link in self._peers.workers:
            self._from_peer(link, message, payload)
        elif link == self._scheduler:
            self._from_scheduler(link, message)
        elif not self._peers.holds_back(link, message, payload):
            self._from_stranger(link, message)

    def closed(self, link: Link, ending: Ending) -> None:
        self._stirred = True
        if link == self._scheduler:
            self._scheduler, self._dial_at = None, self.ticks + RETRY_TICKS
        elif link in self._ranks.attached:
            self._ranks.closed(link)
        elif link in self._executors and not self._executors[link].error:
            if self.running:
                self._executors[link].restart()
            else:
                self.feeders = {lane: each for lane, each in self.feeders.items() if each.link != link}
            self._executors = {feeder.link: feeder for feeder in self.feeders.values()}
        self._peers.closed(link)
        self._replicas.closed(link)
        self._results.closed(link)

    def watch(self, heard: Set[Link]) -> None:
        self._stirred = True
        self._adrift_ticks += 1
        if self.running and self._scheduler is not None and self._dial_at == 0:
            self._adrift_ticks = 0
        for link in self._peers.watch(heard):
            self.hangup(link)
            self.closed(link, Ending.UNKNOWN)
        self._ranks.watch(heard, self._doubt)
        if self.running and self.ticks % BEAT_TICKS == 0:
            self._accused = []
            for feeder in self.feeders.values():
                feeder.report_losses()

    def advance(self, now: float) -> None:
        if self._scheduler is None and self.ticks >= self._dial_at and not self.refusal:
            self._scheduler, self._dial_at = self.dial(SCHEDULER), self.ticks + 1
            self.send(self._scheduler, m.Enlist(self.member, self._sealed, self.leaving))
        if not self._stirred:
            return
        self._replicas.announce_more()
        for keeper in self._keepers.values():
            keeper.advance()
        self._stirred = False
        if self._relay:
            self._relay.pass_up(self._tally(), self._scheduler)
        if self._relay or self.leaving:  # A stalled handover needs a new epoch too.
            suspects = self.suspects
            if suspects and suspects != self._accused and self._scheduler is not None:
                self.send(self._scheduler, m.Accuse(self.view.epoch, suspects))
            self._accused = suspects
        self._results.answer(self.running, self._doubt)

    @property
    def _doubt(self) -> bool:
        """Whether the cluster may have gone on without this worker."""
        return self._adrift_ticks > SUSPECT_TICKS or bool(self._peers.suspects(DOUBT_TICKS))

    def _from_scheduler(self, link: Link, message: Message) -> None:
        self._dial_at = 0
        match message:
            case Ledger() if self._relay:
                self._follow(message)
            case m.Seal() if message.epoch >= self._sealed and message.epoch > self.view.epoch:
                suspects = self._peers.suspects(DOUBT_TICKS, broken=False)
                self._seal(message.epoch)
                view, heads, held = self.view, self._results.heads(), list(self._documents)
                known = (view.placement, view.ledger, heads, held)
                self.send(link, m.Report(message.epoch, *known, suspects, self._ranks.deserted))
            case m.Install() if message.placement.epoch == self._sealed:
                self._install(message)
            case m.Wait():
                self.refusal = message.reason
            case m.Fetch():
                self.send(link, m.Fetched(message.name), self._documents.get(message.name, b""))

    def _from_peer(self, link: Link, message: Message, payload: Payload) -> None:
        worker = self._peers.workers[link]
        match message:
            case m.Copy():
                if not self._replicas.is_coming(message.key) or self._replicas.get(message.key):
                    self.send(link, m.Got([message.key]))
                self._replicas.add(message, payload, shared=True)
            case m.Got():
                self._replicas.confirm(worker, message.keys)
            case m.Have():
                self.send(link, m.Got(self._replicas.consider(link, message.keys)))
            case m.Want():
                self._replicas.supply(link, message.keys)
            case Ledger():
                self._follow(message)
            case Tally() if self._relay:
                self._relay.hear(worker, message)
            case tasks.Stamped():
                self._stamp(message)
            case _:
                self._tell(self.view.me, message, payload)

    def _from_executor(self, feeder: Feeder, message: Message, payload: Payload) -> None:
        if isinstance(message, tasks.Output) and self.running:
            feeder.receive(message, payload)
        elif isinstance(message, m.Died) and self.running:
            feeder.died(message)

    def _from_stranger(self, link: Link, message: Message) -> None:
        match message:
            case m.Hello():
                self._peers.greet(link, message, self._sealed)
            case m.Attach():
                self._ranks.attach(link, message)
            case m.Poll():
                self._results.poll(link, message)
            case m.Probe():
                merged = self._relay.merged if self._relay else None
                stall_s, received_bytes = merged.stall_s if merged else 0.0, self._ranks.received_bytes
                self.send(link, m.Vitals(self.running, self.view.ledger, stall_s, received_bytes, 0, 0.0))

    def _tell(self, worker: int, message: Message, payload: Payload) -> None:
        if worker != self.view.me:
            self.send(self._peers.link(worker, payload), message, payload)
            return
        match message:
            case m.Routed() if message.lane in self.feeders:
                self.feeders[message.lane].value(message.step, payload)
            case m.Turn() if message.lane in self.feeders:
                self.feeders[message.lane].turn(message)
            case m.Ended() | m.Saved():
                self._keepers[message.lane].receive(message, payload)

    def _seal(self, epoch: int) -> None:
        self._sealed, self._relay, self._keepers = epoch, None, {}
        self._peers.seal()
        self._replicas.seal()
        self._ranks.seal()

    def _install(self, install: m.Install) -> None:
        placement, before = install.placement, self.view
        known = self._documents | install.documents
        self._documents = {name: known[name] for name in placement.documents()}
        self._specs = {
            job.id: self._specs.get(job.id) or documents.unpack(known[job.document], JobSpec)
            for job in placement.running()
        }
        run = before.run
        if placement.run != before.placement.run:
            run = documents.unpack(known[placement.run], Run) if placement.run else None
        view = self.view = View(placement, install.ledger, self.member.id, run, self._specs)
        self._stamps.clear()
        self._peers.install(view, before)
        self._relay = Relay(self, self._peers, view) if view.serving else None
        self._replicas.install(view, _voider(before, view))
        self._results.install(view)
        self._ranks.install(view)
        self._start_analyses(view)
        for item in list(self._replicas.items.values()):
            if item.copy.key.kind is m.Kind.STAMP:
                self._added(item)
        for link, message, payload in self._peers.early():
            self.receive(link, message, payload)

    def _start_analyses(self, view: View) -> None:
        before, self.feeders = self.feeders, {}
        for lane, analysis in view.analyses.items():
            if analysis.lane.keepers[0] == view.me:
                self._keepers[lane] = Keeper(self._around, self._results, view, analysis)
        for lane, analysis in view.analyses.items():
            homes = {*analysis.spec.homes, *analysis.spec.reads, 0}  # Rank 0's primary vouches for the time.
            if lane not in self._keepers and homes.isdisjoint(view.ranks):
                continue
            if feeder := before.pop(lane, None):
                feeder.install(view, analysis)
            self.feeders[lane] = feeder or Feeder(self._around, view, analysis)
        for feeder in before.values():
            self.hangup(feeder.link)
        self._executors = {feeder.link: feeder for feeder in self.feeders.values()}

    def _follow(self, ledger: Ledger) -> None:
        assert self._relay
        if ledger.notice.epoch != self.view.epoch:
            return
        self.view.ledger = ledger
        self._relay.pass_down(ledger)
        self._ranks.announce()
        for feeder in self.feeders.values():
            feeder.follow_ledger()
        self._replicas.collect()
        for step in [step for step in self._stamps if ledger.notice.is_spent(step)]:
            del self._stamps[step]

    def _stamp(self, stamped: tasks.Stamped) -> None:
        assert self._relay
        self._stamps[stamped.step] = stamped.time
        self._relay.pass_down(stamped)
        for feeder in self.feeders.values():
            feeder.stamped(stamped.step, stamped.time)

    def _added(self, item: Item) -> None:
        key = item.copy.key
        self._stirred = self._stirred or key.kind is not m.Kind.PIECE
        self._ranks.note(key)
        if key.kind is m.Kind.RESULT:
            self._results.added(item)
        elif key.kind is m.Kind.STAMP:
            if self._relay and self.view.me == self.view.placement.root:
                self._stamp(tasks.Stamped(key.step, item.copy.time))
        elif self.running:
            for feeder in self.feeders.values():
                feeder.added(item)

    def _secured(self, key: m.Key) -> None:
        self._stirred = True
        if key.kind is m.Kind.STATE:
            self._tell(self.view.lanes[key.lane].keepers[0], m.Saved(key.lane, key.step, key.home), b"")
        elif key.kind is not m.Kind.RESULT:
            self._ranks.secured(key)

    def _tally(self) -> Tally:
        own = Tally(
            heads={lane: keeper.committed for lane, keeper in self._keepers.items() if keeper.committed},
            loading=frozenset(lane for lane, feeder in self.feeders.items() if not feeder.loaded),
            broken={lane: feeder.error for lane, feeder in self.feeders.items() if feeder.error},
            settled=self._replicas.settled,
        )
        return self._ranks.tally().merge(own)


def _voider(before: View, view: View) -> Callable[[m.Key], bool]:
    """Tells the items of another run, and the work that a later epoch has done or will do again."""
    limits = {}
    for lane in view.lanes.values():
        if lane.fences[0][0] <= before.epoch or lane.id not in before.lanes:
            limits[lane.id] = next(step for epoch, step in lane.fences if epoch > before.epoch)
        else:  # This worker was away for longer than the fences go back.
            track = before.ledger.tracks.get(lane.id)
            limits[lane.id] = max(before.lanes[lane.id].resume.step, track.head.step if track else 0)

    def is_void(key: m.Key) -> bool:
        if key.lane:
            return key.step >= limits.get(key.lane, 0)
        return view.placement.run != before.placement.run

    return is_void
