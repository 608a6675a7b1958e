"""The analyst's connection to a cluster."""

import os
import secrets
import time
from collections.abc import Callable, Mapping
from operator import index
from typing import TYPE_CHECKING, Any
from weakref import WeakSet

from numpy.typing import ArrayLike

from tailrace.client import deadlines, peeks, submission
from tailrace.client.captures.handle import require_memory
from tailrace.client.captures.stream import Stream
from tailrace.client.captures.subscription import Subscription, checked_shard
from tailrace.client.directory import Directory
from tailrace.client.feed import listings
from tailrace.client.feed.listings import Listing
from tailrace.client.job import Job
from tailrace.client.recipes.dicts import DictJob
from tailrace.client.recipes.job import RecipeJob, propose
from tailrace.client.status.survey import Survey
from tailrace.errors import ClusterError, JobRefused
from tailrace.net import contact, loops
from tailrace.net.waiting import Waiting, logger
from tailrace.protocol.arrays.declaration import check_name
from tailrace.protocol.control import steering
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.control.placement import PEEK_PRIORITY, STREAM_PRIORITY, Placement
from tailrace.protocol.control.status import SchedulerStatistics, Status
from tailrace.protocol.scopes import Closable
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state_machine import TICK_S
from tailrace.protocol.wire import documents
from tailrace.protocol.wire import messages as m
from tailrace.protocol.wire.campaign_messages import Propose

if TYPE_CHECKING:
    from tailrace.graph import Analysis, VirtualArray


class Client(Closable):
    """A connection to an analysis cluster, for building and submitting analyses.

    It is safe to share between threads, and closing it ends its streams but leaves its other jobs running.
    """

    def __init__(self, address: contact.Address, timeout: float = 60) -> None:
        """`timeout` is how long any call goes on trying while the scheduler is out of reach."""
        self._directory = Directory(contact.check(address), timeout)
        self._survey = Survey(self._directory)
        self._subscriptions: WeakSet[Subscription] = WeakSet()
        self._fixed_axes: dict[str, set[str]] = {}
        """By run: the axes whose coordinates the analyst has taken as plain numbers, from any array."""
        loops.call(self._directory.describe())

    @property
    def directory(self) -> Directory:
        return self._directory

    def array(self, name: str, timeout: float | None = None) -> "VirtualArray":
        """Waits for a simulation to declare its arrays."""
        arrays = self.arrays(timeout)
        if name not in arrays:
            raise KeyError(wait_for_run(self, timeout).why_no_array(name))
        return arrays[name]

    def arrays(self, timeout: float | None = None) -> dict[str, "VirtualArray"]:
        from tailrace.campaign.legs.noting import noted_arrays  # Watching a cluster needs no Dask.

        run = wait_for_run(self, timeout)
        return noted_arrays(run, self._fixed_axes.setdefault(run.id.whole_run, set()))

    def submit(
        self,
        analyses: Mapping[str, "Analysis"]
        | Callable[[Mapping[str, "VirtualArray"]], Mapping[str, "Analysis"]],
        name: str | None = None,
        deadline: float | None = None,
        *,
        priority: int = 0,
        replace: bool = False,
        resume: str | os.PathLike[str] | None = None,
        adopt: Mapping[str, str | os.PathLike[str]] | None = None,
    ) -> Job:
        """Starts a job over all future steps.

        A dict of analyses ends with its run. A recipe, which is a function from the simulation's arrays to
        such a dict, serves every later run too, and can `resume` from the states that `Job.save` wrote.
        If it cannot serve the run that is open, this raises JobRefused, and it is tried again on the next.
        `adopt` names a state for an analysis to go on from, whatever definition or simulation made it.

        No job of a lower `priority` can hold it back. With `replace`, it takes over from the running job of
        its name at a step's border. A step that keeps an executor for `deadline` seconds fails.
        """
        from tailrace.campaign.legs.transcripts import compile_dict

        if deadline is not None and not deadline > 0:
            raise ValueError(f"deadline must be a positive number of seconds, or None, not {deadline}")
        check_priority(priority)
        if replace and name is None:
            raise ValueError("replace=True needs the name of the job to replace")
        job_id = _new_id()
        name = _job_name(name, "job", job_id)
        deadline_s = None if deadline is None else float(deadline)
        if callable(analyses):
            proposal = Propose(job_id, name, index(priority), bool(replace), deadline_s)
            return propose(self._directory, proposal, analyses, resume, adopt)
        if resume is not None or adopt:
            raise TypeError(
                "only a recipe can resume or adopt: submit a function that returns the dict of analyses"
            )
        spec = compile_dict(name, analyses, deadline_s)
        for analysis in spec.by_name():
            check_name(analysis, "an analysis' name")
        try:
            return self._start(m.Submit(job_id, index(priority), bool(replace)), spec)
        except JobRefused:
            if (rebuilt := self._on_present_blocks(analyses, spec.run)) is None:
                raise
        return self.submit(rebuilt, name, deadline, priority=priority, replace=replace)

    def peek(self, x: "VirtualArray", timeout: float | None = None, *, job: Job | str | None = None) -> Any:
        """The value of `x` at the next step that has room for it beside every job.

        If `x` has a scan, as a time average or a PCA does, the state is that of the running job which has the
        same scan. `job` chooses among several such.
        """
        from tailrace.graph import VirtualArray

        if not isinstance(x, VirtualArray):
            raise TypeError(f"peek takes a virtual array, such as phi[..., 0], not a {type(x).__name__}")
        patience = peeks.Patience(timeout)
        while True:
            try:
                return self._peek_in_leg(x, patience, job)
            except ClusterError:
                if (rebuilt := self._on_present_blocks({"peek": x}, x.timeline.run)) is None:
                    raise
                if patience.left_s() == 0:
                    raise TimeoutError(
                        f"the peek had no value within {timeout:g} s: the ranks have redistributed meanwhile"
                    ) from None
                x = rebuilt["peek"]

    def _peek_in_leg(self, x: "VirtualArray", patience: peeks.Patience, job: Job | str | None) -> Any:
        from tailrace.graph.api import reactions

        if not x.opaque:
            require_memory(x.expression.nbytes, "one step of this", "peek at a slice, such as x[:, ::4, ::4]")
        name = f"peek-{secrets.token_hex(4)}"
        compiled = peeks.CompiledPeek(self._directory, name, x)
        lender, ended = job.name if isinstance(job, Job) else job, set[int]()

        def with_state() -> JobSpec:
            with deadlines.within(patience.timeout_s):
                while True:
                    placement = self._placement()
                    try:
                        return peeks.with_state_of_job(self._directory, placement, compiled, lender, ended)
                    except JobRefused:
                        if not peeks.is_lender_coming(placement, x.timeline.run, lender):
                            raise
                        cause = "the jobs are starting again after a redistribution"
                    except peeks.OriginUnknownError as error:
                        cause = str(error)
                    if patience.left_s() == 0:
                        raise TimeoutError(f"the peek had no value within {patience.timeout_s:g} s: {cause}")
                    time.sleep(TICK_S)

        spec = with_state() if reactions.has_scan(x) else compiled.plain()
        while True:  # The scheduler drops a peek whose client it has not heard for a while.
            with peeks.holding(self._directory, job_id := _new_id()):
                with deadlines.within(patience.timeout_s):
                    peek = self._start(m.Submit(job_id, PEEK_PRIORITY), spec)
                try:
                    value = peeks.first_value(peek, patience)
                except peeks.LenderEndedError:
                    ended.update(analysis.loan.pipeline for analysis in spec.analyses if analysis.loan)
                    spec = with_state()
                except ClusterError:
                    if not peeks.was_dropped(self._placement(), peek):
                        raise
                else:
                    try:
                        return peeks.read_out(peek, value, patience.timeout_s)
                    except ClusterError:
                        if self._placement().job(peek.id):  # Reading it out has cancelled it in any case.
                            raise
            logger.warning("The scheduler lost touch with this client, so the peek is submitted again")

    def stream(
        self,
        arrays: Mapping[str, "VirtualArray"],
        name: str | None = None,
        *,
        shard: tuple[int, int] | None = None,
        priority: int = STREAM_PRIORITY,
        timeout: float | None = None,
    ) -> Stream:
        """Iterates over whole steps of any size, as results whose value is a dict of arrays.

        With `shard=(i, k)` it gets part i of k along the first axis of space, as `np.array_split` cuts. The k
        readers give the same `name` and arrays. They are one job, which starts once all are there.
        `timeout` bounds the wait for each step.
        """
        from tailrace.graph.api.reactions import Streaming, streaming

        check_priority(priority)
        reader, readers = checked_shard(shard, name)
        # A transcript finds virtual arrays in a plain dict, but in no other mapping.
        arrays = dict(arrays) if isinstance(arrays, Mapping) else arrays
        job_name, written = _job_name(name, "stream", _new_id()), streaming(arrays, readers)

        def subscribe(analysis: Streaming) -> Subscription:
            request = m.Submit(_new_id(), index(priority))
            subscription = Subscription(self._directory, request, job_name, analysis, reader)
            self._subscriptions.add(subscription)
            return subscription

        def subscribe_after(leg: Leg) -> Subscription | None:
            rebuilt = self._on_present_blocks({job_name: written}, leg)
            return subscribe(rebuilt[job_name]) if rebuilt else None

        return Stream(subscribe(written), subscribe_after, timeout)

    def job(self, name: str) -> Job:
        """The latest job of that name, running or not."""
        jobs = {job.name: job for job in self.jobs()}
        if name not in jobs:
            raise KeyError(f"the cluster has no job {name!r}; it has {list(jobs)}")
        return jobs[name]

    def jobs(self) -> list[Job]:
        return [open_job(self._directory, listing) for listing in listings.submitted(self._placement())]

    def steer(self, name: str, value: ArrayLike) -> None:
        """Sets `bridge.steering()[name]` for this run. Returns once it is on its way to rank 0."""
        steering.check_name(name)
        directory, numbers = self._directory, steering.encode(value)
        request = m.Steer(self._placement().run, name, numbers)
        answer, _ = loops.call(directory.ask(request, m.Reply, patience_s=directory.timeout_s))
        if answer.refusal:
            raise ClusterError(f"{name!r} cannot be steered: {answer.refusal}")

    def status(self) -> Status:
        return loops.call(self._survey.status())

    def give_up(self, worker: str | None = None) -> None:
        """Says that a silent worker will not return, or without one, that the run's silent ranks will not.

        The cluster stops waiting for them, and whatever only they hold is lost.
        """
        if worker is None and not any(process.role == "rank" for process in self.status().silent):
            raise ClusterError("no rank is silent, so there is none to give up")
        if refusal := loops.call(self._directory.ask(m.GiveUp(worker), m.Reply))[0].refusal:
            raise ClusterError(refusal)

    def stop_cluster(self) -> None:
        """Stops the scheduler and all workers. Whatever is neither saved nor recorded is lost."""
        loops.call(self._directory.stop_cluster())

    def scheduler_statistics(self) -> SchedulerStatistics:
        return loops.call(self._directory.ask(m.AskCounts(), m.Counted))[0].statistics

    def close(self) -> None:
        for subscription in list(self._subscriptions):
            subscription.close()
        loops.background().call_soon_threadsafe(self._directory.caller.close)

    def _on_present_blocks(self, analyses: Mapping[str, "Analysis"], leg: Leg) -> dict[str, Any] | None:
        """The same analyses built anew, if the ranks have redistributed since their leg. Otherwise None."""
        from tailrace.campaign.legs import transcripts

        loops.call(self._directory.refresh())
        if not (present := self._directory.placement.run).is_other_leg(leg):
            return None
        run = loops.call(self._directory.run(present))
        try:
            return transcripts.rebuilt(analyses, run)
        except ValueError as error:
            raise JobRefused(
                "the ranks have redistributed their blocks, and these arrays cannot be built again for the "
                f"new ones, since {error}. Get them again with client.array()"
            ) from None

    def _start(self, request: m.Submit, spec: JobSpec) -> Job:
        return open_job(self._directory, loops.call(submission.start(self._directory, request, spec)))

    def _placement(self) -> Placement:
        return loops.call(self._directory.present_placement())


def open_job(directory: Directory, listing: Listing) -> Job:
    return DictJob(directory, listing) if listing.is_one_program else RecipeJob(directory, listing)


def wait_for_run(client: Client, timeout: float | None) -> documents.Run:
    """Waits until a run is open."""
    waiting = Waiting()
    with deadlines.within(timeout):
        while not (overview := loops.call(client.directory.describe_run())).open_run:
            if overview.rejected:
                raise ValueError(overview.rejected)
            if deadlines.left_s() <= 0:
                raise TimeoutError(
                    f"no run after {timeout:g} s: the cluster is waiting for {overview.waiting_for}"
                )
            waiting.note(overview.waiting_for or "the next run")
            time.sleep(TICK_S)
        return loops.call(client.directory.run(overview.open_run))


def check_priority(priority: int) -> None:
    if not abs(index(priority)) < 1 << 31:
        raise ValueError(f"priority must lie between -2**31 and 2**31, not {priority}")


def _job_name(given: str | None, kind: str, job_id: int) -> str:
    name = f"{kind}-{job_id % 16**6:06x}" if given is None else str(given)
    check_name(name, "a job's name")
    return name


def _new_id() -> int:
    return secrets.randbits(60) + 1
