"""Takes each job from its submit to its end: through its runs, its legs and its replacements.

All that is known here is in the placement, so a new scheduler has it. `protocol/control/job_records.py`
describes a job's record. This module reviews a record whenever something has happened to it (`changes`), and
acts on the `verdicts` on the programs that analysts and workers have compiled.

A replacement during a redistribution goes like this. `propose` adds a version, and the old one serves on.
At the end of the leg, `open` withdraws any program that has yet to start. Both versions then await the new
leg (`JobRecord.awaiting`), and the serving one gets its program first. The proposal's program takes over from
that as in the middle of any run. Once it has started, `_settle` ends the old version. If it is refused
instead, `_refuse` ends the proposal, and nothing else has changed.
"""

import hashlib
from collections import Counter
from math import inf
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.protocol.control.job_records import JobRecord, JobVersion
from tailrace.protocol.control.placement import RESUMED, JobEntry, Placement, Watermark
from tailrace.protocol.restarts import import_pins, repeats
from tailrace.protocol.state import lineage, parents
from tailrace.protocol.state.legs import NO_LEG, Leg, whole_run
from tailrace.protocol.state.snapshots import History
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire.campaign_messages import Compiled, Follow, Forget, Forgotten, Pin, Pinned, Propose
from tailrace.protocol.wire.documents import Run
from tailrace.protocol.wire.messages import Submit
from tailrace.scheduler.jobs import submission, validation, verdicts
from tailrace.scheduler.jobs.borders import dicts, spans, tenants
from tailrace.scheduler.jobs.changes import RecordChanges
from tailrace.scheduler.jobs.histories import Histories
from tailrace.scheduler.jobs.origins import Origins, restart_points
from tailrace.scheduler.jobs.pins import PinKeeper
from tailrace.scheduler.jobs.registry import JobRegistry
from tailrace.scheduler.jobs.table import NAME_TAKEN, NUMBER_TAKEN, JobTable
from tailrace.scheduler.jobs.verdicts import FromWorker, ToRefuse, ToStart, ToWait

COMPILE_WAIT_TICKS = 300
"""The longest that a run's first step waits for a recipe to be compiled, while an epoch is under way."""


class _Offer(NamedTuple):
    """A compiled recipe. Its worker offers it again in each epoch."""

    compiled: Compiled
    packed: Payload
    worker: str
    epoch: int


def _carries_on(old: JobVersion, history: History, request: Propose, is_mid_run: bool) -> bool:
    """Whether a replacement belongs to the line of the recipe that it replaces, and so gets its history.

    It does not if it names the directory of another campaign, or leaves a recorder's for an empty one between
    two runs, which is how a user starts over. Nor does it if it names a copy from before a rollback, or if
    such a copy has taken the directory's place. Of a dormant recipe it needs the very same directory.
    """
    if old.is_dict or (old.is_dormant and request.resume != old.saved):
        return False
    if request.resume in ("", old.saved):
        return not old.is_older_copy(history, request.resumed_runs)
    if not request.resumed_runs:
        return is_mid_run or not old.is_kept
    latest = request.resumed_runs[-1]
    if latest in [segment.run for segment in history.segments[-1:]]:
        return True
    is_own = not old.is_kept and any(span.run == latest and span.is_compiled for span in old.spans)
    return is_own and not lineage.is_rolled_back(history.segments, latest)


def _can_fall_back(record: JobRecord, proposal: JobVersion) -> bool:
    """Whether a recipe that worked in its last run would go on, in the same directory, after a refusal.

    Only then does a proposal that comes between two runs have to start before it takes over.
    One that the cluster before has left as a proposal stays one.
    """
    serving = record.serving
    is_alike = serving and (serving.line, serving.saved) == (proposal.line, proposal.saved)
    return bool(serving and is_alike and (serving.had_a_program or proposal.restored_in))


def _memory_bytes(placement: Placement) -> int:
    return sum(member.memory_limit_bytes or 0 for member in placement.members)


class Supervisor:
    def __init__(self, registry: JobRegistry) -> None:
        self._registry, self._histories, self._changes = (
            registry,
            Histories(registry),
            RecordChanges(registry),
        )
        self.origins = Origins(registry, self._histories)
        self._pins = PinKeeper(registry, self._histories)
        self._offers: dict[int, _Offer] = {}
        self._last_saves: dict[str, list[tuple[int, int]]] = {}
        """By name: the states of a recipe's latest save. Workers hear of a job's only once it is over."""
        self._starting: dict[str, None] = {}
        """The names of the jobs that are being compiled or loaded, or whose pipelines await their states."""
        self._wanted_since: dict[Leg, int] = {}
        """By run id, `_working_ticks` when the run first needed a recipe. Only the present run has one."""
        self._working_ticks = self._served_at = 0
        """How many ticks have had a `serve`, and the latest of them. No job can start in the others."""
        self._room_seen: tuple[int, int] | None = None
        self._unfinished: set[int] = set()
        """At the last look: the placement's version, and the unfinished programs, apart from peeks."""

    @property
    def _table(self) -> JobTable:
        return self._registry.table

    def submit(self, request: Submit, packed: Payload, placement: Placement) -> str:
        """Takes a dict, a stream or a peek on, or returns why not."""
        verdict = verdicts.decide(self._registry, placement, request, packed)
        if not isinstance(verdict, ToStart):
            return verdict.reason
        submission.take_on(self._registry, request, verdict.plan, placement.epoch, request.job)
        return ""

    def propose(self, request: Propose, recipe: Payload, placement: Placement) -> str:
        """Takes a recipe on, or returns why not."""
        registry, record = self._registry, self._table.record(request.name)
        if request.campaign in registry.jobs:
            return NUMBER_TAKEN
        if registry.is_taken(request.name) and not (request.replace or record.is_restored):
            return NAME_TAKEN
        others = filter(None, (other.latest for other in self._table.records.values() if other is not record))
        kept_bytes = sum(len(registry.documents[other.document]) for other in others if other.document)
        if refusal := validation.why_recipe_too_large(len(recipe), kept_bytes, placement.members):
            return refusal
        asked = request.name, request.priority, request.deadline_s, request.resume, request.adopt
        new, old = JobVersion(request.campaign, *asked, line=request.campaign), record.latest
        new = replace(new, reserved=record.reserved, resumed_run=max(request.resumed_runs, default=NO_LEG))
        is_first = old is None or old.is_dormant
        new = self._joining(replace(new, digest=request.digest), is_first)
        if old and _carries_on(old, record.history(old), request, bool(new.joined)):
            new = replace(new, line=old.line, saved=new.saved or old.saved)
            if new.saved == old.saved:
                listed = [version for version in old.recorded if version in self._table.versions]
                new = replace(new, recorded=[*listed, new.id] if old.recorded else [], recorder=old.recorder)
                new = replace(
                    new, is_kept=old.is_kept, saved_run=old.saved_run, saved_states=old.saved_states
                )
        self._table.add_version(new)
        registry.documents[new.document] = recipe
        if is_first:  # A dormant recipe does not come back even if this one is refused.
            self._promote(new)
        return ""

    def repeat(self, request: Propose) -> int:
        """Returns the id of a recipe from an earlier cluster that is the very same, or 0.

        That one then stands for the request, so that its readers go on.
        """
        own = self._table.record(request.name).latest
        if request.replace or not (own and own.restored_in and own.digest):
            return 0
        asked = request.digest, request.priority, request.deadline_s, request.resume, request.adopt
        if asked != (own.digest, own.priority, own.deadline_s, own.saved, own.adopt):
            return 0
        if own.is_dormant:
            self._table.put_version(replace(own, resumed_run=max(request.resumed_runs, default=NO_LEG)))
            self._wake(own.name)
        return own.id

    def _wake(self, name: str) -> None:
        """A proposal wakes with the version that goes on if it is refused."""
        for version in self._table.record(name).living:
            self._table.put_version(self._joining(replace(version, is_dormant=False), is_first=True))

    def _joining(self, version: JobVersion, is_first: bool) -> JobVersion:
        """The version as it comes to the present run. `is_first` says that it replaces no job there."""
        if (run := self._registry.run) is None:
            return version
        # At the start of a later leg a new job is in time, but one that it replaces is under way.
        began = run if is_first else (run.earlier_legs or run)
        has_begun = self._registry.admission.run_state.schedule.reached > began.first_step
        return replace(version, launch=run.launch, joined=run.id if has_begun else NO_LEG)

    def restore(self, record: JobRecord, epoch: int) -> None:
        """Takes on the recipes of an earlier cluster. They keep their ids, so that their readers go on."""
        for version in record.versions:
            self._table.add_version(replace(version, restored_in=epoch, is_dormant=bool(version.saved)))
            self._table.put_history(version, record.history(version))

    def cancel(self, job_id: int, keeps_states: bool = False) -> int:
        """Cancels a version or one program. Returns the program whose end the analyst should wait for.

        The latest version stands for the whole job, so those that it was to replace end with it.
        """
        registry, programs = self._registry, [job_id]
        if version := self._table.versions.get(job_id):
            record, programs = self._table.record(version.name), [n.job for n in version.spans if n.job]
            if record.is_latest(version):
                lines = {version.line for version in record.living}
                unfinished = (job for job in self._table.programs(version.name) if not job.is_over)
                earlier = [job.id for job in unfinished if self._table.versions[job.version].line in lines]
                present = registry.running(version.name) if not version.is_dict else []
                programs = [*earlier, *programs, *(job.id for job in present)]
                self._promote(version)
            if keeps_states:
                self._table.put_version(replace(version, is_halted=True))
            elif not version.ending:
                self._table.end_version(job_id, "cancelled" if record.is_latest(version) else "replaced")
        for program in programs:
            registry.cancel(program)
        return programs[-1] if programs else job_id

    def note_compiled(self, compiled: Compiled, packed: Payload, worker: str, epoch: int) -> None:
        self._offers[compiled.campaign] = _Offer(compiled, packed, worker, epoch)

    def fail(self, job: JobEntry, reason: str) -> None:
        """Refuses a program that was taken on, but cannot start."""
        self._registry.discard(job.id)
        if version := self._table.versions.get(job.version):
            own = [replace(n, job=0, refusal=reason) if n.job == job.id else n for n in version.spans]
            self._refuse(replace(version, spans=own))

    def pin(self, request: Pin, ticks: int) -> Pinned:
        self._review()
        if (version := self._table.latest_version(request.campaign)) is None:
            return Pinned(History(), "it was cancelled or replaced, which lets go of its states")
        if request.saved:
            if request.keeps or not version.is_kept:
                saved = replace(version, saved=request.saved, is_kept=request.keeps, saved_run=request.run)
                refusal = saved.spans[-1].refusal if saved.spans else ""
                if refusal and (
                    saved.saved != version.saved or refusal == verdicts.NO_DIRECTORY.format(saved.saved)
                ):
                    saved = spans.with_last(saved, is_due=self._registry.open_run is not None)
                self._last_saves[version.name] = request.states
                self._pins.end_save(version, set(request.states))
                self._note_saved_states(replace(saved, saved_states=[]))
            return Pinned(History())
        self._pins.begin_save(version, ticks)
        reached = self._registry.admission.run_state.schedule.reached
        history = self._histories.with_live_states(version, reached)
        segments = self._histories.with_watched_copies(version, history.segments, is_for_save=True)
        return Pinned(History(segments, history.snapshots))

    def forget(self, request: Forget) -> Forgotten:
        if (version := self._table.latest_version(request.campaign)) is None:
            return Forgotten(refusal="the job was cancelled or replaced")
        history, run = self._table.history(version), self._registry.open_run
        named = parents.parts_named(history.segments, request.run)
        if run and (
            whole_run(request.run) == run.id.whole_run
            or run.launch in (request.run, *(p.launch for p in named))
        ):
            return Forgotten(refusal="it is still open")
        history = History(lineage.forgetting(history.segments, request.run), history.snapshots)
        self._table.put_history(version, lineage.without_forgotten(history))
        return Forgotten(bool(named))

    def follow(self, request: Follow) -> int:
        """Returns the revision of the placement that has the change."""
        named = self._table.versions.get(request.campaign)
        latest = self._table.record(named.name).latest if named else None
        if named is None or latest is None or latest.line != named.line:
            return 0
        self._table.put_version(
            latest := replace(latest, recorded=request.recipes, recorder=request.recorder)
        )
        if latest.is_dormant and request.recipes:
            self._wake(latest.name)
        for job in self._table.programs(named.name):
            if job.id in request.written and self._table.awaits_recorder(job):
                self._table.put(replace(job, is_recorded=True))
                self._retry_refused(inf)
        return self._table.records[named.name].revision

    def serve(self, placement: Placement, ticks: int) -> None:
        """Brings the records up to date, and turns one compiled recipe into a program."""
        registry = self._registry
        self._working_ticks += ticks > self._served_at
        self._served_at = ticks
        self._review()  # A program that has just ended may have the state that the next one needs.
        if registry.run is None or registry.run.id != placement.run:
            return
        run, awaiting = registry.run.id, self._awaiting()
        if any(version.may_grow for version in self._starting_versions()):
            is_early = any(map(self._histories.is_catching_up, awaiting))
            now = self._working_ticks
            self._wanted_since = {run: now if is_early else self._wanted_since.get(run, now)}
        self._start_next(awaiting, placement, ticks)
        if placement.version != self._room_seen:
            unfinished = {job.id for job in registry.unfinished() if not job.is_peek}
            if registry.open_run:
                self._retry_refused(inf if self._unfinished - unfinished else _memory_bytes(placement))
            self._room_seen, self._unfinished = placement.version, unfinished
        self._drop_orphans(placement)
        self._review()
        self._pins.advance(ticks)
        self._hold_first_steps(registry.run, self._may_wait())

    def holds_leg(self) -> bool:
        """Whether the present leg should last until a recipe has started in it. That holds up no higher job.

        It does not wait for a stream's readers, which may read on only once the next leg has begun.
        Ranks that have redistributed vote no more, so a job that is invited will not start. Nor will those
        of its priority or below, which are in line behind it.
        """
        registry, admission = self._registry, self._registry.admission
        own = registry.own_jobs()
        highest = max((job.priority for job in own if registry.has_started(job)), default=-inf)
        offered = (job for job in own if any(admission.run_state.offered_to(n.id) for n in job.pipelines))
        invited = max((job.priority for job in offered if not registry.has_started(job)), default=-inf)
        unready = Counter(admission.newcomers.unready(admission.run_state, own))
        latest = filter(None, (record.latest for record in self._table.records.values()))
        unready -= Counter(stream.priority for stream in latest if dicts.is_unread(registry, stream))
        return self._may_wait() and any(priority >= highest and priority > invited for priority in unready)

    def open(self, run: Run) -> None:
        """Ends the present leg or run, and begins the next."""
        registry = self._registry
        self._review()
        if run.earlier_legs:
            self._end_leg()
        for name in list(self._table.records):
            spans.note(registry, name, is_leg_end=bool(run.earlier_legs))
        registry.open(run)
        for record in list(self._table.records.values()):
            for version in record.living:
                if version.is_dormant and version.launch != run.launch:
                    continue
                joined = run.id if _is_still_joining(record, version, run.id) else version.joined
                awake = replace(version, joined=joined, launch=run.launch, is_dormant=False)
                self._table.put_version(replace(awake, saved_before=version.saved_run))
            spans.note(registry, record.name)

    def _end_leg(self) -> None:
        """Gives every dict and stream a transcript. A program that has yet to start is compiled again."""
        registry = self._registry
        dicts.hand_over(registry)
        self._review()  # A proposal that was left behind ends here, and the version before it goes on.
        registry.admission.end_leg()
        for job in [job for job in registry.own_jobs() if not registry.has_started(job)]:
            self._withdraw(job)
        for name in list(self._table.records):
            self._review_states(name)
        for version in self._table.versions.values():
            self._histories.drop_old_pasts(version)

    def _withdraw(self, job: JobEntry) -> None:
        self._registry.discard(job.id)
        if (version := self._table.versions.get(job.version)) and version.spans[-1].job == job.id:
            self._table.put_version(spans.with_last(version, job=0, compiler=""))

    def _drop_orphans(self, placement: Placement) -> None:
        """Withdraws a program if the only worker that has its large parts is gone."""
        for span in [span for version in self._starting_versions() for span in version.spans[-1:]]:
            is_awaited = span.compiler and self._registry.awaits_upload(span.job)
            if is_awaited and all(member.id != span.compiler for member in placement.members):
                self._withdraw(self._registry.jobs[span.job])

    def _review(self) -> None:
        """Brings the records up to date that something has happened to."""
        for name in self._starting:
            self._settle_origins(name)
        for name in self._changes.take():
            self._review_record(name)

    def _review_record(self, name: str) -> None:
        registry = self._registry
        self._settle(name)
        self._review_states(name)
        tenants.evict(registry, name)
        awaiting = self._table.record(name).awaiting(registry.run.id) if registry.run else []
        for version in awaiting:
            self._histories.note_run(version)
        for job in self._table.programs(name):
            if not (job.is_over or job.is_draining):
                self._histories.grant_places(job)
        spans.note(registry, name)
        pasts = (n.past for job in self._table.programs(name) for n in job.pipelines if n.past)
        is_loading = not all(map(registry.has_started, registry.running(name)))
        if awaiting or is_loading or any(past.awaits for past in pasts):
            self._starting[name] = None
        else:
            self._starting.pop(name, None)

    def _settle(self, name: str) -> None:
        """Lets a proposal take over once it can no longer be refused, and ends the dicts that are done."""
        registry, run = self._registry, self._registry.open_run
        for proposal in self._table.record(name).living[1:]:
            span = proposal.span_in(registry.run.id) if registry.run else None
            if program := registry.jobs.get(span.job) if span else None:
                # An analyst's program that has ended without a start leaves the job as it was.
                has_won = registry.has_started(program) or (program.is_over and not proposal.is_one_program)
            else:
                record = self._table.record(name)
                has_won = run is None and record.is_latest(proposal) and not _can_fall_back(record, proposal)
            if has_won:
                self._promote(proposal)
        for version in self._table.record(name).living:
            if dicts.is_finished(registry, version):
                self._table.end_version(version.id, "finished")

    def _promote(self, proposal: JobVersion) -> None:
        for version in self._table.record(proposal.name).living:
            if version.id == proposal.id:
                return
            self._table.end_version(version.id, "replaced")

    def _refuse(self, version: JobVersion) -> None:
        """Enters a version whose last span has a refusal. A serving one is tried again in the next leg.

        A proposal ends, unless the serving version has been refused for this whole run too.
        """
        self._table.put_version(version)
        record, leg = self._table.record(version.name), version.spans[-1].run
        if version.ending or record.serving is None or record.serving.id == version.id:
            return
        span = record.serving.span_in(leg)
        if span and span.refusal and not record.serving.goes_on_in(leg):
            self._promote(version)
        else:
            self._table.end_version(version.id, "replaced")

    def _review_states(self, name: str) -> None:
        """Takes the states of the programs that have ended into their job's history, and prunes that."""
        for version in self._table.record(name).versions:
            self._histories.settle_predecessor(version)
        self._settle_origins(name)
        for job in self._table.programs(name):
            if job.state_holders and job.is_over:
                self._histories.take_final_states(job)
        for version in self._table.record(name).living:
            if not version.is_one_program:
                self._histories.prune(version, self._pins.is_wanted)
                self._note_saved_states(version)

    def _settle_origins(self, name: str) -> None:
        for job in self._table.programs(name):
            for pipeline in job.pipelines:
                self.origins.settle_origin(job.id, pipeline)

    def _note_saved_states(self, version: JobVersion) -> None:
        saved = {*version.saved_states, *self._last_saves.get(version.name, ())}
        in_history = {state.id for state in self._table.history(version).snapshots}
        self._table.put_version(replace(version, saved_states=sorted(saved & in_history)))

    def _retry_refused(self, memory_bytes: float) -> None:
        """A lack of room is not final: workers may join, a job may end, or a recorder may free captures."""
        leg = self._registry.run.id if self._registry.run else NO_LEG
        for version in list(self._table.versions.values()):
            if (
                not version.ending
                and (span := version.span_in(leg))
                and 0 < span.refused_at_bytes < memory_bytes
            ):
                self._table.put_version(spans.with_last(version, is_due=True))

    def _starting_versions(self) -> list[JobVersion]:
        return [version for name in self._starting for version in self._table.record(name).living]

    def _awaiting(self) -> list[JobVersion]:
        """The versions that have yet to be compiled for the present leg."""
        assert self._registry.run
        records = map(self._table.record, self._starting)
        return [version for record in records for version in record.awaiting(self._registry.run.id)]

    def _may_wait(self) -> bool:
        since = self._wanted_since.get(self._registry.run.id) if self._registry.run else None
        return since is None or self._working_ticks - since < COMPILE_WAIT_TICKS

    def _hold_first_steps(self, run: Run, may_wait: bool) -> None:
        """Tells admission which jobs the leg's first steps should wait for."""
        registry, admission, starting = self._registry, self._registry.admission, self._starting_versions()
        # Jobs that ran together in the leg before go on together, even if the ranks do not wait for them.
        # So do those that have come to a new cluster together, until it has had a step.
        is_new_cluster = not admission.run_state.accepted and any(version.restored_in for version in starting)
        may_hold = may_wait and (
            run.id.is_later
            or (run.is_sequel and is_new_cluster)
            or admission.run_state.schedule.reached <= run.first_step
        )
        compiling = [version.priority for version in self._awaiting() if version.joined != run.id]
        is_any_on_its_way = may_wait and any(
            verdicts.is_on_its_way(registry, version) for version in starting if version.joined != run.id
        )
        admission.newcomers.await_recipes(
            compiling, may_wait=may_wait, may_hold=may_hold, is_any_on_its_way=is_any_on_its_way
        )
        admission.newcomers.is_any_starving = may_hold and any(self._is_starving(n, run.id) for n in starting)

    def _is_starving(self, version: JobVersion, leg: Leg) -> bool:
        """Whether ranks should wait for a recipe that joins the run, since whole legs were too short for it.

        It may never be ready, so they wait only in its legs with the numbers 2, 4, 8 and so on.
        """
        registry, record = self._registry, self._table.record(version.name)
        if not (record.is_latest(version) and version.joined == leg and version.spans):
            return False
        is_loading = not all(map(registry.has_started, registry.running(version.name)))
        number = version.spans[-1].number
        return (record.awaits(version, leg) or is_loading) and number > 1 and number.bit_count() == 1

    def _start_next(self, awaiting: list[JobVersion], placement: Placement, ticks: int) -> None:
        """Goes through the compiled recipes until one has given a program."""
        registry, on_their_way = self._registry, None
        for version_id, offer in list(self._offers.items()):
            version = self._table.versions.get(version_id)
            is_current = registry.open_run and (offer.compiled.run, offer.epoch) == (
                placement.run,
                placement.epoch,
            )
            is_awaited = version and self._table.record(version.name).awaits(version, placement.run)
            if not (version and is_current and is_awaited and offer.compiled.directory == version.saved):
                del self._offers[version_id]
                continue
            if on_their_way is None:
                on_their_way = [other for other in awaiting if verdicts.is_on_its_way(registry, other)]
            # A worker that was away must not take a program that is compiled again for the first.
            digest = hashlib.sha256(
                f"{version_id} {placement.epoch} {self._table.revision}".encode()
            ).digest()
            request = Submit((int.from_bytes(digest[:8]) >> 4) + 1, version.priority, replace=True)
            facts = FromWorker(version, offer.compiled, self._may_wait(), on_their_way)
            verdict = verdicts.decide(registry, placement, request, offer.packed, facts)
            if isinstance(verdict, ToWait):
                continue
            del self._offers[version_id]
            self._pins.pin_present(version, ticks)
            version = spans.with_last(
                version, refusal="", compiler=offer.worker, refused_at_bytes=0, is_due=False
            )
            if isinstance(verdict, ToStart):
                self._start(spans.with_last(version, job=request.job), request, verdict, placement.epoch)
                return
            self._enter_refusal(version, verdict, placement)
            on_their_way = [other for other in on_their_way if other.id != version_id]

    def _enter_refusal(self, version: JobVersion, verdict: ToRefuse, placement: Placement) -> None:
        assert verdict.entrance
        in_use = self._table.record(version.name).runs_in_use(version)
        segments = lineage.recent(verdict.entrance.history.segments, in_use)
        self._table.put_history(version, History(segments, self._table.history(version).snapshots))
        memory_bytes = _memory_bytes(placement) if verdict.lacks_room else 0
        self._refuse(spans.with_last(version, refusal=verdict.reason, refused_at_bytes=memory_bytes))

    def _start(self, version: JobVersion, request: Submit, verdict: ToStart, epoch: int) -> None:
        """Enters a version's new program, with the states that its pipelines go on from."""
        registry, table, run = self._registry, self._table, self._registry.run
        assert run
        assert verdict.entrance
        history, first_step, _ = verdict.entrance
        table.put_version(version)
        submission.take_on(registry, request, verdict.plan, epoch, version.id)
        job = registry.jobs[request.job]
        if run.may_repeat:
            job = repeats.beginning_at(job, first_step)
        pasts = self.origins.possible_sources(version, job.id, verdict.plan.spec, history, verdict.adopted)
        run_state, programs = registry.admission.run_state, table.programs(version.name)
        pipelines = []
        for pipeline, past in zip(job.pipelines, pasts, strict=True):
            earlier = import_pins.in_earlier_legs(programs, version, run.id, pipeline)
            state_version = RESUMED if past and (past.origin or past.awaits) else None
            resume = Watermark(0, state_version, imports=import_pins.of_pipelines(run_state, earlier))
            pipelines.append(replace(pipeline, past=past, resume=resume))
        due_from, holders = None if version.joined == run.id else first_step, tuple(n.id for n in pipelines)
        table.put(replace(job, pipelines=pipelines, state_holders=holders, due_from=due_from))
        transcript = registry.keep_transcript(job.id) or version.transcript
        table.put_version(replace(table.versions[version.id], transcript=transcript))
        segments = lineage.recent(history.segments, table.record(version.name).runs_in_use(version))
        segments = [replace(leg, unserved=False) if leg.run == run.id else leg for leg in segments]
        segments = lineage.adopting(segments, {state.run for state in verdict.adopted.values()})
        states = table.history(version).snapshots + restart_points(pasts, run.id, first_step, segments)
        table.put_history(version, History(segments, states))


def _is_still_joining(record: JobRecord, version: JobVersion, leg: Leg) -> bool:
    """Whether it came in an earlier leg, and has yet to start. It then owes no step, and holds none back.

    A dict has been compiled before, so it owes the whole leg unless another version still serves for it.
    """
    is_served_for = record.proposed is version and record.serving in record.awaiting(leg)
    if is_served_for and leg.is_later:
        return True
    return version.joined.is_other_leg(leg) and not (version.is_dict or version.goes_on_in(leg))
