"""A site at which nobody starts a scheduler or gives anything up, and the faults that strike it.

A worker that has died is started again when its fault ends, as by the machine's service manager.
"""

import signal
import time
from contextlib import ExitStack, contextmanager
from urllib.parse import urlsplit

import psutil

from tailrace.net import contact
from tests.promises.harness import faults
from tests.promises.harness.processes import paused, send
from tests.promises.harness.site import Site

RESEND_S = 2
"""How long TCP may take to try a connection again after a cut of some seconds."""


class UnattendedSite(Site):
    """It needs a network. Its links to the workers' machines may be capped, also through a reboot."""

    def __init__(self, *arguments, mbit_s: float | None = None, **options) -> None:
        super().__init__(*arguments, **options)
        self._mbit_s, self._caps = mbit_s, {}

    def add_worker(self, machine: str, **options) -> None:
        super().add_worker(machine, **options)
        self._cap(machine)

    def _cap(self, host: str) -> None:
        if self._mbit_s and host in self.machines and host not in self._caps:
            self._caps[host] = self.enter_context(ExitStack())
            self._caps[host].enter_context(self.network.capped(host, self._mbit_s))

    def reboot(self, host: str) -> None:
        self._caps.pop(host, ExitStack()).close()
        self.network.reboot(host)
        self._cap(host)

    def workers_on(self, host: str) -> list[int]:
        return [number for number, machine in enumerate(self.machines) if machine == host]

    def pids_on(self, host: str) -> list[int]:
        if host == self.scheduler_host:
            return self.scheduler.pids
        return [pid for number in self.workers_on(host) for pid in self.workers[number].pids]

    def leaders_host(self) -> str:
        leaders_ip = urlsplit(contact.read(self.address).address).hostname
        return next(host for host, ip in self.network.ips.items() if ip == leaders_ip)

    def leader(self) -> list[int]:
        """The process of the scheduler that leads, which may be a stand-in."""
        pids = self.pids_on(self.leaders_host())
        found = [pid for pid in pids if "tailrace.scheduler" in _command_line(pid)]
        assert found, "the contact file names a machine without a scheduler"
        return found


def _command_line(pid: int) -> str:
    try:
        return " ".join(psutil.Process(pid).cmdline())
    except psutil.NoSuchProcess:
        return ""


@contextmanager
def power_off(site: UnattendedSite, host: str):
    with faults.split(site, {host}):
        send(signal.SIGKILL, site.pids_on(host))
        site.reboot(host)
        yield
    for number in site.workers_on(host):
        site.replace_worker(number)


@contextmanager
def kill_leader(site: UnattendedSite, _: int):
    send(signal.SIGKILL, site.leader())
    yield


@contextmanager
def cut_and_heal_unevenly(site: UnattendedSite, victim: int):
    """The machine rejoins the cluster before it hears what the ranks sent it during the cut."""
    with faults.cut("full", site, victim):
        yield
    with site.network.cut([("ranks", site.machines[victim])]):
        time.sleep(RESEND_S)


FAULTS = faults.WORKER_FAULTS | {
    "cut-healed-unevenly": cut_and_heal_unevenly,
    "kill-machine": faults.kill_machine,
    "retire": faults.retire,
    "machine-off": lambda site, victim: power_off(site, site.machines[victim]),
    "machine-paused": lambda site, victim: paused(site.pids_on(site.machines[victim])),
    "leader-killed": kill_leader,
    "leader-paused": lambda site, _: paused(site.leader()),
    "leader-cut": lambda site, _: faults.split(site, {site.leaders_host()}),
    "leader-off": lambda site, _: power_off(site, site.leaders_host()),
}
