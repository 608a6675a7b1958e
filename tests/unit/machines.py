"""Drives the core's state machines by hand: a test gives one its events, and looks at its actions."""

from collections import defaultdict
from itertools import count

from msgspec.structs import replace

from tailrace.protocol.arrays.assembly import assemble, pack
from tailrace.protocol.arrays.declaration import Block
from tailrace.protocol.control.by_partition import NO_AMOUNTS, Amounts
from tailrace.protocol.control.jobs import COORDINATOR, AnalysisSpec, JobSpec, Program, Read, Reads, Steps
from tailrace.protocol.control.placement import JobEntry, Member, Pipeline, Placement, Watermark
from tailrace.protocol.control.progress_report import ProgressReport, RankSummary
from tailrace.protocol.control.run_state import Cursor, Offer, RunState, Schedule
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state_machine import EXECUTOR, SCHEDULER, DeferredTask, Dial, Hangup, Machine, Send
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import differences, documents
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.documents import Run
from tailrace.scheduler.leadership.entries import Entry, Leader
from tailrace.scheduler.state_machine import Scheduler
from tailrace.worker.state_machine import Store

RANK_TIMEOUT_TICKS = 5
BLOCKS = [{"x": Block((8,), (4 * rank,), (4,), "float32")} for rank in range(2)]
RUN = Run(Leg("run"), assemble(BLOCKS), ["first", "second"], [None, None], 0.2, ["sim", "sim"])
PUTTING = RankSummary(putting=True, active=True)


def altered(progress, **changes):
    """A progress report with other values, each put in whichever part has a field of its name."""
    for name in ("votes", "contracts", "pipelines"):
        part = getattr(progress, name)
        changes[name] = replace(part, **{n: changes.pop(n) for n in part.__struct_fields__ if n in changes})
    return replace(progress, **changes)


def member(name, machine=None):
    return Member(name, name, machine or name, 1 << 40, 1 << 33)


def job(number, priority=0, *, state="running", revision=1, replaces=None, **pipeline_fields):
    """A job of one pipeline, which has the job's number too."""
    pipeline = Pipeline(number, f"analysis{number}", Steps(), 0, coordinators=[0, 1], fences=[(1, 0)])
    pipelines = [replace(pipeline, **pipeline_fields)]
    return JobEntry(
        number,
        f"job{number}",
        RUN.id,
        state,
        32,
        1.0,
        pipelines,
        priority,
        revision,
        replaces,
        version=number,
    )


def job_document(name, run=RUN.id, *, stateful=False, state_at=0, depth=0):
    """Its one analysis reads all of both ranks. A stateful one carries state at the partition `state_at`."""
    reads = {rank: [Read("x", blocks["x"].box)] for rank, blocks in enumerate(BLOCKS)}
    state_bytes = {state_at: 8} if stateful else {}
    analysis = AnalysisSpec(
        name,
        Steps(),
        depth,
        Reads.of(reads),
        Amounts.of({0: 1, 1: 1, COORDINATOR: 1}),
        Amounts.of(state_bytes),
        NO_AMOUNTS,
        Program({}, {}, {}),
    )
    return documents.pack(JobSpec(name, run, None, [analysis], 32))


class Idle(Machine):
    """Carries the actions and the ticks of a part that is tested by itself."""

    def receive(self, link, message, payload):
        raise AssertionError(message)

    def closed(self, link, ending):
        raise AssertionError(link)

    def watch(self, heard):
        pass

    def advance(self, now):
        pass


class Driver:
    """Stands for the shell. Links have names: a dialled one that of its address, and any other the test's."""

    def __init__(self, machine):
        self.machine, self.actions, self.silent = machine, [], set()
        self.links = defaultdict(count(1).__next__)
        self.dialled = {}
        """The address of each dialled link that is still open. A peer may have several."""

    def hear(self, name, *messages, payload=b""):
        for message in messages:
            self.machine.deliver(self.links[name], message, payload)
        self.flush()

    def lose(self, name, ending):
        self.dialled.pop(self.links[name], None)
        self.machine.lose(self.links.pop(name), ending)
        self.flush()

    def tick(self, ticks=1):
        """Every link brings a heartbeat, unless its name is in `silent`."""
        for _ in range(ticks):
            self.machine.tick({link for name, link in self.links.items() if name not in self.silent})
            self.flush()

    def flush(self):
        actions = self.machine.flush(self.machine.ticks / 10)
        self.links |= {action.address: action.link for action in actions if isinstance(action, Dial)}
        for action in actions:
            if isinstance(action, Dial):
                self.dialled[action.link] = action.address
            elif isinstance(action, Hangup):
                self.dialled.pop(action.link, None)
        self.actions += actions
        if isinstance(self.machine, Scheduler) and (operation := self.machine.log.take_operation()):
            self.machine.log.finish(operation.entry or operation.known)
            self.flush()

    def take(self, name, kind):
        """The messages of that kind which have gone to the peer since the last such call."""
        taken = [
            action
            for action in self.actions
            if isinstance(action, Send) and isinstance(action.message, kind)
            if action.link == self.links[name] or self.dialled.get(action.link) == name
        ]
        self.actions = [action for action in self.actions if not any(action is other for other in taken)]
        return [action.message for action in taken]

    def hear_placement(self, message):
        """Brings a store an `Install` or an `Amend`, as a difference from nothing."""
        payload = differences.between(b"", differences.encode(message))
        self.hear(SCHEDULER, m.Difference(message.placement.name, ""), payload=payload)

    def hung_up(self, name):
        return any(isinstance(action, Hangup) and action.link == self.links[name] for action in self.actions)


class DrivenStore(Driver):
    """Worker "a" in epoch 1. It is the root, both ranks' primary and job 1's coordinator.

    Its standby is "b".
    """

    def __init__(self, *, stateful=False, state_at=0, depth=0, at_once=4):
        super().__init__(Store(member("a")))
        self.serial = 0
        self.placement = Placement(
            1,
            [member("a"), member("b")],
            run=RUN.id,
            primaries=[0, 0],
            standbys=[1, 0],
            jobs=[job(1, depth=depth, at_once=at_once)],
            rank_timeout_ticks=RANK_TIMEOUT_TICKS,
            revision=1,
        )
        self.flush()
        self.hear(SCHEDULER, m.Fetched(str(RUN.id)), payload=documents.pack(RUN))
        document = job_document("job1", stateful=stateful, state_at=state_at, depth=depth)
        self.hear(SCHEDULER, m.Fetched("1"), payload=document)
        self.install(self.placement, RunState())
        for rank in range(2):
            self.hear(f"rank{rank}", m.Attach(RUN.id, 1, rank))
            self.hear(f"bulk{rank}", m.Attach(RUN.id, 1, rank, bulk=True))

    def install(self, placement, run_state):
        self.placement = placement
        run_state = replace(run_state, schedule=replace(run_state.schedule, epoch=placement.epoch))
        self.hear(SCHEDULER, m.Seal(placement.epoch))
        self.hear_placement(m.Install(placement, run_state))
        self.hear("b", ProgressReport(placement.epoch))

    def next_epoch(self, resume=Watermark(), **changes):  # noqa: B008  # A watermark is frozen.
        """Job 1 resumes from `resume`, and the run state stays as it is."""
        epoch, (entry,) = self.placement.epoch + 1, self.placement.jobs
        (pipeline,) = entry.pipelines
        pipeline = replace(pipeline, resume=resume, fences=[*pipeline.fences, (epoch, resume.step)])
        placement = replace(
            self.placement, epoch=epoch, jobs=[replace(entry, pipelines=[pipeline])], **changes
        )
        self.install(placement, self.machine.view.run_state)

    def amend(self, *jobs):
        self.placement = replace(self.placement, jobs=list(jobs), revision=self.placement.revision + 1)
        self.hear_placement(m.Amend(self.placement))

    def follow(self, leased, reached, watermark=Watermark(), offers=(), skips=(), **changes):  # noqa: B008
        """Brings a run state in which job 1 has started at step 0, and leases these steps."""
        self.serial += 1
        leased = list(leased)
        offers = [Offer(step, step, (1,)) for step in offers]
        schedule = Schedule(self.placement.epoch, self.serial, reached, offers, leased, leased=leased)
        self.hear(
            SCHEDULER,
            RunState(
                schedule,
                self.placement.revision,
                {1: Cursor(0, watermark, leased, skips=[*skips])},
                **changes,
            ),
        )

    def put(self, step):
        """Both ranks send their pieces, and rank 0 the time too."""
        self.hear("bulk0", m.TimestampCopy(m.Key(m.Kind.TIMESTAMP, step, 0), time=step / 2))
        for rank in range(2):
            self.hear(f"bulk{rank}", m.TileCopy(piece(step, rank), [], 0, [1]), payload=bytes(16))

    def confirm(self):
        """The standby confirms all that it has been sent or offered. Returns those keys."""
        sent = self.take("b", m.ItemCopy | m.StateCopies | m.Have)
        keys = [
            key
            for message in sent
            for key in ([message.key] if isinstance(message, m.ItemCopy) else message.keys)
        ]
        self.hear("b", m.Got(keys))
        return keys

    def holds(self, key):
        """Asks as its standby would."""
        self.take("b", m.ItemCopy | m.StateCopies | m.Lack)
        self.hear("b", m.Want([key]))
        (answer,) = self.take("b", m.ItemCopy | m.StateCopies | m.Lack)
        return not isinstance(answer, m.Lack)

    def progress(self):
        """The latest that has gone to the scheduler, after a heartbeat's time."""
        self.tick(TIMEOUTS.beat)
        sent = (action.message for action in reversed(self.actions) if isinstance(action, Send))
        return next(message for message in sent if isinstance(message, ProgressReport))

    def records(self):
        """What a reader is shown: the first step, the end and the status of each record."""
        self.hear("reader", m.Poll(1, 0, wait=False))
        (answer,) = self.take("reader", m.Records)
        return [(record.start, record.watermark.step, record.status) for record in answer.records]

    def fed(self, kind):
        return self.take(EXECUTOR, kind)


def piece(step, rank):
    return m.Key(m.Kind.PIECE, step, rank, readers=(1,))


def new_scheduler(epoch=100, **fields):
    """A scheduler that has claimed a log with these fields."""
    return Scheduler(
        Entry(1, "cluster", Leader("claim", "scheduler", None, RANK_TIMEOUT_TICKS), epoch, **fields)
    )


class DrivenScheduler(Driver):
    """A scheduler whose workers run an epoch. The test speaks for each, on the link "worker NAME"."""

    def __init__(self, names="abc"):
        super().__init__(new_scheduler())
        self.names = names
        for name in names:
            self.hear(f"worker {name}", m.Register(member(name), 0, False))
            self.hear(name, m.Beat())  # It answers the scheduler's call at its address.
        self.report(*names)
        self.tick(TIMEOUTS.report)

    @property
    def placement(self):
        return self.machine.placement

    @property
    def root(self):
        return f"worker {self.placement.members[self.placement.root].id}"

    @property
    def serving(self):
        return "".join(sorted(member.id for member in self.placement.members))

    def report(self, *names, suspects=()):
        """These workers answer their latest seal."""
        placement, run_state = self.placement, self.machine.registry.admission.run_state
        for name in names:
            seal = self.take(f"worker {name}", m.Seal)[-1]
            self.hear(
                f"worker {name}",
                m.Report(
                    seal.epoch,
                    placement,
                    m.PackedRunState.of(run_state),
                    {},
                    [],
                    m.Reach(name, 0, dict.fromkeys(suspects, TIMEOUTS.suspect)),
                ),
            )

    def join(self, worker, *ranks):
        """The worker reports these ranks, each on the link of its own number."""
        joins = {
            rank: m.Join(RUN.instances[rank], NO_LEG, rank, 2, pack(BLOCKS[rank]), None, 0.2, "sim")
            for rank in ranks
        }
        self.hear(f"worker {worker}", m.LobbyReport(m.by_outline(joins)))

    def flush(self):
        """Slow work is done at once, and the workers answer roll calls by themselves."""
        before = len(self.actions)
        super().flush()
        for action in self.actions[before:]:
            if isinstance(action, DeferredTask):
                action.work()
                self.flush()
            elif isinstance(action, Send) and isinstance(action.message, m.LobbyAnswers):
                self.machine.deliver(action.link, m.LobbyReport([], roll_call=action.message.roll_call), b"")

    def start_run(self):
        self.join(self.names[0], 0, 1)
        self.tick(2)
        self.report(*self.names)
        self.progress()

    def submit(self, number, name=None, **options):
        document = job_document(name or f"job{number}", self.placement.run)
        self.hear(f"analyst{number}", m.Submit(number, **options), payload=document)

    def start_job(self, number, name=None, **options):
        """Submits it, and has every worker and rank take it up."""
        self.submit(number, name, **options)
        if self.machine.waiting_for == "the workers to take up their work":  # A job may move the ranks.
            self.report(*self.names)
        self.progress()
        self.progress(watermarks={number: Watermark()})

    def progress(self, **changes):
        """The root says that every worker and rank knows the present jobs, unless `changes` say otherwise."""
        epoch, revision = self.placement.version
        serial = self.machine.registry.admission.serial
        progress = ProgressReport(epoch, serial, revision, ranks=PUTTING)
        self.hear(self.root, altered(progress, **{"answered": revision, "adopted": revision} | changes))
