"""The pipelines that a worker takes part in: a task driver for each, and a coordinator for some."""

from collections import Counter
from collections.abc import Iterable
from functools import cache, partial

from tailrace.protocol.control.jobs import Timestamp
from tailrace.protocol.control.progress_report import Overrun, PipelineSummary
from tailrace.protocol.state_machine import Link, Message, Payload
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire import tasks
from tailrace.worker.execution.task_driver import CallDriver, PeekDriver, Services, TaskDriver
from tailrace.worker.results.commit_tree import CommitTree
from tailrace.worker.results.coordinator import Coordinator
from tailrace.worker.results.store import ResultStore
from tailrace.worker.storage.programs import LOST
from tailrace.worker.storage.replicas import Item
from tailrace.worker.view import Analysis, View


class Pipelines:
    """Its parts are kept by pipeline. Drivers outlive an epoch, so that their executors stay loaded.

    The driver of a pipeline's caller is listed under the negative of its id.
    """

    def __init__(self, services: Services, results: ResultStore, view: View) -> None:
        self.drivers: dict[int, TaskDriver] = {}
        self.coordinators: dict[int, Coordinator] = {}
        self._trees: dict[int, CommitTree] = {}
        self._services, self._results, self._view = services, results, view
        self.seated: dict[Link, dict[int, TaskDriver]] = {}
        """The drivers by the links to their executors, and by their seats there."""
        self._by_state: dict[int, list[TaskDriver]] = {}
        """The drivers by the pipeline whose state their steps start from."""
        self._with_new_states: set[int] = set()
        """The pipelines of which a state has come, or has reached its second worker, since `carry_states`."""

    def seal(self) -> None:
        self.coordinators, self._trees, self._with_new_states = {}, {}, set()

    def start(self, view: View, *, afresh: bool) -> None:
        """Gives each running pipeline its coordinator and task driver. A new epoch starts them `afresh`."""
        self._view, before, self.drivers = view, self.drivers, {}
        keep = partial(self._keep_driver, before, afresh=afresh)
        open_pipelines = {
            pipeline.id for job in view.placement.jobs if not job.is_over for pipeline in job.pipelines
        }
        self.coordinators = {
            pipeline: coordinator
            for pipeline, coordinator in self.coordinators.items()
            if pipeline in open_pipelines
        }
        self._trees = {
            pipeline: self._trees.get(pipeline) or CommitTree(view, analysis, self._services.tell)
            for pipeline, analysis in view.analyses.items()
        }
        for pipeline, analysis in view.analyses.items():
            if analysis.pipeline.coordinators[0] == view.me and pipeline not in self.coordinators:
                self.coordinators[pipeline] = Coordinator(
                    self._services, self._results, view, analysis, self._trees[pipeline]
                )
        for pipeline, analysis in view.analyses.items():
            if analysis.pipeline.silent_coordinators:
                continue
            # Rank 0's primary always has a driver, which reports a lost timestamp.
            ranks = view.ranks_of(analysis.pipeline)
            has_ranks = any(rank == 0 or rank in analysis.spec.partitions for rank in ranks)
            kind = PeekDriver if analysis.spec.loan else TaskDriver
            keep(pipeline, kind, analysis, has_work=has_ranks or pipeline in self.coordinators)
            keep(
                -pipeline, CallDriver, analysis, has_work=view.me in view.placement.callers(analysis.pipeline)
            )
        for driver in before.values():
            driver.leave()
        self._list_seats()

    def _list_seats(self) -> None:
        self.seated, self._by_state = {}, {}
        for driver in self.drivers.values():
            self._by_state.setdefault(driver.state_pipeline, []).append(driver)
            self.seated.setdefault(driver.link, {})[driver.seat] = driver

    def _keep_driver(
        self,
        before: dict[int, TaskDriver],
        key: int,
        kind: type[TaskDriver],
        analysis: Analysis,
        *,
        has_work: bool,
        afresh: bool,
    ) -> None:
        """Takes a driver that is needed out of those from `before`, or starts it."""
        view, driver = self._view, before.get(key)
        # A relieved worker keeps its executors, in case they were only slow to import or to compile.
        if not (has_work or (driver and view.serving and view.speed < 1)):
            return
        if driver is None or (driver.stuck and has_work and not driver.has_work):  # It has hung all along.
            driver = kind(self._services, view, analysis)
        elif afresh:
            before.pop(key).install(view, analysis)
        else:
            before.pop(key).amend(analysis)
        self.drivers[key], driver.has_work = driver, has_work

    def owns(self, link: Link) -> bool:
        """Whether the link is to an executor."""
        return link in self.seated

    def is_engine(self, link: Link) -> bool:
        return link in self.seated and next(iter(self.seated[link].values())).executor.is_engine

    def executor_of(self, pipeline: int) -> Link | None:
        driver = self.drivers.get(pipeline)
        return driver.link if driver and driver.has_work and not driver.error else None

    def from_executor(self, link: Link, message: Message, payload: Payload) -> None:
        """An engine's death counts against no step, since any of its pipelines may have caused it."""
        executor = next(iter(self.seated[link].values())).executor
        if isinstance(message, tasks.Seat):
            executor.speaking = message.number
        elif isinstance(message, m.Died | m.Stuck) and executor.is_engine:
            executor.hang_up()
            self.closed(link)
        elif (driver := self.seated[link].get(executor.speaking)) is None:
            pass
        elif isinstance(message, m.Stuck):
            driver.stuck = message.stuck
        elif isinstance(message, tasks.Leave):
            self._move_apart([driver])
        elif isinstance(message, tasks.Output) and not self._view.is_sealed:
            driver.receive(message, payload)
        elif isinstance(message, m.Died) and not self._view.is_sealed:
            driver.died(message)

    def from_worker(
        self, message: m.Routed | m.NextState | m.StepEnded | m.Saved | m.Concluded, payload: Payload
    ) -> None:
        """Takes a message from a peer, or from this worker. The tree passes on what is meant for others."""
        if message.pipeline in self._trees:
            self._trees[message.pipeline].receive(message, payload)
        match message:
            case m.Routed(pipeline, step, self._view.me, is_for_caller):
                if receiver := self.drivers.get(-pipeline if is_for_caller else pipeline):
                    receiver.value(step, payload)
            case m.NextState():
                for driver in self._by_state.get(message.pipeline, ()):
                    driver.start_from(message.watermark)
            case m.StepEnded() if message.pipeline in self.coordinators:
                self.coordinators[message.pipeline].receive(message, payload)
            case m.Concluded():
                self._services.ranks.pauses.note_concluded(message)

    def closed(self, link: Link) -> None:
        """Replaces an executor that has ended. The pipelines of an engine go on apart."""
        drivers = [*self.seated[link].values()]
        drivers[0].executor.closed()
        self._move_apart(drivers)

    def _move_apart(self, drivers: list[TaskDriver]) -> None:
        """Gives each a new executor. During a seal, that is left to the next epoch."""
        for driver in drivers:
            if self._view.is_sealed and not driver.error:
                driver.leave()
                self.drivers = {key: other for key, other in self.drivers.items() if other is not driver}
            elif not driver.error:
                driver.restart()
        self._list_seats()

    def load_fetched(self) -> None:
        if waiting := [driver for driver in self.drivers.values() if driver.error or driver.fetching]:
            for driver in waiting:
                driver.load_if_due()
            self._list_seats()

    def report_losses(self) -> None:
        view = self._view
        for pipeline in self.coordinators.keys() & view.analyses.keys() & view.run_state.cursors.keys():
            if self._services.programs.is_lost(view.analyses[pipeline]):
                self.coordinators[pipeline].error = LOST
        can_all_supply = cache(self._services.ranks.can_all_supply)
        for driver in self.drivers.values():
            driver.report_losses(can_all_supply)

    def carry_states(self) -> None:
        """Starts the steps whose states have come. Those come by the dozen, so this runs once for all."""
        pipelines, self._with_new_states = sorted(self._with_new_states), set()
        for pipeline in pipelines:
            for driver in self._by_state.get(pipeline, ()):
                driver.carry()

    def commit(self, pipelines: Iterable[int]) -> bool:
        """Advances these pipelines' coordinators. Returns whether any has something new to report."""
        has_news = False
        for coordinator in filter(None, map(self.coordinators.get, pipelines)):
            before = coordinator.standing
            coordinator.advance()
            has_news |= coordinator.standing != before
        return has_news

    def recalling(self) -> list[int]:
        """The pipelines that are coordinated here, and wait for a saved state."""
        return [pipeline for pipeline, coordinator in self.coordinators.items() if coordinator.is_recalling]

    def follow_run_state(self) -> None:
        for driver in self.drivers.values():
            driver.follow_run_state()
        for tree in self._trees.values():
            tree.forget_committed()

    def on_timestamp(self, timestamp: Timestamp) -> None:
        for driver in self.drivers.values():
            driver.on_timestamp(timestamp)

    def added(self, item: Item) -> None:
        """Tells the drivers that may need the item. A static piece, with a negative step, names none."""
        key = item.copy.key
        if isinstance(item.copy, m.TileCopy) and key.step >= 0:
            for link, arrived in self.arrivals(item.copy, len(item.payload)).items():
                self._services.machine.send(link, arrived, item.payload)
        elif isinstance(item.copy, m.TileCopy):
            for driver in self.drivers.values():
                driver.give_tile(item)
        elif key.kind is m.Kind.STATE:
            self._with_new_states.add(key.pipeline)

    def arrivals(self, copy: m.TileCopy, size_bytes: int) -> dict[Link, tasks.Arrived]:
        """One message for each executor, however many of its pipelines read the tile."""
        key, drivers = copy.key, self.drivers
        arrivals: dict[Link, tasks.Arrived] = {}
        for place, pipeline in enumerate(key.readers):
            if (driver := drivers.get(pipeline)) and driver.takes(copy, size_bytes):
                if driver.link not in arrivals:
                    arrivals[driver.link] = tasks.Arrived(key.step, key.partition, copy.parts, copy.tile)
                arrivals[driver.link].seats.append((driver.seat, copy.counts[place]))
        return arrivals

    def replicated(self, key: m.Key) -> None:
        """A state or a shard is now on two workers."""
        if key.pipeline in self._trees:
            self._trees[key.pipeline].note_replicated(key)
        self._with_new_states.add(key.pipeline)

    def bytes_by_rank(self) -> Counter[int]:
        """What each of this worker's ranks has lately sent for a step. No plan counts mere summaries."""
        fed = (driver for driver in self.drivers.values() if not driver.analysis.pipeline.draining)
        sent = _by_rank(driver.tile_bytes for driver in fed if driver.analysis.spec.reads_elements)
        return sent | self._services.ranks.particle_bytes(self._view.analyses.keys())

    def particle_bytes(self) -> dict[int, dict[int, int]]:
        """As in `Report`."""
        readers: dict[int, set[int]] = {}
        for analysis in self._view.fed:
            if analysis.spec.reads_particles:
                readers.setdefault(analysis.priority, set()).add(analysis.pipeline.id)
        sizes = {}
        for priority, pipelines in readers.items():
            given = _by_rank(self.drivers[n].excess_bytes for n in pipelines & self.drivers.keys())
            # The union of two counters leaves out their zeros.
            sizes[priority] = {**given, **(given | self._services.ranks.particle_bytes(pipelines))}
        return sizes

    def replicate_programs(self) -> set[int]:
        """Copies the programs of the pipelines that have yet to start. Returns those still on one worker."""
        view, programs = self._view, self._services.programs
        starting = self.coordinators.keys() & view.analyses.keys() - view.run_state.cursors.keys()
        return {pipeline for pipeline in sorted(starting) if not programs.replicate(view.analyses[pipeline])}

    def summary(self, uploading: set[int]) -> PipelineSummary:
        """`uploading` has the pipelines whose programs are still on one worker."""
        coordinators = self.coordinators.items()
        drivers = [(abs(key), driver) for key, driver in self.drivers.items() if driver.has_work]
        delays_start = self._services.helpers.delays_start
        loading = {pipeline for pipeline, driver in drivers if driver.is_loading or delays_start(pipeline)}
        stuck = {pipeline for pipeline, driver in drivers if driver.stuck}
        lacking = {pipeline for pipeline, driver in drivers if driver.lacks_data or driver.fetching}
        return PipelineSummary(
            watermarks={
                pipeline: coordinator.committed
                for pipeline, coordinator in coordinators
                if coordinator.committed
            },
            loading=frozenset(loading | uploading),
            load_errors={pipeline: driver.error for pipeline, driver in drivers if driver.refuses_job},
            unfit=frozenset((pipeline, self._view.me) for pipeline, driver in drivers if driver.is_unfit),
            overruns=frozenset(
                Overrun(pipeline, step, self._view.me)
                for pipeline, driver in drivers
                for step in driver.overruns
            ),
            untried=frozenset(pipeline for pipeline, driver in drivers if driver.is_untried),
            stuck=frozenset(
                stuck | {pipeline for pipeline, coordinator in coordinators if coordinator.is_stuck}
            ),
            # A pipeline whose former coordinators are silent has no driver.
            lacking=frozenset(lacking | (self.coordinators.keys() - self.drivers.keys())),
            stopped=frozenset(pipeline for pipeline, coordinator in coordinators if coordinator.has_stopped),
            settings={
                pipeline: coordinator.setting for pipeline, coordinator in coordinators if coordinator.setting
            },
            held_up=frozenset(pipeline for pipeline, coordinator in coordinators if coordinator.is_held_up),
            result_bytes=self._results.needed_bytes(),
            readers=self._results.present_readers(),
        )


def _by_rank(tile_sizes: Iterable[dict[tuple[int, int], int]]) -> Counter[int]:
    """Adds up several pipelines' sizes by rank and tile. A tile that they share counts once."""
    sizes = Counter[int]()
    for (rank, _), size_bytes in {tile: size for own in tile_sizes for tile, size in own.items()}.items():
        sizes[rank] += size_bytes
    return sizes
