"""The analyst's view of a pool."""

import logging
import os
import secrets
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from operator import index
from pathlib import Path
from typing import TYPE_CHECKING, Literal

from msgspec import Struct
from msgspec.structs import replace

from tailrace.bridge.pool_member import Description, MemberFiles, Parameters
from tailrace.campaign.loading.texts import RecipeText
from tailrace.campaign.submitted import Recipe, RecipeCopy, Submitted
from tailrace.cli.recipe_file import RecipeFile
from tailrace.client import Client
from tailrace.client.client import check_priority
from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.waiting import Waiting
from tailrace.pool.folder import POLL_S, PoolFolder, PoolJob
from tailrace.pool.seating import PoolMachine
from tailrace.protocol.arrays.declaration import check_name
from tailrace.protocol.control.status import RunStatus, Status
from tailrace.protocol.scopes import Closable
from tailrace.recording import reading
from tailrace.recording.manifest import require_tables
from tailrace.recording.members import MemberRecordings, joined

if TYPE_CHECKING:
    import xarray as xr

logger = logging.getLogger("tailrace")

CAPTURES_BYTES = 50 * 10**9
STATUS_PATIENCE_S = 2.0
THREADS = 16


class PoolMember(Struct, frozen=True):
    name: str
    state: Literal["queued", "starting", "running", "finished", "ended"]
    """A finished member still has its cluster, though its run is over. An ended one has freed its place."""
    parameters: Parameters
    """The parameters of the member's latest run."""
    machines: list[str]
    """Where its workers are."""
    run: RunStatus | None
    """Its latest run. It is None if the member has had none, or if its cluster was lost."""
    remark: str
    """What it waits for, or what is wrong with it."""
    status: Status | None
    """The status of the member's cluster, if it has one that answers."""


class Pool(Closable):
    """The pool of small clusters in a folder. Members may come before or after a job is submitted."""

    def __init__(self, address: contact.Address, timeout: float = 60) -> None:
        """`timeout` is how long a call waits for a member's cluster."""
        self._folder, self._timeout_s = PoolFolder(address), timeout
        self.address = os.fspath(self._folder.path)
        self._clients: list[Client] = []

    def submit(
        self,
        recipe: Recipe | RecipeFile,
        name: str,
        *,
        members: str = "*",
        keep: str | os.PathLike[str] | None = None,
        priority: int = 0,
        keep_states: int | None = None,
        keep_captures: int = CAPTURES_BYTES,
    ) -> None:
        """Serves every member whose name matches, now or later, with the recipe as it is now.

        With `keep`, each member's results and states go into a folder of its own in that directory.
        """
        check_name(name, "a job's name")
        check_priority(priority)
        if not isinstance(members, str):
            raise TypeError(f"members is a pattern, such as 'c1_*', not {members!r}")
        self._folder.lay_out()
        job_id = secrets.token_hex(8)
        if callable(recipe):
            text = RecipeText(f"# The recipe was a function, and its id is {job_id}.".encode(), {})
            recipe = RecipeFile(Path(name), Submitted(RecipeCopy.of(recipe)), text, ())
        elif not isinstance(recipe, RecipeFile):
            raise TypeError("a pool takes a recipe: a function from the arrays to a dict of analyses")
        directory = None if keep is None else os.fspath(Path(keep).expanduser().resolve())
        last_stop, jobs = self._folder.last_stop(), self.jobs().values()
        rivals = [other for other in jobs if other.name == name or (directory and other.keep == directory)]
        for other in rivals:
            if other.last_stop == last_stop:  # A job from before a stop gives way.
                clash = "runs" if other.name == name else f"is kept in {directory}"
                raise ValueError(f"the job {other.name!r} {clash} already: cancel it first")
        if directory:
            require_tables("keep")
            if Path(directory) == self._folder.path:
                raise ValueError(f"{directory} is the pool's folder: name another directory for the results")
            MemberRecordings(directory).make()
        for other in rivals:
            self.cancel(other.name)
        job = PoolJob(job_id, name, members, index(priority), directory, keep_states, keep_captures)
        self._folder.add_job(replace(job, last_stop=last_stop), recipe)

    def cancel(self, name: str) -> None:
        """Ends the job in all members. What it has recorded stays readable."""
        job = self._job(name)
        contact.write(self._folder.job_file(name), replace(job, is_cancelled=True))
        self._folder.recipe_file(job).unlink(missing_ok=True)

    def jobs(self) -> dict[str, PoolJob]:
        """The jobs that are not cancelled, by name."""
        return {name: job for name, job in self._folder.jobs().items() if not job.is_cancelled}

    def machines(self) -> list[PoolMachine]:
        return self._folder.machines()

    def members(self) -> list[PoolMember]:
        """All that the pool has heard of, by name. It asks each one's cluster, if there is one."""
        return self.members_by(lambda name: self._status(MemberFiles.named(self._folder.path, name)))

    def members_by(self, status_of: Callable[[str], Status | None]) -> list[PoolMember]:
        """As `members`, for a caller that follows their clusters by itself."""
        self._folder.require()
        plan, requests, alive = self._folder.plan(), self._folder.requests(), self.machines()
        deserted = {cluster for machine in alive for cluster in machine.deserted}
        places = {key: place for place, key in enumerate(plan.queue, 1)}

        def member(key: str) -> PoolMember | None:
            if (described := self._folder.description(key)) is None:
                return None
            seat, status = plan.seats.get(key), status_of(described.name)
            report = self._folder.report(key)
            run = (status and status.run) or report.run
            remarks = [f"job {job!r}: {error}" for job, error in report.errors.items()]
            state: Literal["queued", "starting", "running", "finished", "ended"]
            if status and status.run and status.run.state == "running":
                state = "running"
            elif key in requests and (status or not (seat and self._folder.member(key).cluster.exists())):
                state = "starting" if seat else "queued"
                if not seat:
                    place = f"number {places.get(key, len(places) + 1)} in the queue"
                    remarks = [place if alive else "no machine runs `tailrace pool`"]
            elif seat and seat.cluster in deserted:
                state, remarks = "running", ["its cluster waits for its silent workers, or for `give-up`"]
            elif seat:
                state = "finished" if status or report.cluster == seat.cluster else "running"
                remarks += [f"it keeps its place for {report.holding}"] * bool(report.holding)
            else:
                state = "ended"
                has_run = self._folder.description_file(key).exists()
                ending = "its cluster was lost" if has_run else "it ended before it had a place"
                remarks += [ending] * (run is None)
            remarks += ["its cluster does not answer"] * (state == "running" and not status)
            machines = seat.workers if seat else []
            return PoolMember(
                described.name, state, described.parameters, machines, run, "; ".join(remarks), status
            )

        with ThreadPoolExecutor(THREADS) as threads:
            found = filter(None, threads.map(member, self._folder.member_keys()))
            return sorted(found, key=lambda member: member.name)

    def client(self, member: str) -> Client:
        """A client of the member's own cluster. It waits until the member has one."""
        files, deadline = MemberFiles.named(self._folder.path, member), time.monotonic() + self._timeout_s
        waiting = Waiting()
        while not files.contact_file.exists():
            if time.monotonic() >= deadline:
                raise ClusterError(f"the member {member!r} has no cluster after {self._timeout_s:g} s")
            waiting.note(f"the member {member!r} to have a place")
            time.sleep(POLL_S)
        self._clients.append(Client(files.contact_file.resolve(), self._timeout_s))
        return self._clients[-1]

    def table(self, job: str, analysis: str) -> "xr.Dataset":
        """The results so far of all members, along `member` and `step`. Each parameter is a coordinate.

        It has what is on disk if the job is kept, and otherwise what the members' clusters still hold.
        """
        own = self._job(job)
        members = reading.of_members(own.keep, analysis)[analysis] if own.keep else self._held(own, analysis)
        if not members:
            raise KeyError(f"no member has results of {analysis!r} in job {job!r} yet")
        return joined(analysis, members)

    def stop(self) -> None:
        """Stops all members' clusters and all agents. Whatever is neither saved nor recorded is lost."""
        self._folder.require()
        contact.write(self._folder.stop_file, secrets.token_hex(8))

        def stop_cluster(cluster: str) -> None:
            contact_file = self._folder.clusters / cluster / "contact.json"
            with suppress(ClusterError), Client(contact_file, STATUS_PATIENCE_S) as client:
                client.stop_cluster()

        seats = self._folder.plan().seats
        with ThreadPoolExecutor(THREADS) as threads:
            list(threads.map(stop_cluster, [seat.cluster for seat in seats.values()]))
        deadline = time.monotonic() + self._timeout_s
        while machines := self.machines():
            if time.monotonic() >= deadline:
                raise ClusterError(f"the machine {machines[0].name!r} has not stopped")
            time.sleep(POLL_S)
        for key in self._folder.plan().seats:
            self._folder.member(key).cluster.unlink(missing_ok=True)
        self._folder.plan_file.unlink(missing_ok=True)

    def close(self) -> None:
        """Closes the clients that it has given out. The pool and its jobs go on."""
        while self._clients:
            self._clients.pop().close()

    def _job(self, name: str) -> PoolJob:
        if name not in (jobs := self._folder.jobs()):
            raise KeyError(f"the pool has no job {name!r}; it has {list(jobs)}")
        return jobs[name]

    def _status(self, files: MemberFiles) -> Status | None:
        if files.contact_file.exists():
            with suppress(ClusterError), Client(files.contact_file, STATUS_PATIENCE_S) as client:
                return client.status()
        return None

    def _held(self, job: PoolJob, analysis: str) -> list[tuple[Description, "xr.Dataset"]]:
        held, gone = [], []
        for member in (member for member in self.members() if member.run and job.is_for(member.name)):
            if not member.status:
                gone.append(member.name)
                continue
            files = MemberFiles.named(self._folder.path, member.name)
            try:
                with Client(files.contact_file, self._timeout_s) as client:
                    data = client.job(job.name).results(analysis).to_xarray(wait=False)
                    held.append((Description(member.name, member.parameters), data))
            except (ClusterError, KeyError) as error:
                logger.warning("The table lacks the member %r: %s", member.name, error)
        if gone:
            logger.warning(
                "The table lacks %d members, such as %r, whose clusters are gone. `keep` would save them.",
                *(len(gone), gone[0]),
            )
        return held
