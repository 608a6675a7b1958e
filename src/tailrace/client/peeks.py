"""One value of a virtual array, from a job that exists for that alone."""

import asyncio
import time
from collections.abc import Callable, Container, Iterator
from contextlib import contextmanager, suppress
from functools import cache
from typing import TYPE_CHECKING, Any

from msgspec.structs import replace

from tailrace.client import deadlines
from tailrace.client.captures.handle import Capture
from tailrace.client.directory import Directory
from tailrace.client.feed import listings
from tailrace.client.items import ItemLostError, ItemReader
from tailrace.client.job import Job
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import loops
from tailrace.protocol.control.job_records import JobVersion
from tailrace.protocol.control.jobs import COORDINATOR, LENDER_ENDED, AnalysisSpec, JobSpec
from tailrace.protocol.control.placement import Pipeline, Placement
from tailrace.protocol.control.run_state import RunState
from tailrace.protocol.state.legs import NO_LEG, Leg
from tailrace.protocol.state_machine import SCHEDULER
from tailrace.protocol.wire import fragments
from tailrace.protocol.wire import messages as m

if TYPE_CHECKING:
    from tailrace.graph import VirtualArray

RENEW_S = 1.0


class LenderEndedError(ClusterError):
    """The analysis whose state a peek borrows takes no more steps. Another may have taken its place."""


class OriginUnknownError(ClusterError):
    """One of several analyses that fit a peek has yet to commit, so its state's steps are not known."""


class Patience:
    """A peek's one timeout, however often it is submitted. That begins once the peek first waits."""

    def __init__(self, timeout_s: float | None) -> None:
        self.timeout_s = timeout_s
        self._began: float | None = None

    def left_s(self) -> float | None:
        self._began = self._began or time.monotonic()
        return self.timeout_s and max(0.0, self._began + self.timeout_s - time.monotonic())


def is_lender_coming(placement: Placement, leg: Leg, name: str | None) -> bool:
    """Whether a job of that name, or any job, goes on in this leg and has yet to get its program for it."""
    named = (job for job in listings.recipes(placement) if name in (None, job.name))
    return leg.is_later and any(job.compiling_for == leg for job in named)


class CompiledPeek:
    """Compiles a peek in the ways that the running jobs call for, each at most once."""

    def __init__(self, directory: Directory, name: str, x: "VirtualArray") -> None:
        self._directory, self._name, self._x = directory, name, x
        self._compiled: Callable[..., JobSpec | None] = cache(self._compile)

    def plain(self) -> JobSpec:
        return self.like(None, has_history=False)[0]

    def like(self, version: JobVersion | None, *, has_history: bool) -> list[JobSpec]:
        """A job that began in an earlier leg has traced its functions on that leg's blocks."""
        is_dict = version is None or version.is_dict
        kind = (not is_dict, is_dict) if has_history else (False, False)
        first_leg = version.transcript.leg if version and version.transcript else NO_LEG
        earlier = [first_leg] if first_leg.is_other_leg(self._x.timeline.run) else []
        return [spec for leg in [NO_LEG, *earlier] if (spec := self._compiled(leg, *kind))]

    def _compile(self, traced_in: Leg, is_recipe: bool, is_dict: bool) -> JobSpec | None:
        from tailrace.campaign.legs.transcripts import as_traced_in
        from tailrace.graph import compile_job
        from tailrace.graph.api.reactions import one_look

        x: VirtualArray | None = self._x
        if traced_in:
            first, own = (loops.call(self._directory.run(leg)) for leg in (traced_in, self._x.timeline.run))
            x = as_traced_in(first, self._x, own)
        if x is None:
            return None
        return compile_job(self._name, {"peek": one_look(x)}, None, is_recipe=is_recipe, is_dict=is_dict)


def with_state_of_job(
    directory: Directory,
    placement: Placement,
    compiled: CompiledPeek,
    name: str | None,
    ended: Container[int],
) -> JobSpec:
    """The peek as it runs on the state of the one running job that has its scans.

    The peek has to carry its lags in the way that the job does.
    A job that is being replaced still takes the steps that were promised, so it lends until it is known to
    have `ended`. That has the ids of such pipelines.
    """
    from tailrace.graph.compile.borrowing import borrow

    found: dict[str, JobSpec] = {}
    lenders: list[Pipeline] = []
    for job in placement.fed():
        if job.is_peek or name not in (None, job.name):
            continue
        analyses = loops.call(directory.fetch(job.document, JobSpec)).analyses
        version = placement.job_version(job.version)
        pairs = (
            (pipeline, other, spec)
            for pipeline, other in zip(job.pipelines, analyses, strict=True)
            for spec in compiled.like(version, has_history=bool(other.states.history))
        )
        is_lent = job.name in found
        for pipeline, other, spec in () if is_lent else pairs:
            (own,) = spec.analyses
            if (
                pipeline in lenders
                or pipeline.id in ended
                or (pipeline.past and pipeline.past.signature.is_padded)
                or other.steps != own.steps
                or not own.state_bytes.keys() <= other.state_bytes.keys()
            ):
                continue
            if borrowing := borrow(own, pipeline.id, loops.call(_with_program(directory, pipeline, other))):
                found.setdefault(job.name, replace(spec, analyses=[borrowing]))
                lenders.append(pipeline)
    if len(found) > 1:
        raise JobRefused(f"the jobs {list(found)} all carry the state of this peek: choose one with job=")
    if not found:
        called = "" if name is None else f" called {name!r}"
        raise JobRefused(
            f"this has a scan, such as a time average or a PCA, and no running job{called} carries all of "
            "its state. Submit a job with the same scan of the same array, and get that array again with "
            "client.array() if the job began after a redistribution. It may publish a thinned or "
            "reduced value, as long as that takes something from every rank's block. A sketched POD keeps "
            'its modes only at the points that its job publishes: for others, give that job method="full".'
        )
    if len(lenders) > 1:
        _require_same_steps(lenders, loops.call(directory.run_state()))
    return found.popitem()[1]


def _require_same_steps(lenders: list[Pipeline], run_state: RunState) -> None:
    """Each analysis of a job has a state of its own, which may have begun later, or have missed steps.

    One that is behind counts with the steps that it holds, as far as the foremost has come.
    """
    covered, stop = {}, max(run_state.watermark_of(lender).step for lender in lenders)
    for lender in lenders:
        watermark = run_state.watermark_of(lender)
        if watermark.since is None:
            raise OriginUnknownError(f"{lender.name!r} has yet to take a step in")
        held = (step for step in run_state.steps_of(lender.id) if watermark.step <= step < stop)
        coverage = watermark.coverage.with_taken(sorted(held))
        covered[lender.name] = watermark.since, coverage.gaps, coverage.checksum
    if len({*covered.values()}) > 1:
        named = " and ".join(f"{name!r} (since step {since})" for name, (since, *_) in covered.items())
        raise JobRefused(
            f"the analyses {named} all carry the state of this peek, but have not taken in the same steps. "
            "Publish the value from the one that you mean, or replace the job by one without the others"
        )


async def _with_program(directory: Directory, pipeline: Pipeline, spec: AnalysisSpec) -> AnalysisSpec:
    """Returns the spec with its program filled in, fetching a large one from the pipeline's coordinators."""
    if spec.manifest is None:
        return spec
    reader, payloads = ItemReader(directory), []
    numbers = sorted({number for needs in spec.manifest.needs.values() for number in needs})
    for count, number in enumerate(numbers):
        with suppress(ItemLostError):
            if item := await reader.read(
                m.Take(m.Key(m.Kind.PROGRAM, number, COORDINATOR, pipeline.id)), pipeline.coordinators
            ):
                payloads.append(item[1])
        if len(payloads) <= count:
            raise ClusterError(
                f"no coordinator of {pipeline.name!r} gives its program at the moment: peek again"
            )
    return replace(spec, program=fragments.join(spec.program, payloads))


async def renew_hold(directory: Directory, hold: Callable[[], m.Hold]) -> None:
    """Goes on until it is cancelled."""
    while True:
        await asyncio.sleep(RENEW_S)
        with suppress(ClusterError):
            await directory.caller.ask(SCHEDULER, hold(), m.Reply)


@contextmanager
def holding(directory: Directory, job_id: int) -> Iterator[None]:
    """Keeps the peek's job alive during the block, and has the scheduler forget it afterwards.

    If this client dies, the scheduler forgets the job after a few seconds.
    """
    hold = m.Hold(job_id, keep=True)
    renewing = loops.start(renew_hold(directory, lambda: hold))
    try:
        yield
    finally:
        renewing.cancel()
        with suppress(ClusterError):
            loops.call(directory.caller.ask(SCHEDULER, m.Hold(job_id, keep=False), m.Reply))


def was_dropped(placement: Placement, peek: Job) -> bool:
    """Whether the scheduler has cancelled the peek's job, as it does if the client is cut off for a while."""
    is_listed = any(job.id == peek.id and job.state in ("running", "finished") for job in placement.jobs)
    return str(placement.run) == peek.run and not is_listed


def read_out(peek: Job, value: Any, timeout_s: float | None) -> Any:
    """Returns a peek's value. A large one comes as a capture, and is fetched from the workers."""
    if not isinstance(value, Capture):
        return value
    with deadlines.within(timeout_s):
        peek.cancel()  # Its shards stay, and no more steps are sent for it while they are read.
    return value.read(timeout_s)[0]


def first_value(job: Job, patience: Patience) -> Any:
    """Returns the job's first value, passing over the steps that are skipped, lost or in warm-up."""
    reason = "no step has come"
    with suppress(TimeoutError):
        for result in job.results(job.analyses[0], timeout=patience.left_s()):
            if result.status == "failed":
                kind = LenderEndedError if result.reason == LENDER_ENDED else ClusterError
                raise kind(f"the peek failed on step {result.step}: {result.reason}")
            if result.status == "ok":
                return result.value
            reason = f"step {result.step} was {result.status}{': ' * bool(result.reason)}{result.reason}"
            if patience.left_s() == 0:
                break
        else:
            raise ClusterError(f"the run or the array's steps ended before the peek had a value: {reason}")
    raise TimeoutError(f"the peek had no value within {patience.timeout_s:g} s: {reason}")
