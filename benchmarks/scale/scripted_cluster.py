"""The production scheduler and one production worker, among scripted workers and ranks.

A scripted worker gives the answer that the real one has given to the same question. No step is ever put, and
no executor runs.
"""

import secrets
from collections.abc import Mapping, Sequence

from msgspec.structs import replace

import tailrace
from benchmarks.scale.metered import Arrival, Metered, size_of
from benchmarks.scale.workload import WORKERS_PER_MACHINE
from tailrace.protocol.arrays.assembly import pack
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.control.placement import Member, Placement
from tailrace.protocol.control.progress_report import (
    ContractSummary,
    PipelineSummary,
    ProgressReport,
    RankSummary,
    Votes,
)
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state.legs import NO_LEG
from tailrace.protocol.state_machine import (
    SCHEDULER,
    DeferredTask,
    Dial,
    Ending,
    Link,
    Message,
    Payload,
    Send,
)
from tailrace.protocol.wire import documents, fragments
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Compiled, Propose
from tailrace.scheduler.leadership.entries import Entry, Leader
from tailrace.scheduler.membership.rendezvous import MOST_LOBBIES
from tailrace.scheduler.state_machine import Running, Scheduler
from tailrace.worker.state_machine import Store
from tests.simulated.folder import MemoryFolder

BATCH = 256
"""The scheduler gets this many messages in one turn of its event loop."""
MOST_TICKS = 300
ANALYST_LINK, CALLER_LINK = 1 << 22, 1 << 23
ROUNDS_TO_START = 3
LIMIT_BYTES = 256 << 30


def member_at(number: int) -> Member:
    machine, port = f"node{number // WORKERS_PER_MACHINE:05}", 40000 + number % WORKERS_PER_MACHINE
    address, stand_in = f"tcp://{machine}:{port}", f"tcp://{machine}:{port + 100}"
    return Member(secrets.token_hex(8), address, machine, 16 * LIMIT_BYTES, LIMIT_BYTES, stand_in=stand_in)


class ScriptedCluster:
    def __init__(self, workers: int, is_profiled: bool = False) -> None:
        self.members = {number + 1: member_at(number) for number in range(workers)}
        """By their links to the scheduler."""
        self.placement_bytes = 0
        """The size of all the placements that any worker has been sent, by the scheduler or by a peer."""
        self._real_link, self._is_profiled = 1 + workers // 3, is_profiled
        self._folder = MemoryFolder()
        self._downloads: dict[str, tuple[Message, Payload]] = {}
        """By name: what the scheduler has sent to some worker, which the others can then pull from that."""
        self._download_bytes: dict[str, int] = {}
        self._fragments: dict[int, list[bytes]] = {}
        self._uplink = 0
        self.worker = Metered(Store(self.members[self._real_link]), is_profiled)

    @property
    def placement(self) -> Placement:
        return self.scheduler.machine.placement

    def document(self, name: str) -> Payload:
        return self._downloads[name][1]

    def start_scheduler(self) -> None:
        """Any earlier scheduler dies, and all workers register with the new one at once."""
        leader, latest = Leader(secrets.token_hex(8), "tcp://scheduler:1", None, 1 << 30), None
        while latest is None or latest.leader != leader:
            claim = latest.claimed_by(leader) if latest else Entry(1, "cluster", leader, 1)
            latest = self._folder.append(latest, claim)
        self.scheduler = Metered(Scheduler(latest), self._is_profiled)
        lost, self._uplink = {self._uplink: Ending.CLOSED}, 0
        self._turn_worker(lost=lost)
        while not self._uplink:
            self._turn_worker(heard=set())
        epoch, cluster = latest.roster.epoch and latest.roster.epoch + 1, latest.cluster
        self._play(
            [(n, m.Register(member, epoch, False, cluster), b"") for n, member in self.members.items()]
        )

    def form_run(self, declarations: Sequence[dict[str, tailrace.Block]]) -> None:
        size, lobbies = len(declarations), list(self.members)[:MOST_LOBBIES]
        waiting: dict[Link, dict[Link, m.Join]] = {lobby: {} for lobby in lobbies}
        for rank, arrays in enumerate(declarations):
            join = m.Join(
                secrets.token_hex(8), NO_LEG, rank, size, pack(arrays), None, 0.2, f"sim{rank // 64:05}"
            )
            waiting[lobbies[rank * len(lobbies) // size]][rank] = join
        self._exchange([(lobby, m.LobbyReport(m.by_outline(joins)), b"") for lobby, joins in waiting.items()])
        self._exchange(heard=set(self.members))  # The roll call comes on this tick, and the run on the next.
        self._play()
        self._play([(lobby, m.LobbyReport([], list(joins)), b"") for lobby, joins in waiting.items()])
        assert self.placement.run, self.scheduler.machine.waiting_for

    def submit(self, spec: JobSpec) -> None:
        job = secrets.randbits(60)
        spec, apart = fragments.split(spec)
        self._fragments |= dict(enumerate(apart, job))
        self._play([(ANALYST_LINK, m.Submit(job), documents.pack(spec))])
        for _ in range(ROUNDS_TO_START):
            self._report_progress()
        assert job in self.worker.machine.view.run_state.cursors

    def propose(self, names: Sequence[str]) -> None:
        for number, name in enumerate(names, 1):
            self._play([(ANALYST_LINK, Propose(number, name), b"a recipe")])

    def start_recipes(self, specs: Sequence[JobSpec]) -> None:
        """All the recipes are compiled at the same moment, as they may be at a restart."""
        self._report_progress()
        compiled = [
            (
                number,
                Compiled(number, self.placement.run),
                documents.pack(replace(spec, run=self.placement.run)),
            )
            for number, spec in enumerate(specs, 1)
        ]
        self._play(compiled)
        assert len(self.placement.fed()) == len(specs)

    def tick(self) -> None:
        self._exchange(heard=set(self.members))

    def lose_workers(self, count: int) -> None:
        """Workers in the middle of the placement crash."""
        victims = list(self.members)[len(self.members) // 2 :][:count]
        for link in victims:
            del self.members[link]
        self._play(lost=dict.fromkeys(victims, Ending.CLOSED))

    def _report_progress(self) -> None:
        """The root says that every worker and rank has taken up the jobs, and has voted for every offer."""
        placement, run_state = self.placement, self.worker.machine.view.run_state
        watermarks = {pipeline: cursor.watermark for pipeline, cursor in run_state.cursors.items()}
        progress = ProgressReport(
            placement.epoch,
            run_state.schedule.serial,
            placement.revision,
            low=0,
            ranks=RankSummary(putting=True, active=True),
            votes=Votes(frozenset(offer.id for offer in run_state.schedule.offers)),
            contracts=ContractSummary(placement.revision, placement.revision),
            pipelines=PipelineSummary(watermarks),
        )
        self._play([(self.scheduler.machine.phase.root, progress, b"")])

    def _play(self, arrivals: Sequence[Arrival] = (), lost: Mapping[Link, Ending] = {}) -> None:
        """Gives the scheduler some events, and lets time pass until all workers run its epoch."""
        self._exchange(arrivals, lost)
        for _ in range(MOST_TICKS):
            self.tick()
            is_running = isinstance(self.scheduler.machine.phase, Running)
            if is_running and len(self.placement.members) == len(self.members):
                assert self.worker.machine.view.placement == self.placement
                return
        raise TimeoutError(f"the scheduler waits for {self.scheduler.machine.waiting_for}")

    def _exchange(
        self,
        arrivals: Sequence[Arrival] = (),
        lost: Mapping[Link, Ending] = {},
        heard: set[Link] | None = None,
    ) -> None:
        """Answers for the workers and the file system, until the scheduler has nothing more to say."""
        arrivals, endings, is_due = list(arrivals), list(lost.items()), True
        alive = {member.address for member in self.members.values()}
        while arrivals or endings or is_due:
            actions = self.scheduler.turn(arrivals[:BATCH], dict(endings[:BATCH]), heard)
            del arrivals[:BATCH], endings[:BATCH]
            refused = {dial.link for dial in actions if type(dial) is Dial and dial.address not in alive}
            endings += [(link, Ending.REFUSED) for link in refused]
            arrivals += self._answers([s for s in actions if type(s) is Send and s.link not in refused])
            if operation := self.scheduler.machine.log.take_operation():
                self.scheduler.machine.log.finish(operation.run(self._folder))
            heard, is_due = None, operation is not None or DeferredTask in map(type, actions)

    def _answers(self, sends: Sequence[Send]) -> list[Arrival]:
        for _, message, payload in sends:
            if isinstance(message, m.Fetched | m.Difference) and message.name not in self._downloads:
                self._downloads[message.name] = message, payload
                self._download_bytes[message.name] = size_of(message, payload)
        answers, known = [], dict[str, list[tuple[Message, Payload]]]()
        for link, message, payload in sends:
            self._count_placements(message, payload)
            if isinstance(message, m.Reply) and message.refusal:
                raise tailrace.JobRefused(message.refusal)
            if isinstance(message, m.Probe | m.Seal | m.Fetch):
                if (question := "probe" if isinstance(message, m.Probe) else repr(message)) not in known:
                    known[question] = self._ask_worker(message, payload)
                answers += [(link, *answer) for answer in known[question]]
            elif isinstance(message, m.LobbyAnswers):
                answers.append((link, m.LobbyReport([], roll_call=message.roll_call), b""))
            elif link == self._real_link or isinstance(message, RunState):
                self._ask_worker(message, payload)
        return answers

    def _count_placements(self, message: Message, payload: Payload) -> None:
        if isinstance(message, m.Difference):
            self.placement_bytes += size_of(message, payload)
        elif isinstance(message, m.Redirect):
            installs = (name for name in message.names if isinstance(self._downloads[name][0], m.Difference))
            self.placement_bytes += sum(map(self._download_bytes.__getitem__, installs))

    def _ask_worker(self, message: Message, payload: Payload) -> list[tuple[Message, Payload]]:
        """Gives the real worker the scheduler's message, or what that stands for. Returns its answers."""
        link = CALLER_LINK if isinstance(message, m.Probe) else self._uplink
        names = message.names if isinstance(message, m.Redirect) else ()
        items = [self._downloads[name] for name in names] or [(message, payload)]
        sends = self._turn_worker([(link, *item) for item in items])
        wanted = [(peer, key) for peer, want, _ in sends if isinstance(want, m.Want) for key in want.keys]
        if wanted:
            copies = [
                (peer, m.ItemCopy(key), self._fragments[key.pipeline][key.step]) for peer, key in wanted
            ]
            self._turn_worker(copies, heard=set(self.worker.machine._peers.workers))
        return [(send.message, send.payload) for send in sends if send.link == link]

    def _turn_worker(
        self,
        arrivals: Sequence[Arrival] = (),
        lost: Mapping[Link, Ending] = {},
        heard: set[Link] | None = None,
    ) -> list[Send]:
        actions = self.worker.turn(arrivals, lost, heard)
        for action in actions:
            if type(action) is Dial and action.address == SCHEDULER:
                self._uplink = action.link
        return [action for action in actions if type(action) is Send]
