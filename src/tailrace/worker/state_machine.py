"""The store as a state machine. It follows the scheduler's epochs, and routes each message to its part.

There is one recovery path. `Seal` stops all work and reports what is here. `Install` voids the work that
the new epoch does not build on, offers every item to its new holders, and resumes each analysis from its
committed state. A job comes or goes by `Amend`, which touches nothing of the other jobs.
"""

from collections import defaultdict
from collections.abc import Set

from msgspec.structs import replace

from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.progress_report import Tally
from tailrace.protocol.control.run_state import Ledger
from tailrace.protocol.control.step_timings import Effort, Efforts
from tailrace.protocol.state_machine import Ending, Link, Machine, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import blobs, campaign_messages, documents, tasks
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.documents import Run
from tailrace.worker.cluster.downloads import Downloads
from tailrace.worker.cluster.peers import Peers
from tailrace.worker.cluster.relay import Relay
from tailrace.worker.cluster.scheduler_link import Uplink
from tailrace.worker.execution.helpers import Errands
from tailrace.worker.execution.peek_driver import Borrower
from tailrace.worker.execution.task_driver import Feeder, Surroundings
from tailrace.worker.ingest.control_links import Lifelines
from tailrace.worker.ingest.epoch_check import EpochCheck
from tailrace.worker.ingest.ranks import Ranks
from tailrace.worker.ingest.timestamps import Stamps, stamp_of
from tailrace.worker.results.coordinator import Keeper
from tailrace.worker.results.readers import slice_of
from tailrace.worker.results.store import ResultStore
from tailrace.worker.storage import fencing
from tailrace.worker.storage.programs import LOST, Programs
from tailrace.worker.storage.replicas import Item, Replicas
from tailrace.worker.view import View

_ROUTINE = (m.Copy, m.Standing, m.Beat, m.Take)
"""These messages come often, and do not by themselves call for a new tally."""


class Store(Machine):
    def __init__(self, member: Member) -> None:
        super().__init__()
        self.member = member
        self.view = View(Placement(), Ledger(), member.id, {}, {})
        self.feeders: dict[int, Feeder] = {}
        self.leaving = False
        self.effort: Effort | None = None
        """How long this worker takes over a step. The shell measures and sets it."""
        self.refusal = ""
        """Why the scheduler will not have this worker."""
        self._sealed = 0
        """The epoch of the latest seal, which is the only one that the store will install."""
        self._documents: dict[str, Payload] = {}
        self._specs: dict[int, JobSpec] = {}
        self._uplink = Uplink(self)
        self._downloads = Downloads(self, self._uplink, self._from_scheduler, self._find_download)
        self._installed: m.Install | None = None
        self._stamps = Stamps()
        self._peers = Peers(self)
        self._replicas = Replicas(self, self._peers, self.view, added=self._added, secured=self._secured)
        self._lifelines = Lifelines(self, self._peers, self.view)
        self._ranks = Ranks(self, self._lifelines, self._replicas, self.view)
        self._results = ResultStore(self, self._replicas, self.view)
        self._programs = Programs(self._replicas, self.view, self._tell)
        self._errands = Errands(self, self._replicas, self.view, self._tell)
        self._around = Surroundings(
            self, self._replicas, self._ranks, self._programs, self._errands, self._stamps, self._tell
        )
        self._relay: Relay | None = None
        self._epoch_check: EpochCheck | None = None
        self._keepers: dict[int, Keeper] = {}
        self._executors: dict[Link, Feeder] = {}
        self._incoming: dict[Link, blobs.Incoming] = defaultdict(blobs.Incoming)
        self._stirred = False
        """Whether anything but pieces, standings and heartbeats has come since the last, costly tally."""

    @property
    def running(self) -> bool:
        return not self.view.is_sealed

    @property
    def suspects(self) -> list[str]:
        return self._peers.suspects()

    @property
    def is_drained(self) -> bool:
        """Whether it is on the bench, and others have taken over everything that it held."""
        return self.running and not (self.view.serving or self._replicas.items or self._replicas.results)

    @property
    def may_leave(self) -> bool:
        """Whether everything has been handed over, or there is nobody to take it."""
        if self.running and not self.view.serving:
            return self.is_drained
        forlorn = self._uplink.adrift_ticks > TIMEOUTS.failover
        return self.view.placement.closing or not self.view.epoch or forlorn

    def leave(self) -> None:
        self.leaving = True
        self._uplink.tell(m.Enlist(self.member, self._sealed, self.leaving))

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        self._stirred = self._stirred or not isinstance(message, _ROUTINE)
        if isinstance(message, m.EpochChecked) and self._epoch_check:
            self._epoch_check.answered(link, message)
        elif self._ranks.owns(link):
            self._ranks.receive(link, message, payload, isinstance(message, m.Complaint) and self._adrift)
        elif link in self._executors:
            self._from_executor(self._executors[link], message, payload)
        elif self._errands.owns(link):
            self._errands.receive(link, message, payload, self.running)
        elif link in self._peers.workers:
            self._from_peer(link, message, payload)
        elif link in (self._uplink.link, self._downloads.link):
            self._downloads.receive(message, payload)
        elif not self._peers.holds_back(link, message, payload):
            self._from_stranger(link, message, payload)

    def closed(self, link: Link, ending: Ending) -> None:
        self._stirred = True
        if link == self._uplink.link:
            self._uplink.closed()
            self._downloads.abandon()
        elif self._ranks.owns(link):
            self._ranks.closed(link, ending)
        elif link in self._executors and not self._executors[link].error:
            if self.running:
                self._executors[link].restart()
            else:
                self.feeders = {lane: each for lane, each in self.feeders.items() if each.link != link}
            self._executors = {feeder.link: feeder for feeder in self.feeders.values()}
        elif link in self._peers.workers:
            self._ranks.lost_witness(self._peers.workers[link])
        self._peers.closed(link)
        self._incoming.pop(link, None)
        self._replicas.closed(link)
        self._results.closed(link)
        self._errands.closed(link)
        self._downloads.closed(link)

    def watch(self, heard: Set[Link]) -> None:
        self._stirred = True
        self._uplink.watch(self.running)
        if self._uplink.is_dead:
            self._drop_uplink()
        self._downloads.watch(heard)
        for link in self._peers.watch(heard):
            self.hangup(link)
            self.closed(link, Ending.UNKNOWN)
        self._ranks.watch(heard, self._adrift)
        self._errands.watch()
        if self.running:
            for feeder in self.feeders.values():
                feeder.load_if_fetched()
        if self.running and self.ticks % TIMEOUTS.beat == 0:
            for lane in self._keepers.keys() & self.view.analyses.keys() & self.view.ledger.tracks.keys():
                if self._programs.is_lost(self.view.analyses[lane]):
                    self._keepers[lane].error = LOST
            for feeder in self.feeders.values():
                feeder.report_losses()
            for unreachable in self._lifelines.upheld_complaints():
                self._uplink.tell(unreachable)

    def advance(self, now: float) -> None:
        if not self.refusal:
            self._uplink.dial_if_due(m.Enlist(self.member, self._sealed, self.leaving))
        if not (self._stirred or (self._relay and self._ranks.has_news)):
            return
        self._replicas.announce_more()
        if self._epoch_check and (checked := self._epoch_check.advance()):
            self._uplink.tell(checked)
        if self.running:
            self._errands.advance(self._uplink.link)
        for keeper in self._keepers.values():
            keeper.advance()
        self._stirred = False
        if self._relay:
            self._relay.pass_up(self._tally(), self._uplink.link)
        # A stalled handover needs a new epoch too.
        if (self._relay or self.leaving) and (suspects := self.suspects):
            self._uplink.tell_once(m.Accuse(self.view.epoch, suspects))
        for lane, feeder in self.feeders.items():
            if feeder.is_unfit:
                self._uplink.tell_once(m.Unfit(lane, feeder.error))
        if self.is_drained:
            self._uplink.tell_once(m.Drained(self.view.epoch))
        self._results.answer(self.running, self._adrift)

    @property
    def _adrift(self) -> bool:
        """Whether the cluster may have gone on without this worker."""
        return self._uplink.adrift_ticks > TIMEOUTS.suspect or bool(self._peers.suspects(TIMEOUTS.uneasy))

    def _from_scheduler(self, message: Message, payload: Payload) -> None:
        self._uplink.heard()
        match message:
            case Ledger() if self._relay:
                self._follow(message)
            case m.Seal() if message.epoch >= self._sealed and message.epoch > self.view.epoch:
                suspects = self._peers.suspects(TIMEOUTS.uneasy, broken=False)
                self._seal(message.epoch)
                self._uplink.tell(self._report(message, suspects))
            case m.Install() if message.placement.epoch == self._sealed:
                self._install(message)
            case m.Amend() if self.running and message.epoch == self.view.epoch:
                placement = replace(self.view.placement, revision=message.revision, jobs=message.jobs)
                self._amend(replace(placement, campaigns=message.campaigns))
            case m.CheckEpoch() if message.epoch == self._sealed and not self.running:
                self._epoch_check = EpochCheck(self, self._lifelines, message)
            case m.Wait():
                self.refusal = message.reason
            case m.Fetch():
                self._uplink.tell(m.Fetched(message.name), self._documents.get(message.name, b""))
            case m.Fetched():
                self._documents[message.name] = payload

    def _report(self, seal: m.Seal, suspects: list[str]) -> m.Report:
        placement, ledger = self.view.placement, self.view.ledger
        if placement.version in seal.known:
            placement = Placement(epoch=placement.epoch, revision=placement.revision)
        heads, stamps = self._results.heads(), self._held_stamps() if ledger.vacated else []
        return m.Report(seal.epoch, placement, ledger, heads, list(self._documents), suspects, stamps)

    def _find_download(self, name: str) -> tuple[Message, Payload] | None:
        if self._installed and self._installed.name == name:
            return self._installed, b""
        return (m.Fetched(name), self._documents[name]) if name in self._documents else None

    def _from_peer(self, link: Link, message: Message, payload: Payload) -> None:
        worker = self._peers.workers[link]
        match message:
            case m.Copy(m.Key(m.Kind.PROGRAM)) if self._programs.receive(message, payload):
                pass
            case blobs.Blob():
                self._incoming[link].add(message, payload)
            case m.Copy():
                self._take_copy(link, message, payload)
            case m.Got():
                self._replicas.confirm(worker, message.keys)
            case m.Have():
                self.send(link, m.Got(self._replicas.consider(link, message.keys)))
            case m.Want():
                self._replicas.supply(link, message.keys)
            case m.Lack():
                self._programs.lacking(message.keys)
                self._replicas.ask_elsewhere(link, message.keys)
            case m.Alive():
                self._lifelines.forget_closed(message.ranks)
            case m.Sightings():
                self._ranks.sighted(worker, message)
            case Ledger() if self._relay:
                self._follow(message)
            case Tally() if self._relay:
                self._relay.hear(worker, message)
            case tasks.Stamped() if self._relay:
                self._stamp(message)
            case _:
                self._tell(self.view.me, message, payload)

    def _take_copy(self, link: Link, copy: m.Copy, payload: Payload) -> None:
        key, replicas = copy.key, self._replicas
        names = copy.blobs if isinstance(copy, m.StateCopy) else []
        parts = self._incoming[link].claim(names, replicas.blobs_beside(key)) if names else {}
        if parts is None:  # It builds on a state that is not here, so it is asked for in full.
            self.send(link, m.Got(replicas.consider(link, [key])))
            return
        if not replicas.is_coming(key) or replicas.get(key):
            self.send(link, m.Got([key]))
        replicas.add(copy, payload, shared=True, blobs=parts)

    def _from_executor(self, feeder: Feeder, message: Message, payload: Payload) -> None:
        if isinstance(message, tasks.Output) and self.running:
            feeder.receive(message, payload)
        elif isinstance(message, m.Died) and self.running:
            feeder.died(message)
        elif isinstance(message, m.Stuck):
            feeder.stuck = message.stuck

    def _from_stranger(self, link: Link, message: Message, payload: Payload) -> None:
        match message:
            case m.Hello():
                self._peers.greet(link, message, self._sealed)
            case m.Attach():
                self._ranks.attach(link, message)
            case m.Pull():
                self._downloads.request(link, message)
            case m.Poll():
                self._results.poll(link, message)
            case m.Upload():
                self.send(link, self._programs.upload(message, payload, self.running))
            case m.Take():
                complete_in = self.view.epoch if self.running and self.view.ledger.complete else 0
                self.send(link, *slice_of(self._replicas.get(message.key), message.offset, complete_in))
            case campaign_messages.Write():
                self._errands.write(link, message, self.running)
            case m.Probe(epoch):
                self.send(link, self._vitals())
                if epoch > self._sealed and self._uplink.note_missed(epoch):
                    self._drop_uplink()

    def _drop_uplink(self) -> None:
        if (link := self._uplink.link) is not None:
            self.hangup(link)
            self.closed(link, Ending.UNKNOWN)

    def _vitals(self) -> m.Vitals:
        """Returns the answer to a `Probe`. The shell fills in the memory and the CPU time."""
        merged = self._relay.merged if self._relay else None
        return m.Vitals(
            running=self.running,
            ledger=self.view.ledger,
            stall_s=merged.stall_s if merged else 0.0,
            received_bytes=self._ranks.received_bytes,
            memory_bytes=0,
            cpu_s=0.0,
            member=self.member.id,
            version=self.view.placement.version,
            adrift=self._uplink.adrift_ticks > TIMEOUTS.retry,
            silent_ranks=self._ranks.silent(),
            checkpoint=self._stamps.latest_checkpoint,
        )

    def _tell(self, worker: int, message: Message, payload: Payload) -> None:
        """Sends a message to a worker, or handles it at once if that worker is this one."""
        if worker != self.view.me:
            self.send(self._peers.link(worker, payload), message, payload)
            return
        match message:
            case m.Routed() if message.lane in self.feeders:
                self.feeders[message.lane].value(message.step, payload)
            case m.Turn():
                for feeder in self.feeders.values():
                    if feeder.state_lane == message.lane:
                        feeder.turn(message)
            case m.Ended() | m.Saved() if message.lane in self._keepers:
                self._keepers[message.lane].receive(message, payload)
            case m.Upload():
                self._programs.upload(message, payload, self.running)
            case campaign_messages.AskState() | campaign_messages.GiveState():
                self._errands.lend(message, payload)

    def _seal(self, epoch: int) -> None:
        self._sealed, self._relay, self._keepers = epoch, None, {}
        self._epoch_check = None
        self.view.seal()
        self._uplink.forget_told()
        self._peers.seal()
        self._incoming.clear()
        self._replicas.seal()

    def _install(self, install: m.Install) -> None:
        placement, before, self._installed = install.placement, self.view, install
        self._epoch_check = None
        self._open_documents(placement)
        runs = {
            name: before.runs.get(name) or documents.unpack(self._documents[name], Run)
            for name in {placement.run, *(job.run for job in placement.running())} - {""}
        }
        view = self.view = View(placement, install.ledger, self.member.id, runs, self._specs)
        self.effort = None
        self._stamps.clear(new_run=placement.run != before.placement.run)
        self._peers.install(view, before)
        self._relay = Relay(self, self._peers, view) if view.serving else None
        self._replicas.install(view, fencing.rule(before, view))
        self._results.install(view)
        self._ranks.install(view)
        self._start_analyses(afresh=True)
        for item in list(self._replicas.items.values()):
            if item.copy.key.kind is m.Kind.STAMP:
                self._added(item)
        for link, message, payload in self._peers.early():
            self.receive(link, message, payload)

    def _amend(self, placement: Placement) -> None:
        forgotten = self.view.lanes.keys() - placement.lanes().keys()
        self._open_documents(placement)
        self.view.amend(placement, self._specs)
        self._replicas.collect()
        if forgotten:
            self._replicas.forget_results()
        self._results.install(self.view)
        self._start_analyses(afresh=False)
        self._ranks.amend()

    def _open_documents(self, placement: Placement) -> None:
        self._documents = {name: self._documents[name] for name in placement.documents()}
        self._specs = {
            job.id: self._specs.get(job.id) or documents.unpack(self._documents[job.document], JobSpec)
            for job in placement.running()
        }

    def _start_analyses(self, *, afresh: bool) -> None:
        """Gives each running lane its keeper and its feeder. A new epoch starts them `afresh`."""
        view, before, self.feeders = self.view, self.feeders, {}
        self._programs.install(view)
        self._errands.install(view, self._documents)
        open_lanes = {lane.id for job in view.placement.jobs if not job.is_over for lane in job.lanes}
        self._keepers = {lane: keeper for lane, keeper in self._keepers.items() if lane in open_lanes}
        for lane, analysis in view.analyses.items():
            if analysis.lane.keepers[0] == view.me and lane not in self._keepers:
                self._keepers[lane] = Keeper(self._around, self._results, view, analysis)
        for lane, analysis in view.analyses.items():
            homes = {*analysis.spec.homes, *analysis.spec.reads, 0}  # Rank 0's primary vouches for the time.
            if lane not in self._keepers and homes.isdisjoint(view.ranks_of(analysis.lane)):
                continue
            if (feeder := before.pop(lane, None)) and afresh:
                feeder.install(view, analysis)
            elif feeder:
                feeder.amend(analysis)
            kind = Borrower if analysis.spec.loan else Feeder
            self.feeders[lane] = feeder or kind(self._around, view, analysis)
        for feeder in before.values():
            self.hangup(feeder.link)
        self._executors = {feeder.link: feeder for feeder in self.feeders.values()}

    def _follow(self, ledger: Ledger) -> None:
        """Adopts a new ledger, passes it on to workers and ranks, and drops what it has made obsolete."""
        assert self._relay
        if ledger.notice.epoch != self.view.epoch:
            return
        self.view.follow(ledger)
        self._relay.pass_down(ledger)
        self._ranks.announce()
        for feeder in self.feeders.values():
            feeder.follow_ledger()
        self._replicas.collect()
        self._stamps.drop_spent(ledger.notice)

    def _stamp(self, stamped: tasks.Stamped) -> None:
        assert self._relay
        self._stamps.add(stamped)
        self._relay.pass_down(stamped)
        for feeder in self.feeders.values():
            feeder.stamped(stamped)

    def _held_stamps(self) -> list[tasks.Stamped]:
        copies = (item.copy for item in self._replicas.items.values())
        return [stamp_of(copy) for copy in copies if isinstance(copy, m.StampCopy)]

    def _added(self, item: Item) -> None:
        key = item.copy.key
        self._stirred = self._stirred or key.kind is not m.Kind.PIECE
        self._ranks.note(item.copy)
        if key.kind is m.Kind.RESULT:
            self._results.added(item)
        elif isinstance(item.copy, m.StampCopy):
            if self._relay and self.view.me == self.view.placement.root:
                self._stamp(stamp_of(item.copy))
        elif self.running:
            for feeder in self.feeders.values():
                feeder.added(item)

    def _secured(self, key: m.Key) -> None:
        self._stirred = True
        if key.kind in (m.Kind.STATE, m.Kind.PORTION):
            saved = m.Saved(key.lane, key.step, key.home, portion=key.kind is m.Kind.PORTION)
            self._tell(self.view.lanes[key.lane].keepers[0], saved, b"")
            for feeder in self.feeders.values() if self.running else ():
                feeder.secured()
        elif key.kind is not m.Kind.RESULT:
            self._ranks.secured(key)

    def _tally(self) -> Tally:
        view, keepers, feeders = self.view, self._keepers.items(), self.feeders.items()
        starting = self._keepers.keys() & view.analyses.keys() - view.ledger.tracks.keys()
        uploading = {lane for lane in sorted(starting) if not self._programs.secure(view.analyses[lane])}
        own = Tally(
            epoch=view.epoch,
            serial=view.ledger.notice.serial,
            revision=view.placement.revision,
            answered=view.placement.revision,
            adopted=view.placement.revision,
            heads={lane: keeper.committed for lane, keeper in keepers if keeper.committed},
            loading=frozenset(
                lane for lane, feeder in feeders if not feeder.loaded or self._errands.delays_start(lane)
            )
            | uploading,
            stuck=frozenset(lane for lane, feeder in feeders if feeder.stuck or feeder.is_unfit),
            stopped=frozenset(lane for lane, keeper in keepers if keeper.has_stopped),
            settled=self._replicas.settled,
            efforts=Efforts.of(self.effort),
            settings={lane: keeper.setting for lane, keeper in keepers if keeper.setting},
        )
        return own.merge(self._ranks.tally())
