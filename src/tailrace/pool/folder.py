"""A pool's folder. It holds names, recipes and contact files, and no data or result.

plan.json           which machines serve which member, and who waits
machines/NAME.json  what that machine's agent says, and keeps fresh
processes/NAME/     the processes that it has started, for the agent that takes its place
jobs/NAME.json      each job, with its recipe beside it
clusters/ID/        a member's cluster, while it runs
members/NAME/       as `bridge/pool_member.py` has it, with what the member's last cluster has left to say
queue/NAME          a member's request
watchers/ID.json    how far a `tailrace watch` has read, which it keeps fresh
"""

import os
import pickle
import time
from collections.abc import Callable
from contextlib import suppress
from fnmatch import fnmatchcase
from pathlib import Path
from typing import TypeVar

import msgspec
from msgspec import Struct

from tailrace import storage
from tailrace.bridge.pool_member import MEMBERS, QUEUE, Description, MemberFiles
from tailrace.cli.recipe_file import RecipeFile
from tailrace.executor import bytecode
from tailrace.net import contact
from tailrace.pool.seating import PoolMachine, SeatingPlan
from tailrace.protocol import paths
from tailrace.protocol.control.status import RunStatus
from tailrace.recording import manifest
from tailrace.recording.members import JSON_FILES, MemberRecordings

T = TypeVar("T")

POLL_S = 0.05
SILENT_S = storage.LEASE_S
"""A machine or a request that has not been renewed for this long counts as gone."""
UNPLACED = "unplaced.json"
"""The description of a member that has only waited, so that the status can still name it."""


class PoolJob(Struct, frozen=True):
    id: str
    """It differs from submit to submit."""
    name: str
    members: str
    """A pattern, as for file names."""
    priority: int
    keep: str | None
    states_bytes: int | None
    captures_bytes: int
    is_cancelled: bool = False
    last_stop: str | None = None
    """The id of the pool's latest stop before the submit, if it had had one."""

    def is_for(self, member: str) -> bool:
        return member == self.members or fnmatchcase(member, self.members)


class MemberReport(Struct, frozen=True):
    """What a member's home says of it. The last one stays after the member has ended."""

    run: RunStatus | None = None
    """Its latest run. While that goes on, only the member's own status has its present figures."""
    holding: str = ""
    """Why it keeps its place although its run has ended."""
    errors: dict[str, str] = {}
    """By job: why that is not served or not recorded."""
    saved: dict[str, str] = {}
    """By the id of a job that is not kept: where the analyst has saved its states."""
    cluster: str = ""
    """The one that has served `run`. A member that is launched again gets another."""
    late_jobs: list[str] = []
    """The names of those that came after the end of `run`, and so owe no result for it."""


class PoolWatcher(Struct, frozen=True):
    job: str
    finished_runs: dict[str, str]
    """By cluster: the latest run whose results it has all printed."""


def read(path: Path, kind: type[T]) -> T | None:
    """None if there is no such file."""
    try:
        with path.open("rb") as file:
            if kind is PoolJob:  # It names the recipe and the states that are to run.
                storage.check_private(file)
            return msgspec.json.decode(file.read(), type=kind)
    except FileNotFoundError:
        return None
    except msgspec.DecodeError as error:
        raise ValueError(f"{path} is damaged: {error}") from None


def _names(folder: Path, is_kind: Callable[[os.DirEntry[str]], bool]) -> set[str]:
    """Leaves out what `storage.file_name` cannot have made, such as the hidden files of other programs."""
    with os.scandir(folder) as entries:
        names = (entry.name for entry in entries if is_kind(entry))
        return {name for name in names if name.isprintable() and not name.startswith(".")}


class PoolFolder:
    def __init__(self, address: contact.Address) -> None:
        self.path = Path(address).expanduser().resolve()
        self.plan_file, self.stop_file = self.path / "plan.json", self.path / "stop.json"
        self.machines_folder, self.jobs_folder = self.path / "machines", self.path / "jobs"
        self.clusters, self.processes = self.path / "clusters", self.path / "processes"
        self.watchers_folder = self.path / "watchers"

    def lay_out(self) -> None:
        if self.path.is_file():
            raise NotADirectoryError(f"{self.path} is a file, and a pool's address is a folder")
        if storage.exists(self.path / manifest.FILE_NAME) or MemberRecordings(self.path).exists():
            raise ValueError(f"{self.path} holds recorded results, and a pool needs a folder of its own")
        for name in MEMBERS, QUEUE:
            storage.make_folders(self.path / name)
        for folder in (
            self.machines_folder,
            self.jobs_folder,
            self.watchers_folder,
            self.clusters,
            self.processes,
        ):
            storage.make_folders(folder)
        storage.check_guarded(self.path, self.jobs_folder)

    def require(self) -> None:
        if not storage.exists(self.processes):
            raise FileNotFoundError(f"{self.path} is no pool's folder: start `tailrace pool` there first")

    def plan(self) -> SeatingPlan:
        """That of another folder, from which this one was copied, counts for nothing."""
        plan = read(self.plan_file, SeatingPlan)
        plan = plan if plan and not self.is_copy_of(plan.folder) else SeatingPlan()
        return msgspec.structs.replace(plan, folder=paths.text_of(self.path))  # It may have been renamed.

    def is_copy_of(self, folder: str) -> bool:
        """Machines may mount one folder under different paths, so only one that is there can be another."""
        original = paths.path_of(folder)
        return (
            bool(folder) and original != self.path and original.is_dir() and not original.samefile(self.path)
        )

    def last_stop(self) -> str | None:
        return read(self.stop_file, str)

    def machine_file(self, name: str) -> Path:
        return self.machines_folder / f"{storage.file_name(name)}.json"

    def machines(self, now: float | None = None) -> list[PoolMachine]:
        """The machines that are alive. `now` is best the date of a fresh file here, since clocks differ."""
        found, now = [], now or time.time()
        for path in sorted(self.machines_folder.glob(JSON_FILES)):
            with suppress(FileNotFoundError), path.open("rb") as file:  # On NFS, opening refreshes the age.
                if os.fstat(file.fileno()).st_mtime > now - SILENT_S:
                    found.append(msgspec.json.decode(file.read(), type=PoolMachine))
        return found

    def watchers(self) -> list[PoolWatcher]:
        return list(filter(None, (read(path, PoolWatcher) for path in self.watchers_folder.glob(JSON_FILES))))

    def requests(self) -> set[str]:
        return _names(self.path / QUEUE, os.DirEntry.is_file)

    def member(self, key: str) -> MemberFiles:
        return MemberFiles(self.path, key)

    def member_keys(self) -> list[str]:
        return sorted(_names(self.path / MEMBERS, os.DirEntry.is_dir))

    def description_file(self, key: str) -> Path:
        return self.member(key).folder / "member.json"

    def description(self, key: str) -> Description | None:
        """The description of the member's latest run, or else of a launch that has yet to become one."""
        own = self.description_file(key)
        paths = [own] if own.exists() else [*self._launches(key), own, own.with_name(UNPLACED)]
        return next(filter(None, (read(path, Description) for path in paths)), None)

    def forget_launches(self, key: str) -> None:
        """For a member that neither has a place nor waits. A launch that was only paused writes anew."""
        unplaced = self.member(key).folder / UNPLACED
        for path in self._launches(key):
            path.replace(unplaced)
        if self.description_file(key).exists():
            unplaced.unlink(missing_ok=True)

    def _launches(self, key: str) -> list[Path]:
        files = self.member(key)
        return list(files.folder.glob(files.launch("*").name))

    def report_file(self, key: str) -> Path:
        return self.member(key).folder / "report.json"

    def report(self, key: str) -> MemberReport:
        return read(self.report_file(key), MemberReport) or MemberReport()

    def job_file(self, name: str) -> Path:
        return self.jobs_folder / f"{storage.file_name(name)}.json"

    def jobs(self) -> dict[str, PoolJob]:
        found = (read(path, PoolJob) for path in sorted(self.jobs_folder.glob(JSON_FILES)))
        return {job.name: job for job in found if job}

    def recipe_file(self, job: PoolJob) -> Path:
        return self.jobs_folder / f"{job.id}.pickle"

    def add_job(self, job: PoolJob, recipe: RecipeFile) -> None:
        """The recipe is a copy, so members that come later get it as it is now."""
        storage.write_whole(self.recipe_file(job), bytecode.dumps(recipe), storage.PRIVATE_MODE)
        contact.write(self.job_file(job.name), job)

    def recipe(self, job: PoolJob) -> RecipeFile:
        with self.recipe_file(job).open("rb") as file:
            storage.check_private(file)
            recipe: RecipeFile = pickle.load(file)
        return recipe
