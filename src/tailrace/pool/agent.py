"""`tailrace pool`: the process that runs the members' clusters on one machine."""

import logging
import os
import secrets
import shutil
import signal
import socket
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from itertools import chain, count, islice
from typing import NamedTuple

import msgspec
import psutil
from msgspec.structs import replace

from tailrace import storage
from tailrace.errors import ClusterError
from tailrace.net import contact, loops
from tailrace.net.system import limits
from tailrace.pool import roles
from tailrace.pool.folder import POLL_S, SILENT_S, PoolFolder, PoolJob
from tailrace.pool.hosting import JOB, SCHEDULER, Home
from tailrace.pool.processes import Processes
from tailrace.pool.reach import NetworkWatch
from tailrace.pool.seating import MemberSeat, PoolMachine, SeatingPlan, Serving, next_plan
from tailrace.preload import ONE_THREAD
from tailrace.recording.members import JSON_FILES
from tailrace.scheduler.leadership.folder import LogFolder
from tailrace.scheduler.placement.assignment import MACHINE_SHARE
from tailrace.worker.execution import executors
from tailrace.worker.process import PATIENCE_S, RETIRE

logger = logging.getLogger("tailrace")

LOOK_S = 0.5
"""Between two looks at a member's cluster, once that is open to its ranks."""
WORKER = "worker "


class AgentSettings(NamedTuple):
    machine: PoolMachine
    host: str | None
    detaches: bool
    """Whether the members' processes leave the agent's process group."""
    lost_timeout_s: float | None


def serve(
    address: contact.Address,
    *,
    places: int,
    workers: int,
    memory_limit_bytes: int | None = None,
    host: str | None = None,
    machine: str | None = None,
    rack: str | None = None,
    detaches: bool = False,
    lost_timeout_s: float | None = None,
) -> None:
    """Runs until the pool is stopped, or until this machine has no member left after SIGTERM or SIGINT."""
    machine_bytes = min([psutil.virtual_memory().total, *limits.ceilings().values()])
    limit_bytes = memory_limit_bytes or int(MACHINE_SHARE * machine_bytes / places)
    own = PoolMachine(machine or socket.gethostname(), rack or "", places, workers, limit_bytes)
    settings = AgentSettings(own, host, detaches, lost_timeout_s)
    (pool := PoolFolder(address)).lay_out()
    own_folder = pool.processes / storage.file_name(settings.machine.name)
    storage.make_folders(own_folder)
    try:
        lock = storage.WriterLock(own_folder / "agent.lease", wait=False)
    except storage.LockedError:
        raise ClusterError(
            f"the machine {settings.machine.name!r} already serves the pool {pool.path}"
        ) from None
    with lock, NetworkWatch(pool, own.name, host or "127.0.0.1") as reach:
        loops.raise_file_limit()
        os.environ.update(ONE_THREAD)
        executors.prepare("tailrace.pool.preloaded")
        Agent(pool, settings, lock, reach).run()


def _despite_errors(turn: Callable[[], None], said: set[str]) -> None:
    """A full disk or a sick cluster must end no thread, since the next turn may succeed."""
    try:
        turn()
    except (ClusterError, OSError, EOFError, ValueError, KeyError) as error:
        if str(error) not in said:
            logger.warning("%s", error)
        said.clear()
        said.add(str(error))


class Agent:
    def __init__(
        self, pool: PoolFolder, settings: AgentSettings, lock: storage.WriterLock, reach: NetworkWatch
    ) -> None:
        self.pool, self.settings, self._lock, self._reach = pool, settings, lock, reach
        self.plan, self.jobs = pool.plan(), pool.jobs()
        self.is_leaving = self.is_stopped = False
        self._heeds_second_signal = False
        """Slurm sends SIGTERM twice at a time limit. So, as with a worker, only a later one counts."""
        self._attendants: dict[str, Attendant] = {}
        """By cluster."""
        self._file = pool.machine_file(settings.machine.name)
        self._announced: PoolMachine | None = None
        self._renewed_at = self._swept_at = self._signalled_at = 0.0
        self._earlier_stop = pool.last_stop()

    def run(self) -> None:
        for number in signal.SIGTERM, signal.SIGINT:
            signal.signal(number, self._leave)
        self._announce()
        for path in self._lock.directory.glob(JSON_FILES):  # An earlier agent has left these.
            self._attend(path.stem)
        (planner := threading.Thread(target=self._plan_when_chosen, daemon=True)).start()
        threading.Thread(target=self._watch_network, daemon=True).start()
        logger.info("serving the pool %s with %d places", self.pool.path, self.settings.machine.places)
        said: set[str] = set()
        while self._attendants or not (self.is_leaving or self.is_stopped):
            if self.is_replaced:
                raise ClusterError(
                    f"another `tailrace pool` has taken over as {self.settings.machine.name!r}"
                )
            _despite_errors(self._turn, said)
            if self.is_leaving:
                self._offer_to_stop()
            time.sleep(POLL_S)
        self.is_stopped = True
        planner.join(2 * POLL_S)
        self._file.unlink(missing_ok=True)

    @property
    def is_replaced(self) -> bool:
        """Whether a successor has taken the machine's lease and processes, while this agent was paused."""
        return self._lock.has_successor()

    @property
    def is_cut_off(self) -> bool:
        return self._reach.is_cut_off

    def _leave(self, *_: object) -> None:
        self._signalled_at = self._signalled_at or time.monotonic()
        self.is_stopped, self.is_leaving = self.is_stopped or self._heeds_second_signal, True

    def _offer_to_stop(self) -> None:
        if not self._heeds_second_signal and time.monotonic() >= self._signalled_at + PATIENCE_S:
            self._heeds_second_signal = True
            logger.warning("waiting for this machine's members to move or end; signal again to stop at once")

    def _turn(self) -> None:
        self._attendants = {cluster: own for cluster, own in self._attendants.items() if own.is_alive()}
        self.is_stopped |= self.pool.last_stop() != self._earlier_stop
        plan, self.jobs = self.pool.plan(), self.pool.jobs()  # A job from before a member's request is seen.
        self.plan, name = plan, self.settings.machine.name
        for seat in plan.seats.values():
            if name in (seat.home, *seat.workers) and seat.cluster not in self._attendants:
                self._attend(seat.cluster)
        self._announce()

    def _attend(self, cluster: str) -> None:
        if not self.is_stopped:
            self._attendants[cluster] = Attendant(self, cluster)
            self._attendants[cluster].start()

    def _announce(self) -> None:
        homes = {cluster: thread.home for cluster, thread in self._attendants.items() if thread.home}
        idle = [cluster for cluster, home in homes.items() if home.is_idle]
        ended = [cluster for cluster, home in homes.items() if home.has_ended]
        machine = replace(
            self.settings.machine,
            is_leaving=self.is_leaving,
            idle=idle,
            ended=ended,
            deserted=[cluster for cluster, home in homes.items() if home.is_deserted],
            address=self._reach.address,
            unreached=self._reach.unreached,
            reaches_most=self._reach.reaches_most,
            is_cut_off=self.is_cut_off,
        )
        if machine != self._announced or time.monotonic() >= self._renewed_at + storage.RENEWAL_S:
            contact.write(self._file, machine)
            self._announced, self._renewed_at = machine, time.monotonic()

    def _watch_network(self) -> None:
        said: set[str] = set()
        while not self.is_stopped:
            _despite_errors(self._reach.look, said)
            time.sleep(storage.RENEWAL_S)

    def _plan_when_chosen(self) -> None:
        said: set[str] = set()
        while not self.is_stopped:
            _despite_errors(self._plan_while_chosen, said)
            time.sleep(POLL_S)

    def _plan_while_chosen(self) -> None:
        """Two planners at once could harm no result, since each cluster and recording has its own lock."""
        with storage.WriterLock(self.pool.path / "plan.lease", wait=True) as lock:
            while lock.is_held() and not self.is_stopped:
                now, plan = self._file.stat().st_mtime, self.pool.plan()
                if time.monotonic() >= self._swept_at + storage.RENEWAL_S:
                    self._sweep(plan, now)
                machines = self.pool.machines(now)
                known = {*plan.seats, *plan.queue}
                requests = {key for key in self.pool.requests() if key in known or self.pool.description(key)}
                is_cut = any(machine.unreached for machine in machines)
                serving = {own.cluster: self._serving(own.cluster) for own in plan.seats.values() if is_cut}
                following = next_plan(plan, machines, requests, serving, partial(secrets.token_hex, 8))
                if following != plan:
                    lock.replace_file(self.pool.plan_file, msgspec.json.encode(following))
                    for key in known - {*following.seats, *following.queue}:
                        self.pool.forget_launches(key)
                time.sleep(POLL_S)

    def _serving(self, cluster: str) -> Serving:
        with suppress(ClusterError):  # One member's log must not hold up the others.
            if latest := LogFolder(self.pool.clusters / cluster / "contact.json").read():
                return Serving([worker.machine for worker in latest.roster.members], bool(latest.roster.run))
        return Serving()

    def _sweep(self, plan: SeatingPlan, now: float) -> None:
        """Removes the files of simulations and watches that have died, and the folders of ended clusters."""
        self._swept_at = time.monotonic()
        requests = [self.pool.member(key).request for key in self.pool.requests()]
        for path in [*requests, *self.pool.watchers_folder.iterdir()]:
            with suppress(FileNotFoundError), path.open() as file:
                if os.fstat(file.fileno()).st_mtime < now - SILENT_S:
                    path.unlink()
        for cluster in set(os.listdir(self.pool.clusters)) - {seat.cluster for seat in plan.seats.values()}:
            shutil.rmtree(self.pool.clusters / cluster, ignore_errors=True)


class Attendant(threading.Thread):
    """Keeps one cluster's processes on this machine as the plan has them.

    Each has a thread, so that a member whose cluster does not answer holds up no other.
    """

    def __init__(self, agent: Agent, cluster: str) -> None:
        super().__init__(daemon=True)
        self._agent, self._cluster, self._folder = agent, cluster, agent.pool.clusters / cluster
        self._key = next((key for key, seat in agent.plan.seats.items() if seat.cluster == cluster), "")
        machine, detaches = agent.settings.machine.name, agent.settings.detaches
        self._processes = Processes(agent.pool, machine, cluster, self._key, detaches)
        self.home: Home | None = None
        self._is_needed = True
        self._new_workers: set[str] = set()
        """Those that the last turn has started. A batch system's signal may have missed them."""

    def run(self) -> None:
        agent, said = self._agent, set[str]()
        while self._is_needed and not agent.is_stopped:
            if agent.is_replaced:
                return
            seat = agent.plan.seats.get(self._key)
            if seat is None or seat.cluster != self._cluster:
                break
            if not (self.home and self.home.has_ended):
                _despite_errors(partial(self._turn, seat, agent.jobs), said)
            is_hurried = self.home and (self.home.has_ended or not self.home.is_open)
            time.sleep(POLL_S if is_hurried else LOOK_S)
        if self.home:
            self.home.close()
        self._processes.end(0.0 if agent.is_stopped and agent.is_leaving else SILENT_S)

    def _turn(self, seat: MemberSeat, jobs: dict[str, PoolJob]) -> None:
        machine, host, _, lost_timeout_s = self._agent.settings
        processes, is_leaving = self._processes, self._agent.is_leaving
        for role in self._new_workers if is_leaving else ():
            processes.retire(role, RETIRE)
        running, self._new_workers = processes.running(), set()
        # A retiring worker never serves again, and may stay until a successor has taken its copies.
        staying = sorted(role for role in running - processes.retiring() if role.startswith(WORKER))
        unused = (role for number in count() if (role := f"{WORKER}{number}") not in running)
        workers = set(islice(chain(staying, unused), seat.workers.count(machine.name)))
        if seat.home == machine.name:
            if self.home is None:
                self.home = Home(
                    self._agent.pool, self._key, self._folder, processes, host or "127.0.0.1", lost_timeout_s
                )
            self.home.turn(seat, jobs, is_leaving, is_cut_off=self._agent.is_cut_off)
            if self.home.has_ended:
                return
        else:
            self._leave_home(running, seat.home)
        for role in running - workers:
            if role.startswith(WORKER):
                processes.retire(role, RETIRE)
        work = partial(roles.run_worker, self._folder / "contact.json", host, machine)
        self._new_workers = set() if self._agent.is_leaving else workers - running
        for role in self._new_workers:
            processes.start(role, work)
        self._is_needed = bool(self.home or workers or running)

    def _leave_home(self, running: set[str], home: str) -> None:
        """A stand-in takes over the lead. A recorder goes on until the new home has started its successor."""
        if self.home:
            self.home.close()
            self.home = None
        self._processes.retire(SCHEDULER)
        for role in running & self._processes.started_on(home):
            if role.startswith(JOB):
                self._processes.retire(role, roles.HAND_OVER)
