"""The scheduler as a state machine.

While an epoch runs it talks to the root of the relay tree alone. Any change, be it a failure, a new
worker, a new job or its own restart, takes the same path: seal the epoch on every worker, read their
reports, and install the next placement.
"""

from collections.abc import Set

from msgspec.structs import replace

from tailrace.protocol import messages as m
from tailrace.protocol.ledger import Ledger, Tally
from tailrace.protocol.machine import SUSPECT_TICKS, Ending, Link, Machine, Message, Payload
from tailrace.protocol.placement import Placement
from tailrace.protocol.status import SchedulerStatistics
from tailrace.scheduler.blame import RANKS
from tailrace.scheduler.catalogue import Catalogue
from tailrace.scheduler.complaints import Complaints
from tailrace.scheduler.lobby import Lobby
from tailrace.scheduler.roster import Roster, Worker

REPORT_TICKS = 8
"""A seal stops waiting once no report has come for this long."""
SUSPECT_REPORT_TICKS = 3
START_TICKS = 8
"""The workers of an earlier scheduler get this long to come back, before a new cluster may form."""
GATHER_TICKS = 2
ADOPT_TICKS = 20


class Scheduler(Machine):
    def __init__(self, incarnation: int, lost_timeout_ticks: int, rank_timeout_ticks: int) -> None:
        """`incarnation` is the first epoch, and should exceed those of earlier schedulers."""
        super().__init__()
        self.placement = Placement()
        self.roster = Roster()
        self.catalogue = Catalogue()
        self.epochs = 0
        self._epoch = incarnation
        self._lost_timeout_ticks, self._rank_timeout_ticks = lost_timeout_ticks, rank_timeout_ticks
        self._ledger = Ledger()
        """The latest that went out under the placement."""
        self._inherited = False
        self._lobby = Lobby(self)
        self._sealed_at: int | None = 0
        self._reported_at = self._installed_at = 0
        self._regrouped_at = 0
        """When the serving workers last changed."""
        self._change_at: int | None = None
        self._root: Link | None = None
        self._root_silent = self._root_deaf = self._fetch_silent = 0
        self._absent: dict[str, int] = {}
        """Former members that may still hold a last copy, and since when."""
        self._probes: dict[Link, tuple[Link, m.Enlist]] = {}
        self._fetching: dict[str, Link] = {}
        self._requests: dict[Link, tuple[m.Submit | m.Cancel, bytes]] = {}
        self._refusals: dict[int, str] = {}
        self._complaints = Complaints()
        self._tallies: list[Tally] = []

    @property
    def waiting_for(self) -> str:
        if not self.roster.workers:
            return "a worker"
        if self._sealed_at is not None:
            stuck = self.ticks - self._reported_at > REPORT_TICKS and self._lacks_witnesses()
            return "a worker that holds the latest results" if stuck else "the next placement"
        if self.catalogue.run is None or self.catalogue.ended:
            return self._lobby.state.awaited
        return "" if self.catalogue.running() else "a job"

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        if link in self._probes:
            self.hangup(link)
            self._enlist(*self._probes.pop(link))
        elif worker := self.roster.workers.get(link):
            self._from_worker(worker, message, payload)
        else:
            self._from_anyone(link, message, payload)

    def closed(self, link: Link, ending: Ending) -> None:
        self._lobby.leave(link)
        self._requests.pop(link, None)
        self._probes = {probe: each for probe, each in self._probes.items() if each[0] != link}
        if link in self._probes:
            asker, enlist = self._probes.pop(link)
            reason = f"the scheduler cannot reach this worker at {enlist.member.address}"
            self.send(asker, m.Wait(f"{reason}: give it another --host or --interface", fatal=True))
        elif worker := self.roster.workers.pop(link, None):
            self.roster.departed.add(worker.member.id)
            self._seal()

    def watch(self, heard: Set[Link]) -> None:
        if self._sealed_at is None:
            self._watch_root(heard)
            due_back = any(self.roster.is_due_back(member, self.ticks) for member in self.placement.benched)
            calmed = self.roster.patience.factor(self.ticks) < self.placement.patience
            if due_back or calmed or (self._change_at is not None and self.ticks >= self._change_at):
                self._seal()
        elif self._fetching:
            self._watch_fetches(heard)
        catalogue, obstacle = self.catalogue, ""
        if self._sealed_at is not None:
            obstacle = self.waiting_for
        elif catalogue.run and (catalogue.running() or not catalogue.admission.ledger.vacated):
            obstacle = "the end of the run before it"
        if run := self._lobby.muster(f"{self._epoch:x}", obstacle):
            catalogue.open(run)
            self._complaints = Complaints()
            self._seal()

    def advance(self, now: float) -> None:
        if self._sealed_at is None:
            self._serve_requests()
        if self._sealed_at is None:
            self._run(now)
        if self._sealed_at is not None and self._may_install():
            self._install()

    def _from_worker(self, worker: Worker, message: Message, payload: Payload) -> None:
        current = self._sealed_at is None
        match message:
            case Tally() if current and message.epoch == self._epoch:
                self._tallies.append(message)
            case m.Accuse() if current and message.epoch == self._epoch:
                self.roster.accuse(worker.member.id, message.suspects)
                self._seal()
            case m.Report() if message.epoch == self._epoch and not current:
                worker.report, self._reported_at = message, self.ticks
                self.roster.accuse(worker.member.id, message.suspects)
            case m.Fetched():
                self.catalogue.documents[message.name] = bytes(payload)
            case m.Enlist():
                worker.leaving = message.leaving
                self._seal()

    def _from_anyone(self, link: Link, message: Message, payload: Payload) -> None:
        match message:
            case m.Enlist() if message.epoch == 0:
                probe = self.dial(message.member.address)
                self._probes[probe] = (link, message)
                self.send(probe, m.Probe())
            case m.Enlist():
                self._enlist(link, message)
            case m.Join():
                self._lobby.enter(link, message)
                self._direct(link, message)
            case m.Describe():
                self.send(link, self._overview(message.epoch))
            case m.Count():
                self.send(
                    link, m.Counted(SchedulerStatistics(0, 0, 0, 0, self.epochs, self.roster.evictions))
                )
            case m.Fetch():
                self.send(link, m.Fetched(message.name), self.catalogue.documents.get(message.name, b""))
            case m.Submit() | m.Cancel():
                self._requests[link] = (message, bytes(payload))

    def _enlist(self, link: Link, enlist: m.Enlist) -> None:
        if stale := self.roster.find(enlist.member.id):
            self._dismiss(stale)
        self.roster.workers[link] = Worker(link, enlist.member, enlist.leaving)
        self.roster.departed.discard(enlist.member.id)
        if enlist.epoch > self._epoch:
            self._epoch, self._sealed_at = enlist.epoch, None
            self._seal()
        elif self._sealed_at is not None:
            self._reported_at = self.ticks
            self.send(link, m.Seal(self._epoch))
        elif stale:
            self._seal()
        elif self._change_at is None:  # Workers come in groups, and one epoch serves them all.
            self._change_at = self.ticks + GATHER_TICKS

    def _dismiss(self, worker: Worker) -> None:
        self.hangup(worker.link)
        del self.roster.workers[worker.link]

    def _direct(self, link: Link, join: m.Join) -> None:
        """Answers a rank of the present run."""
        run, placement = self.catalogue.run, self.placement
        if (
            self._sealed_at is not None
            or not run
            or run.instances[join.rank : join.rank + 1] != [join.instance]
        ):
            return
        primary = placement.members[placement.primaries[join.rank]]
        if join.suspect == primary.address and self._is_believed(join):
            self.roster.accuse(RANKS, [primary.id])
            self._seal()
        else:
            self._lobby.leave(link)
            self.send(link, m.Directions(run.id, placement.epoch, primary.address))

    def _is_believed(self, complaint: m.Join) -> bool:
        placement, tally = self.placement, self.catalogue.admission.tally
        if self.ticks - self._regrouped_at <= REPORT_TICKS or len(placement.members) == 1:
            return False
        place = placement.primaries[complaint.rank]
        alone = complaint.stalled or (tally and tally.severed)
        if placement.patience > 1 and not alone:
            return False
        needed = 1 if alone else placement.primaries.count(place) // 2 + 1
        return self._complaints.uphold(complaint.rank, placement.members[place].id, needed, self.ticks)

    def _watch_root(self, heard: Set[Link]) -> None:
        admission = self.catalogue.admission
        self._root_silent = 0 if self._root in heard else self._root_silent + 1
        if admission.tally is None or admission.tally.serial == admission.serial:
            self._root_deaf = 0
        self._root_deaf += 1
        if max(self._root_silent, self._root_deaf) > SUSPECT_TICKS * self.placement.patience:
            self.roster.accuse("", [self.placement.members[self.placement.root].id])
            self._seal()

    def _watch_fetches(self, heard: Set[Link]) -> None:
        """Another worker has the documents too, or this one will come back and be asked again."""
        missing = self._fetching.keys() - self.catalogue.documents.keys()
        asked = {self._fetching[name] for name in missing} & self.roster.workers.keys()
        self._fetch_silent = self._fetch_silent + 1 if asked and asked.isdisjoint(heard) else 0
        if self._fetch_silent > SUSPECT_TICKS:
            self._dismiss(self.roster.workers[min(asked)])
            self._fetch_silent = 0

    def _run(self, now: float) -> None:
        catalogue, admission = self.catalogue, self.catalogue.admission
        tracks = admission.ledger.tracks
        for tally in self._tallies:
            if admission.tally and tally.serial > admission.tally.serial:
                self._root_deaf = 0
            if catalogue.run:
                admission.absorb(tally, now)
        self._tallies.clear()
        if admission.ledger.tracks != tracks:
            self.roster.patience.progressed()
        if admission.tally is None:
            return
        self._absent = {
            name: at for name, at in self._absent.items() if self.ticks - at < self._lost_timeout_ticks
        }
        donors = self.placement.benched and self.ticks - self._installed_at < self._lost_timeout_ticks
        if admission.tally.settled and not (self._absent or donors or admission.ledger.complete):
            admission.declare_complete()
        admission.contest(self._lobby.has_run)
        if admission.tally.present and not admission.ledger.notice.aborted:
            self._complaints.forgive()
        for job in catalogue.running():
            errors = [
                admission.tally.broken[lane.id] for lane in job.lanes if lane.id in admission.tally.broken
            ]
            if errors and job.lanes[0].id not in admission.ledger.tracks:
                self._refusals[job.id] = errors[0]
                catalogue.discard(job.id)
                self._seal()
        if catalogue.finish_jobs():
            self._seal()
        if self._sealed_at is None and self._root is not None and (ledger := admission.publish(now)):
            self._ledger = ledger
            self.send(self._root, ledger)
        if self._sealed_at is None:
            self._serve_requests()

    def _serve_requests(self) -> None:
        catalogue, changed = self.catalogue, False
        tally, installed = catalogue.admission.tally, {job.id: job for job in self.placement.jobs}
        for link, (request, packed) in list(self._requests.items()):
            job, refusal = catalogue.jobs.get(request.job), None
            if isinstance(request, m.Cancel):
                changed = changed or bool(job and job.state == "running")
                catalogue.cancel(request.job)
                refusal = "" if tally and not changed else None
            elif request.job in self._refusals:
                refusal = self._refusals.pop(request.job)
            elif job is None:
                refusal = catalogue.submit(request.job, packed, self.placement) or None
                changed = changed or not refusal
            elif tally and job.id in installed:
                # A paused rank delays the job's first step, but need not keep the analyst waiting.
                ids = {lane.id for lane in job.lanes}
                loaded = ids.isdisjoint(tally.loading) and ids.isdisjoint(tally.broken)
                overdue = loaded and self.ticks - self._installed_at > ADOPT_TICKS
                refusal = "" if job.state != "running" or ids <= tally.heads.keys() or overdue else None
            if refusal is not None:
                del self._requests[link]
                self.send(link, m.Answer(refusal))
        if changed:
            self._seal()

    def _seal(self) -> None:
        if self._sealed_at is not None:
            return
        self._epoch += 1
        self._sealed_at = self._reported_at = self.ticks
        self._tallies.clear()
        for worker in self.roster.workers.values():
            worker.report = None
            self.send(worker.link, m.Seal(self._epoch))

    def _may_install(self) -> bool:
        assert self._sealed_at is not None
        reports = {link: worker.report for link, worker in self.roster.workers.items() if worker.report}
        if not reports or not self._catch_up(reports):
            return False
        quiet_ticks, patience = self.ticks - self._reported_at, self.placement.patience
        # A closing rank that has complained does not wait long for its next primary.
        grace_ticks = min(REPORT_TICKS, SUSPECT_REPORT_TICKS * patience)
        awaited = self.roster.awaited(self.placement.members, even_suspects=quiet_ticks < grace_ticks)
        if awaited and quiet_ticks < REPORT_TICKS * patience:
            return False
        if self._lacks_witnesses():
            return self.ticks - self._sealed_at >= self._lost_timeout_ticks
        return self.ticks >= START_TICKS or bool(self.placement.run)

    def _catch_up(self, reports: dict[Link, m.Report]) -> bool:
        """Takes over what the workers know from an earlier scheduler. False while documents are missing."""

        def age(placement: Placement, ledger: Ledger) -> tuple[bool, int, int]:
            return bool(placement.run), placement.epoch, ledger.notice.serial

        link, newest = max(reports.items(), key=lambda each: age(each[1].placement, each[1].ledger))
        if age(newest.placement, newest.ledger) <= age(self.placement, self._ledger):
            return True
        missing = newest.placement.documents() - self.catalogue.documents.keys()
        for name in sorted(missing):
            if self._fetching.get(name) not in reports:
                self._fetching[name] = link
                self.send(link, m.Fetch(name))
        if not missing:
            self._fetching.clear()
            self._inherited = True
            self.placement, self._ledger = newest.placement, newest.ledger
            self.catalogue.restore(newest.placement, newest.ledger)
        return not missing

    def _lacks_witnesses(self) -> bool:
        """Whether there may be results or verdicts that no reporting worker knows of."""
        reported = {worker.member.id for worker in self.roster.workers.values() if worker.report}
        members, lanes = (
            self.placement.members,
            [lane for job in self.placement.running() for lane in job.lanes],
        )
        here = [[members[keeper].id in reported for keeper in lane.keepers] for lane in lanes]
        if self._inherited and lanes:
            # Under an earlier scheduler the missing workers could have gone on by themselves. And steps can
            # be admitted without a worker that has no rank, since it has no votes to pass on.
            voters = {members[primary].id for primary in self.placement.primaries}
            if not any(map(all, here)) or voters.isdisjoint(reported):
                return True
        return not all(map(any, here))

    def _install(self) -> None:
        assert self._sealed_at is not None
        if self._inherited and self._lacks_witnesses():
            self.catalogue.admission.outdate()
        elif self._inherited and self.placement.run:
            root = self.roster.find(self.placement.members[self.placement.root].id)
            if not (root and root.report):
                self.catalogue.admission.doubt_offers()
        serving, benched = self.roster.select(self.ticks)
        for worker in [worker for worker in self.roster.workers.values() if worker.report is None]:
            self._dismiss(worker)
        self._absent |= dict.fromkeys((member.id for member in self.placement.members), self._sealed_at)
        for worker in (*serving, *(worker for worker in benched if worker.leaving)):
            self._absent.pop(worker.member.id, None)
        placement, budget = self.catalogue.place(self.placement, self._epoch, serving, benched)
        if self._inherited or placement.members != self.placement.members:
            self._regrouped_at = self.ticks
        closing = serving[0].leaving and not (self._absent and self.catalogue.running())
        patience = self.roster.patience.factor(self.ticks)
        # A worker must doubt its own links before it gives up on a rank, so both waits grow together.
        timeout = patience * self._rank_timeout_ticks
        self.placement = replace(placement, rank_timeout_ticks=timeout, patience=patience, closing=closing)
        ledger = self._ledger = self.catalogue.admission.install(self.placement, budget)
        for worker in (*serving, *benched):
            assert worker.report
            lacking = {k: v for k, v in self.catalogue.documents.items() if k not in worker.report.documents}
            self.send(worker.link, m.Install(self.placement, ledger, lacking))
            worker.report = None
        self._root, self._root_silent, self._root_deaf = serving[placement.root].link, 0, 0
        self._sealed_at = self._change_at = None
        self._installed_at, self._inherited = self.ticks, False
        self.epochs += 1
        for link, join in list(self._lobby.joins.items()):
            self._direct(link, join)

    def _overview(self, known_epoch: int | None) -> m.Overview:
        catalogue, tally = self.catalogue, self.catalogue.admission.tally
        over = catalogue.ended or catalogue.admission.ledger.notice.aborted
        # A simulation may be restarted before the old one has timed out, and then the new arrays are meant.
        restarted = any(not join.cohort for join in self._lobby.joins.values())
        dying = tally and (tally.severed or (restarted and not tally.present))
        is_open = catalogue.run and catalogue.run.id == self.placement.run and not (over or dying)
        rejected = self._lobby.state.reason if self._lobby.state.fatal else ""
        placement = None if self.placement.epoch == known_epoch else self.placement
        return m.Overview(placement, self.placement.run if is_open else "", self.waiting_for, rejected)
