"""A store's part in campaigns: it starts the helper processes that its placement calls for, and serves them.

Nothing here has to be remembered across a fault. The recipes to compile and the states to resume follow from
the placement and the run state, and an analyst whose save was disturbed asks again.
"""

from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping
from dataclasses import KW_ONLY, dataclass, field
from itertools import chain
from typing import TypeAlias

from msgspec.structs import replace

from tailrace.protocol.control import memory
from tailrace.protocol.control.jobs import FOREVER
from tailrace.protocol.control.placement import RESUMED, JobEntry, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.restarts import changes
from tailrace.protocol.state.snapshots import RestoreSource, Snapshot
from tailrace.protocol.state_machine import Link, Machine, Message, Payload
from tailrace.protocol.timeouts import TIMEOUTS
from tailrace.protocol.wire import campaign_messages as cm
from tailrace.protocol.wire import messages as m
from tailrace.worker.execution import compilers
from tailrace.worker.storage.replicas import Replicas
from tailrace.worker.view import Analysis, View

TRIES = 2
TRIES_FOR_A_STATE = 10
"""Giving up costs a state that cannot be replaced. But its own unpickling may be what kills the process."""
SMALL_STATE_BYTES = 1 << 20
"""A worker resumes up to this much of a state in less time than it takes to start a process."""
ABANDONED_SAVE_TICKS = 300
"""A save is ended and forgotten once no analyst has asked about it for this long."""
HUNG_SAVE_TICKS = 100
SLOWEST_BYTES_PER_TICK = 1_000_000
"""A save hangs once it has been silent for that long, beyond the time that its bytes take at this rate."""
_Outcome: TypeAlias = cm.Done | cm.Compiled | cm.Recalled


@dataclass
class _HelperProcess:
    """One that recalls saved states, or what the three kinds below have in common."""

    link: Link
    order: cm.Order
    _: KW_ONLY
    tries: int = 1
    outcome: tuple[_Outcome, Payload] | None = None
    told_on: tuple[int, Link | None] = (0, None)
    """The epoch and the link on which the scheduler was told its outcome."""


@dataclass
class _Compiling(_HelperProcess):
    order: cm.Compile
    fragments: dict[int, list[Payload]] = field(default_factory=dict)
    """By analysis, the fragments of the large programs that it has compiled."""
    uploaded_in: int = 0
    """The epoch in which those were last sent to their coordinators."""


@dataclass
class _Resuming(_HelperProcess):
    order: cm.Resume
    queue: int | None
    """As `HelperManager._queue_of`."""
    seeds: dict[int, Payload] = field(default_factory=dict)
    """By partition: the states that are ready, but wait for the run's first time to confirm their origin."""


@dataclass
class _Saving(_HelperProcess):
    order: cm.Dump
    states: dict[m.Key, list[Payload]]
    """The states that it is to save. This reference keeps them in memory until they are written."""
    complete_in: int
    """The value for `Written.complete_in`."""
    asked_at: int = 0
    """The tick at which an analyst last asked how the writing goes."""
    heard_at: int = 0
    given_bytes: int = 0
    """The tick at which it last asked for a part of a state, and how much it has been given so far."""

    def is_hung(self, ticks: int) -> bool:
        return ticks - self.heard_at > HUNG_SAVE_TICKS + self.given_bytes // SLOWEST_BYTES_PER_TICK


class HelperManager:
    def __init__(
        self, machine: Machine, replicas: Replicas, view: View, tell: Callable[[int, Message, Payload], None]
    ) -> None:
        self._machine, self._replicas, self._view, self._tell = machine, replicas, view, tell
        self._documents: Mapping[str, Payload] = {}
        self._helpers: dict[Hashable, _HelperProcess] = {}
        self._saves: dict[str, _Saving] = {}
        """By the analyst's name for the attempt."""
        self._askers: dict[Link, str] = {}
        """The analysts that wait for a `Written`, each with its attempt."""
        self._own_recipes: list[compilers.Duty] = []
        self._recipes_of: Placement | None = None
        """`compilers.duties`, and the placement for which that was worked out."""
        self._awaited_since: dict[Hashable, int] = {}
        """The tick at which each of those recipes was first found to lack its job."""
        self._seeded: set[int] = set()
        """The pipelines that are known to lack no starting state here, under the present placement."""

    def install(self, view: View, documents: Mapping[str, Payload]) -> None:
        self._view, self._documents, self._seeded = view, documents, set()

    def owns(self, link: Link) -> bool:
        return link < 0 and self._find(link) is not None

    def is_resuming(self, pipeline: int) -> bool:
        """Whether some partition here still waits for the state that the pipeline starts from."""
        analysis = self._view.analyses.get(pipeline)
        is_lost = self._has_lost_state(self._resumer(pipeline)) and not self._is_unconfirmed(pipeline)
        return bool(analysis and self._lacks_a_seed(analysis)) and not is_lost

    @property
    def is_idle(self) -> bool:
        return not self._helpers

    def delays_start(self, pipeline: int) -> bool:
        """Whether the pipeline must wait for its earlier state before it starts.

        A pipeline that replaces another does not wait, because the old pipeline ends, and yields its state,
        only once the new one has started.
        """
        past = self._view.pipelines[pipeline].past
        if past and past.awaits:
            helper = self._resumer(pipeline)
            return past.can_read_ahead and self.is_resuming(pipeline) and not (helper and helper.outcome)
        return past is not None and self.is_resuming(pipeline)

    def advance(self, scheduler: Link | None, recalling: Iterable[int]) -> None:
        """Starts and ends helper processes to match the placement, and reports their outcomes.

        Call it only while the epoch runs. `recalling` has the pipelines whose saved states are to be listed.
        """
        orders = dict(self._compilations()) | dict(self._resumptions()) | dict(self._recalls(recalling))
        for attempt, save in list(self._saves.items()):
            if self._machine.ticks - save.asked_at > ABANDONED_SAVE_TICKS:
                self._end(self._saves.pop(attempt))
        for key, helper in list(self._helpers.items()):
            if isinstance(helper, _Compiling) and helper.fragments and (job := self._unstarted_job(helper)):
                self._upload(helper, job)
            elif key not in orders and not self._is_about_to_pass_on(helper):
                self._end(self._helpers.pop(key))
            elif isinstance(helper, _Resuming) and not (helper.outcome and helper.outcome[0].error):
                self._hand_over(helper)
            elif isinstance(helper, _Compiling) and self._has_failed_out_of_turn(helper):
                continue
            elif helper.outcome and scheduler is not None and helper.told_on != (self._view.epoch, scheduler):
                helper.told_on = (self._view.epoch, scheduler)
                if not isinstance(helper, _Resuming):
                    self._machine.send(scheduler, *helper.outcome)
                elif not self._has_lost_state(helper):
                    self._machine.send(
                        scheduler, cm.Unreadable(helper.order.pipeline, helper.outcome[0].error)
                    )
        for key, order in orders.items():
            if key in self._helpers:
                continue
            if isinstance(order, cm.Compile):
                self._helpers[key] = _Compiling(self._launch(order), order)
            elif isinstance(order, cm.Recall):
                self._helpers[key] = _HelperProcess(self._launch(order), order)
            elif self._has_room_for(order):
                self._helpers[key] = _Resuming(self._launch(order), order, self._queue_of(order))

    def watch(self) -> None:
        for link, attempt in list(self._askers.items()):
            save = self._saves.get(attempt)
            if save and self._machine.ticks - save.asked_at >= TIMEOUTS.beat:
                del self._askers[link]
                self._machine.send(link, cm.Written(is_done=False, is_hung=save.is_hung(self._machine.ticks)))

    def write(self, link: Link, write: cm.Write) -> None:
        view = self._view
        if write.attempt not in self._saves:
            wanted = {state.id for state in write.snapshots}
            turns = {worker: place for place, worker in enumerate(write.avoided, 1)}
            states = {
                key: item.parts
                for key, item in self._replicas.items.items()
                if key.kind is m.Kind.STATE
                and (key.pipeline, key.step) in wanted
                and min(view.holders(key), key=lambda holder: turns.get(view.workers[holder].id, 0))
                == view.me
            }
            partitions = [
                sorted(key.partition for key in states if (key.pipeline, key.step) == s.id)
                for s in write.snapshots
            ]
            if not states:
                self._machine.send(link, cm.Written(True, partitions, complete_in=view.complete_in))
                return
            order = cm.Dump(write.snapshots, partitions, f"{view.workers[view.me].id}.npz")
            self._saves[write.attempt] = _Saving(
                self._launch(order), order, states, view.complete_in, heard_at=self._machine.ticks
            )
        self._saves[write.attempt].asked_at = self._machine.ticks
        self._askers[link] = write.attempt
        self._answer_askers()

    def receive(self, link: Link, message: Message, payload: Payload) -> None:
        """Handles a message from a helper process."""
        helper = self._find(link)
        assert helper
        match message, helper:
            case m.Fetch(name), _:
                self._machine.send(link, m.Fetched(name), self._documents.get(name, b""))
            case cm.AskState() as ask, _Saving() as save:
                part = save.states[_key(ask)][ask.part]
                save.heard_at, save.given_bytes = self._machine.ticks, save.given_bytes + len(part)
                self._machine.send(link, cm.GiveState(link), part)
            case cm.AskState() as ask, _Resuming() | _Compiling() if not self._view.is_sealed:
                held_here = self._replicas.get(key := _key(ask)) or key.pipeline not in self._view.pipelines
                holder = self._view.me if held_here else self._view.holders(key)[0]
                self._tell(holder, replace(ask, asker=self._view.me, helper=link), b"")
            case cm.Fragment(analysis), _Compiling(fragments=fragments):
                fragments.setdefault(analysis, []).append(payload)
            case cm.Seed(partition), _Resuming() as resumer:
                resumer.seeds[partition] = payload
                self._hand_over(resumer)
            case cm.Done() | cm.Compiled() | cm.Recalled() as outcome, _:
                self._finish(helper, outcome, payload)
            case m.Died() as death, _ if helper.tries < _most_tries(helper.order, death):
                self._machine.hangup(link)
                helper.link, helper.tries = self._launch(helper.order), helper.tries + 1
                if isinstance(helper, _Compiling):
                    helper.fragments = {}
            case m.Died(cause=cause), _Compiling(order=cm.Compile(campaign=campaign, run=run)):
                self._finish(helper, cm.Compiled(campaign, run, error=f"compiling the recipe {cause}"), b"")
            case m.Died(cause=cause), _HelperProcess(order=cm.Recall(pipeline=pipeline)):
                self._finish(helper, cm.Recalled(pipeline, error=f"the process that read it {cause}"), b"")
            case m.Died(cause=cause), _:
                self._finish(helper, cm.Done(f"the process that had the state {cause}"), b"")

    def lend(self, message: cm.AskState | cm.GiveState, payload: Payload) -> None:
        """Handles a request for a saved state, or its answer, from this worker or another."""
        if isinstance(message, cm.AskState):
            item = self._replicas.get(_key(message))
            self._tell(message.asker, cm.GiveState(message.helper), item.parts[message.part] if item else b"")
        elif self.owns(message.helper) and (payload or not self._may_yet_get_transcript(message.helper)):
            self._machine.send(message.helper, message, payload)

    def _may_yet_get_transcript(self, link: Link) -> bool:
        """A silent worker may have the fragment. Whatever ends that wait also starts the helper again."""
        return isinstance(self._find(link), _Compiling) and not self._view.complete_in

    def closed(self, link: Link) -> None:
        self._askers.pop(link, None)

    def _find(self, link: Link) -> _HelperProcess | None:
        helpers = chain(self._helpers.values(), self._saves.values())
        return next((helper for helper in helpers if helper.link == link and not helper.outcome), None)

    def _has_room_for(self, order: cm.Resume) -> bool:
        """States are resumed in turn where the executors leave no room for a second process each.

        One is always under way, and none waits for a lower priority's.
        """
        view, priority = self._view, self._view.analyses[order.pipeline].priority
        if (queue := self._queue_of(order)) is not None:
            resuming = (own for own in self._helpers.values() if isinstance(own, _Resuming))
            if any(helper.queue == queue and not helper.outcome for helper in resuming):
                return False
        shares = memory.divide(view.workers[view.me].memory_limit_bytes)
        most_processes = shares.task_bytes // (memory.EXECUTOR_BASE_BYTES + memory.EXECUTOR_COPIED_BYTES)
        under_way = sum(
            view.analyses[helper.order.pipeline].priority >= priority
            for helper in self._helpers.values()
            if isinstance(helper, _Resuming) and not helper.outcome
        )
        return under_way < max(1, most_processes - len(view.analyses))

    def _queue_of(self, order: cm.Resume) -> int | None:
        """Small states of built-in analyses that are in memory share a process for each priority.

        Returns that priority. Any other state may take long or run an analyst's code, so it gets None.
        """
        analysis = self._view.analyses[order.pipeline]
        is_small = analysis.spec.state_bytes.largest * len(order.partitions) <= SMALL_STATE_BYTES
        return (
            analysis.priority
            if is_small and order.origin.held and analysis.spec.program.is_built_in
            else None
        )

    def _is_about_to_pass_on(self, helper: _HelperProcess) -> bool:
        """Whether it has a queue, and has given all of its seeds, so that its `Done` is on its way."""
        if not isinstance(helper, _Resuming) or helper.queue is None or helper.outcome:
            return False
        return helper.order.pipeline in self._seeded and helper is self._resumer(helper.order.pipeline)

    def _pass_on(self, helper: _Resuming) -> bool:
        """Gives the process that has resumed a state the next one of its queue, if there is one."""
        for key, order in (
            self._resumptions() if helper.queue is not None and not self._view.is_sealed else ()
        ):
            if key not in self._helpers and self._queue_of(order) == helper.queue:
                self._machine.send(helper.link, order)
                self._helpers[key] = _Resuming(helper.link, order, helper.queue)
                return True
        return False

    def _launch(self, order: cm.Order) -> Link:
        link = self._machine.dial(cm.HELPER)
        self._machine.send(link, order)
        return link

    def _end(self, helper: _HelperProcess) -> None:
        if not helper.outcome:
            self._machine.hangup(helper.link)

    def _finish(self, helper: _HelperProcess, outcome: _Outcome, payload: Payload) -> None:
        if isinstance(helper, _Compiling) and isinstance(outcome, cm.Compiled):
            outcome = replace(outcome, directory=helper.order.saved)
        helper.outcome = (outcome, payload)
        if outcome.error or not (isinstance(helper, _Resuming) and self._pass_on(helper)):
            self._machine.hangup(helper.link)
        if isinstance(helper, _Saving):
            helper.states = {}
            self._answer_askers()

    def _answer_askers(self) -> None:
        for link, attempt in list(self._askers.items()):
            if (save := self._saves.get(attempt)) and save.outcome:
                del self._askers[link]
                order, done = save.order, save.outcome[0]
                is_disk_fault = isinstance(done, cm.Done) and done.is_disk_fault
                self._machine.send(
                    link,
                    cm.Written(
                        True, order.partitions, order.file, done.error, save.complete_in, is_disk_fault
                    ),
                )

    def _has_failed_out_of_turn(self, helper: _Compiling) -> bool:
        """Only the first compiler's error counts. It may just be slow, and this worker may lack a module."""
        own = (duty for duty in self._own_recipes if duty.version.id == helper.order.campaign)
        return bool(helper.outcome and helper.outcome[0].error) and any(duty.delay_ticks for duty in own)

    def _unstarted_job(self, helper: _Compiling) -> JobEntry | None:
        """The job that was made of what the helper process compiled, if that has yet to start."""
        view, order = self._view, helper.order
        version = view.placement.job_version(order.campaign)
        span = version.span_in(order.run) if version else None
        if span is None or span.compiler != view.workers[view.me].id:
            return None
        jobs = (job for job in view.placement.running() if job.id == span.job)
        return next((job for job in jobs if job.pipelines[0].id not in view.run_state.cursors), None)

    def _upload(self, helper: _Compiling, job: JobEntry) -> None:
        """Sends the fragments to their coordinators, once in each epoch, when all workers know the job."""
        if helper.uploaded_in != self._view.epoch and self._view.run_state.revision >= job.revision:
            helper.uploaded_in = self._view.epoch
            for analysis, fragments in helper.fragments.items():
                pipeline = job.pipelines[analysis]
                for number, fragment in enumerate(fragments):
                    self._tell(pipeline.coordinators[0], m.Upload(pipeline.id, number), fragment)

    def _resumer(self, pipeline: int) -> _HelperProcess | None:
        """The helper process that reads the pipeline's present origin."""
        analysis = self._view.analyses.get(pipeline)
        past = analysis.pipeline.past if analysis else None
        return self._helpers.get(self._resumption_key(pipeline, past)) if past else None

    def _resumption_key(self, pipeline: int, past: RestoreSource) -> Hashable:
        return (
            pipeline,
            self._view.epoch,
            past.origin and past.origin.id,
            past.with_history,
            past.failed_steps,
        )

    def _is_unconfirmed(self, pipeline: int) -> bool:
        past = self._view.pipelines[pipeline].past
        return bool(past and past.awaits)

    def _hand_over(self, helper: _Resuming) -> None:
        pipeline = helper.order.pipeline
        if helper is self._resumer(pipeline) and not self._is_unconfirmed(pipeline):
            while helper.seeds:
                self._seed(pipeline, *helper.seeds.popitem())

    def _has_lost_state(self, helper: _HelperProcess | None) -> bool:
        """Whether the state that the helper process was to resume is lost.

        A damaged file that is found before the job starts does not count, because the scheduler is told of
        it.
        """
        if not isinstance(helper, _Resuming) or not (helper.outcome and helper.outcome[0].error):
            return False
        return helper.order.origin.held or helper.order.pipeline in self._view.run_state.cursors

    def _compilations(self) -> Iterator[tuple[Hashable, cm.Compile]]:
        placement, run_state = self._view.placement, self._view.run_state
        if not placement.run or run_state.has_ended:
            return
        if self._recipes_of is not placement:  # That goes through all workers, so it is done once.
            self._recipes_of, self._own_recipes = placement, compilers.duties(self._view)
            keys = ((duty.version.id, placement.run) for duty in self._own_recipes)
            self._awaited_since = {key: self._awaited_since.get(key, self._machine.ticks) for key in keys}
        for version, history, room_bytes, delay_ticks in self._own_recipes:
            if self._machine.ticks < self._awaited_since[version.id, placement.run] + delay_ticks:
                continue
            details = (version.name, placement.run, version.deadline_s, version.saved, room_bytes)
            jobs = [job for job in placement.jobs if job.name == version.name and job.state_holders]
            live = [state for job in jobs for state in _live_states(job, run_state)]
            earlier = [*history.snapshots, *live]
            order = cm.Compile(
                version.id,
                *details,
                version.line,
                earlier,
                version.adopt,
                version.is_dict,
                history.segments,
                goes_on=version.goes_on_in(placement.run),
            )
            if order.goes_on or order.is_dict:
                order = replace(order, transcript=version.transcript)
            key = version.id, placement.run, version.saved
            if not (order.transcript and order.transcript.fragments):
                yield key, order
            elif run_state.complete or run_state.awaits_workers:  # As in `_resumptions`.
                yield (*key, placement.epoch, run_state.complete), order

    def _recalls(self, recalling: Iterable[int]) -> Iterator[tuple[Hashable, cm.Recall]]:
        for analysis in filter(None, map(self._view.analyses.get, recalling)):
            pipeline = analysis.pipeline
            directory = self._view.directory_of(pipeline)
            yield pipeline.id, cm.Recall(-analysis.static_step, pipeline.id, pipeline.name, directory)

    def _resumptions(self) -> Iterator[tuple[Hashable, cm.Resume]]:
        """Yields an order for each pipeline that has to resume from an earlier state.

        The orders wait until every copy is in its place, so that a state which its holder lacks is known to
        be lost, or to lie with silent workers.
        """
        view = self._view
        for pipeline, analysis in view.analyses.items():
            past = analysis.pipeline.past
            if past is None or (past.awaits and not past.can_read_ahead):
                continue
            if not self._lacks_a_seed(analysis):
                continue
            if past.origin is None:
                for partition in [*self._unseeded(analysis)][::-1]:
                    self._seed(pipeline, partition, b"")
            elif view.run_state.complete or view.run_state.awaits_workers:
                key = self._resumption_key(pipeline, past)
                if isinstance(helper := self._helpers.get(key), _Resuming):
                    yield key, helper.order
                else:
                    partitions = [*self._unseeded(analysis)][::-1]
                    source = past.origin, past.with_history, past.failed_steps
                    yield key, cm.Resume(-analysis.static_step, pipeline, partitions, *source)

    def _lacks_a_seed(self, analysis: Analysis) -> bool:
        pipeline = analysis.pipeline.id
        if pipeline not in self._seeded and next(self._unseeded(analysis), None) is None:
            self._seeded.add(pipeline)
        return pipeline not in self._seeded

    def _unseeded(self, analysis: Analysis) -> Iterator[int]:
        """The partitions here that lack their starting state. The last comes first, as it is seeded last."""
        view, pipeline = self._view, analysis.pipeline
        cursor = view.cursor(pipeline.id)
        if pipeline.resume.state_version != RESUMED or (cursor and cursor.watermark.state_version != RESUMED):
            return
        for partition in filter(
            analysis.spec.state_bytes.__contains__, reversed(view.partitions_of(pipeline))
        ):
            if not self._replicas.get(m.Key(m.Kind.STATE, RESUMED, partition, pipeline.id)):
                yield partition

    def _seed(self, pipeline: int, partition: int, state: Payload) -> None:
        """Stores a partition's starting state.

        It needs no second copy, because any worker can cut it from the snapshot again.
        """
        self._replicas.add(m.ItemCopy(m.Key(m.Kind.STATE, RESUMED, partition, pipeline)), state, shared=False)


def _most_tries(order: cm.Order, death: m.Died) -> int:
    """A running job ends, with its states, if it cannot be compiled for the run's next leg."""
    has_state = isinstance(order, cm.Resume) or (isinstance(order, cm.Compile) and bool(order.transcript))
    return TRIES_FOR_A_STATE if has_state and not death.has_overrun else TRIES


def _key(ask: cm.AskState) -> m.Key:
    kind = m.Kind.PROGRAM if ask.is_transcript else m.Kind.STATE
    return m.Key(kind, ask.state_version, ask.partition, ask.pipeline)


def _live_states(job: JobEntry, run_state: RunState) -> Iterator[Snapshot]:
    """A stand-in snapshot for each running pipeline, whose last state could be that of any step."""
    for pipeline in job.pipelines:
        if past := pipeline.past:
            signature = changes.signature_so_far(past, run_state.watermark_of(pipeline).reads)
            first = pipeline.steps.start  # So it counts as later than the states of earlier legs and runs.
            yield Snapshot(
                pipeline.name, signature, past.line, job.run, job.id, pipeline.id, first, FOREVER, False
            )
