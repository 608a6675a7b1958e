"""What the processes of a member's cluster run. Each is forked from one that has all of it imported.

So they share most of their memory, and start in milliseconds. They do not end with the agent.
"""

import logging
import os
import signal
import socket
import sys
from collections.abc import Callable
from functools import partial
from pathlib import Path

from tailrace import scheduler, worker
from tailrace.cli import submit
from tailrace.cli.text import log_as
from tailrace.client import Client
from tailrace.client.recipes.job import RecipeJob
from tailrace.errors import ClusterError
from tailrace.net import contact, loops
from tailrace.net.system.sigterm import Sigterm
from tailrace.pool.folder import PoolFolder, PoolJob
from tailrace.pool.seating import PoolMachine
from tailrace.protocol import paths
from tailrace.protocol.control.placement import Member
from tailrace.protocol.wire.messages import Cancel, Reply
from tailrace.recording import manifest
from tailrace.recording.members import MemberRecordings
from tailrace.scheduler.process import stand_in_for
from tailrace.worker.execution import starting

HAND_OVER = signal.SIGRTMIN
"""Tells a job's process that another machine has started one in its place. No batch system sends it."""


def main(label: str, detaches: bool, role: Callable[[], None], error_file: Path | None) -> None:
    if detaches:  # Ctrl-C, and a terminal that closes, are then for the agent alone.
        os.setsid()
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    os.dup2(os.open(os.devnull, os.O_WRONLY), 1)
    log_as(label.replace("%", "%%"), logging.WARNING)
    try:
        role()
    except KeyboardInterrupt:
        pass
    except (ClusterError, OSError, ValueError) as error:
        logging.getLogger("tailrace").error("%s", error)
        if error_file:
            contact.write(error_file, str(error))
        sys.exit(1)


def run_scheduler(contact_file: Path, host: str, workers: int, lost_timeout_s: float | None) -> None:
    scheduler.serve(host=host, contact_file=contact_file, lost_timeout_s=lost_timeout_s, all_workers=workers)


def run_worker(contact_file: Path, host: str | None, machine: PoolMachine) -> None:
    starting.fork_server_from_here()
    worker.serve(
        contact_file,
        host=host,
        memory_limit_bytes=machine.memory_limit_bytes,
        machine=machine.name,
        rack=machine.rack,
        run_stand_in=_fork_stand_in,
    )


def _fork_stand_in(link: socket.socket, member: Member, host: str, contact_files: list[str]) -> None:
    """A worker's own way starts a new Python, which would take a third of a member's memory."""
    with link:
        starting.start(starting.context.Process(target=_stand_in, args=(link, member, host, contact_files)))


def _stand_in(link: socket.socket, member: Member, host: str, contact_files: list[str]) -> None:
    stand_in_for(member, link.detach(), host, contact_files)


def run_job(pool: Path, contact_file: Path, member: str, job: PoolJob, saved: str | None) -> None:
    """Does what `tailrace submit` does. With `keep`, it records until the job or the cluster ends.

    Without, the job goes on from the states that the analyst has `saved`, if there are any.
    """
    wanted = submit.Submission(PoolFolder(pool).recipe(job), job.name, job.priority, False, {})
    with Client(contact_file) as client:
        if job.keep is None:
            submit.submit(client, wanted, paths.path_of(saved) if saved else None)
        else:
            _record(partial(submit.submit_and_keep, client, wanted), contact_file, job, member)
    done_file(contact_file, job).touch()


def cancel_job(contact_file: Path, job: PoolJob, member: str, submitted: int) -> None:
    """A cancel drops a job's states. So a kept one is halted and saved first, for the job that may follow.

    `submitted` is its id in the cluster. After a pause of this machine, its name may be its successor's.
    """
    assert job.keep
    with Client(contact_file) as client:
        if (own := client.job(job.name)).id != submitted:
            return
        assert isinstance(own, RecipeJob)
        halt = Cancel(own.id, keeps_states=True)
        loops.call(client.directory.ask(halt, Reply, patience_s=client.directory.timeout_s))
        try:
            own.save(MemberRecordings(job.keep).recording(member) / manifest.STATES, job.states_bytes)
        finally:
            own.cancel()


def finish_job(contact_file: Path, job: PoolJob, member: str) -> None:
    """Records what is left of a kept job that has been cancelled."""
    with Client(contact_file) as client:
        _record(partial(submit.record_rest, client), contact_file, job, member)
    done_file(contact_file, job).touch()


def done_file(contact_file: Path, job: PoolJob) -> Path:
    """It says that the job has been submitted, and if it is kept, that it is recorded to its end."""
    return contact_file.with_name(f"done-{job.id}")


def leaving_file(contact_file: Path) -> Path:
    """It says that the cluster's home has had SIGTERM, so that a kill of its recorders may follow."""
    return contact_file.with_name("leaving")


def _record(recorder: Callable[[submit.Keep], None], contact_file: Path, job: PoolJob, member: str) -> None:
    """On `HAND_OVER` the recorder frees its directory at once, and the cluster waits for the next one."""
    assert job.keep
    signal.signal(HAND_OVER, lambda *_: sys.exit())
    directory = MemberRecordings(job.keep).recording(member)
    with (sigterm := Sigterm(partial(os.path.exists, leaving_file(contact_file)))).noted():
        recorder(submit.Keep(directory, "cancelled", job.states_bytes, job.captures_bytes, sigterm))
