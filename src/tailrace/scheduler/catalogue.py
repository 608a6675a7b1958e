"""The run and its jobs, and the placement that they call for."""

from collections.abc import Sequence
from math import prod
from operator import attrgetter

import numpy as np
from msgspec.structs import replace

from tailrace.protocol import documents
from tailrace.protocol.documents import Run
from tailrace.protocol.jobs import FOREVER, AnalysisSpec, JobSpec
from tailrace.protocol.ledger import Ledger
from tailrace.protocol.messages import Report
from tailrace.protocol.placement import FORFEIT, Head, JobEntry, Lane, Placement
from tailrace.scheduler import budget, placing
from tailrace.scheduler.admission import Admission
from tailrace.scheduler.budget import Budget
from tailrace.scheduler.roster import Worker

RETAINED_JOBS = 32
RETAINED_FENCES = 16

_step = attrgetter("step")


class Catalogue:
    def __init__(self) -> None:
        self.run: Run | None = None
        self.jobs: dict[int, JobEntry] = {}
        """A job moves to the end when it stops, so that the longest stopped is forgotten first."""
        self.documents: dict[str, bytes] = {}
        self.admission = Admission(Ledger())
        self._specs: dict[int, JobSpec] = {}
        self._piece_bytes: tuple[object, list[int]] = (None, [])

    @property
    def ended(self) -> bool:
        return self.admission.ledger.end != FOREVER

    def running(self) -> list[JobEntry]:
        return [job for job in self.jobs.values() if job.state == "running"]

    def restore(self, placement: Placement, ledger: Ledger) -> None:
        """Takes over from an earlier scheduler. The documents must be here already."""
        self.run = documents.unpack(self.documents[placement.run], Run) if placement.run else None
        self.jobs = {job.id: job for job in placement.jobs}
        self._specs = {
            job.id: documents.unpack(self.documents[job.document], JobSpec) for job in self.running()
        }
        self.admission = Admission(ledger)

    def open(self, run: Run) -> None:
        self.run, self.admission = run, Admission(Ledger())
        self.documents[run.id] = documents.pack(run)

    def submit(self, job_id: int, packed: bytes, placement: Placement) -> str:
        """Takes a job on, or returns why not."""
        spec, run, notice = documents.unpack(packed, JobSpec), self.run, self.admission.ledger.notice
        if run is None or spec.run != run.id or self.ended or notice.aborted:
            return "its arrays belong to a run that has ended. Get them again with client.array()."
        if any(job.name == spec.name for job in self.running()):
            return "a job of that name is running. Cancel it, or choose another name."
        specs = {**self._specs, job_id: spec}
        piece_bytes = self._bytes_by_rank(specs)
        primaries = placing.primaries(placement.primaries, piece_bytes, len(placement.members))
        plan = self._plan(replace(placement, primaries=primaries), specs)
        if plan.shortfall:
            return ("together with the running jobs, " if self._specs else "") + plan.shortfall
        first = self.admission.first_step_within(plan)
        earliest = max(first, notice.reached)
        if past := [each.name for each in spec.analyses if not each.steps.between(earliest)]:
            return (
                f"it could start at step {earliest}, which is past all the steps that {past[0]!r} asks for."
            )
        lanes = [
            Lane(
                job_id + i, each.name, replace(each.steps, start=each.steps.between(first).start), each.depth
            )
            for i, each in enumerate(spec.analyses)
        ]
        read = spec.read_bytes
        whole = sum(prod(layout.shape) * np.dtype(layout.dtype).itemsize for layout in run.layouts.values())
        job = self.jobs[job_id] = JobEntry(job_id, spec.name, run.id, "running", read, read / whole, lanes)
        self.documents[job.document], self._specs = packed, specs
        return ""

    def cancel(self, job_id: int) -> None:
        if self._specs.pop(job_id, None):
            self.jobs[job_id] = replace(self.jobs.pop(job_id), state="cancelled")

    def discard(self, job_id: int) -> None:
        del self.jobs[job_id], self._specs[job_id]

    def finish_jobs(self) -> bool:
        """Marks those whose every result is committed. Returns whether there were any."""
        ledger, found = self.admission.ledger, False
        for job in self.running():
            tracks = [(lane, ledger.tracks.get(lane.id)) for lane in job.lanes]
            if all(track and track.head.step >= ledger.end_of(lane) for lane, track in tracks):
                self.jobs[job.id], found = replace(self.jobs.pop(job.id), state="finished"), True
                del self._specs[job.id]
        return found

    def place(
        self, before: Placement, epoch: int, serving: Sequence[Worker], benched: Sequence[Worker]
    ) -> tuple[Placement, Budget]:
        everyone = placing.with_limits([worker.member for worker in (*serving, *benched)])
        members = everyone[: len(serving)]
        places = {member.id: place for place, member in enumerate(members)}
        moved = [places.get(member.id) for member in before.members]
        old_standbys = dict(zip(moved, (moved[standby] for standby in before.standbys), strict=True))
        standbys = placing.standbys(
            [old_standbys.get(w) for w in range(len(members))], [m.machine for m in members]
        )
        placement = Placement(epoch, members, everyone[len(serving) :], standbys=standbys)
        if self.run:
            same_run = before.run == self.run.id
            old = [moved[worker] for worker in before.primaries] if same_run else [None] * self.run.size
            primaries = placing.primaries(old, self._bytes_by_rank(self._specs), len(members))
            placement = replace(placement, run=self.run.id, primaries=primaries)

        for job_id in [job.id for job in self.jobs.values() if job.state != "running"][:-RETAINED_JOBS]:
            del self.jobs[job_id]
        lanes = [lane for job in self.jobs.values() for lane in job.lanes]
        keepers = iter(placing.keepers([[moved[k] for k in lane.keepers] for lane in lanes], len(members)))
        reports = {worker.member.id: worker.report for worker in (*serving, *benched) if worker.report}
        running = len(_analyses(self._specs))
        for job in list(self.jobs.values()):
            placed = []
            for place, lane in enumerate(job.lanes):
                lane = self._resumed(lane, before, reports)
                if spec := self._specs.get(job.id):
                    lane = replace(
                        lane, at_once=budget.steps_at_once(placement, spec.analyses[place], running)
                    )
                fences = [*lane.fences, (epoch, lane.resume.step)][-RETAINED_FENCES:]
                span = lane.span
                if span is None and job.state != "running":
                    track = self.admission.ledger.tracks.get(lane.id)
                    span = (track.first if track else lane.resume.step, lane.resume.step)
                placed.append(replace(lane, keepers=placement.pair(next(keepers)), fences=fences, span=span))
            self.jobs[job.id] = replace(job, lanes=placed)
        placement = replace(placement, jobs=list(self.jobs.values()))
        self.documents = {name: self.documents[name] for name in placement.documents()}
        return placement, self._plan(placement, self._specs) if self.run else Budget()

    def _resumed(self, lane: Lane, before: Placement, reports: dict[str, Report]) -> Lane:
        """Resumes after the last record that every surviving keeper holds, as an analyst may have seen it.

        A record that one of them lacks was never visible. Building on it would rest on a single copy.
        """
        track = self.admission.ledger.tracks.get(lane.id)
        committed = max(lane.resume, track.head if track else Head(), key=_step)
        keepers = (before.members[keeper].id for keeper in lane.keepers)
        held = [
            report.heads.get(lane.id, Head()) if report.placement.epoch == before.epoch else Head()
            for keeper in keepers
            if (report := reports.get(keeper))
        ]
        resume = max(committed, min(held, key=_step, default=committed), key=_step)
        if held and not self.admission.outdated:
            return replace(lane, resume=resume)
        if track is None:
            return lane
        notice = self.admission.ledger.notice
        doubted = 1 + max([notice.reached, *notice.offers, *notice.admitted])
        return replace(lane, resume=Head(resume.step, FORFEIT), doubted=doubted)

    def _plan(self, placement: Placement, specs: dict[int, JobSpec]) -> Budget:
        assert self.run
        return budget.plan(placement, self.run, self._bytes_by_rank(specs), _analyses(specs))

    def _bytes_by_rank(self, specs: dict[int, JobSpec]) -> list[int]:
        """Remembered, because a failover should not wait for thousands of sums."""
        assert self.run
        if self._piece_bytes[0] != (key := (self.run.id, set(specs))):
            self._piece_bytes = (
                key,
                documents.bytes_by_rank(_analyses(specs), self.run.layouts, range(self.run.size)),
            )
        return self._piece_bytes[1]


def _analyses(specs: dict[int, JobSpec]) -> list[AnalysisSpec]:
    return [analysis for spec in specs.values() for analysis in spec.analyses]
