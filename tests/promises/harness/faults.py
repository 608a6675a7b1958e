"""Faults of one node, and cuts. Each lasts for a `with` block, after which all workers are there again."""

import signal
import time
from contextlib import contextmanager
from functools import partial
from itertools import product

from tests.promises.harness.processes import paused, send
from tests.promises.harness.site import Site

SLOW_MBIT_S = 100
ALONE_S = (0, 1, 4)
"""How long a scheduler may run behind a cut before another is started."""
RIVALS_S = 5
"""How long two schedulers run side by side once the cut between them has healed."""


def pause(cluster, victim: int):
    return paused(cluster.workers[victim].pids)


@contextmanager
def signal_executors(number: int, cluster, victim: int):
    executors = cluster.workers[victim].pids[1:]
    assert executors, "the worker has no executor"
    send(number, executors)
    try:
        yield
    finally:
        send(signal.SIGCONT, executors)


@contextmanager
def kill(site: Site, *victims: int):
    send(signal.SIGKILL, [pid for victim in victims for pid in site.workers[victim].pids])
    yield
    for victim in victims:
        site.replace_worker(victim)


def kill_machine(site: Site, victim: int):
    return kill(site, *site.neighbours(victim))


@contextmanager
def retire(site: Site, victim: int):
    site.workers[victim].process.terminate()
    yield
    assert site.workers[victim].wait() == 0, "a worker failed to leave"
    site.replace_worker(victim)


@contextmanager
def restart_scheduler(site: Site, _: int):
    site.scheduler.kill()
    yield
    site.start_scheduler()


def cut(kind: str, site: Site, victim: int):
    host = site.machines[victim]
    others = {
        "ranks": ["ranks"],
        "peer": [site.machines[victim - 1]],
        "scheduler": [site.scheduler_host],
        "analyst": ["analyst"],
    }.get(kind, site.network.ips.keys() - {host})
    outward = [(host, other) for other in others if kind != "deaf"]
    inward = [(other, host) for other in others if kind != "mute"]
    return site.network.cut(outward + inward)


def split(site: Site, side: set[str]):
    """Cuts these hosts off from all the others, both ways."""
    outward = list(product(side, site.network.ips.keys() - side))
    return site.network.cut(outward + [pair[::-1] for pair in outward])


def split_with_scheduler(site: Site, victim: int):
    return split(site, {site.machines[victim], site.scheduler_host})


def _with_scheduler(site: Site, victim: int) -> list[int]:
    """The processes of the victim's machine, if the scheduler ran there too."""
    everybody = [site.scheduler, *(site.workers[number] for number in site.neighbours(victim))]
    return [pid for process in everybody for pid in process.pids]


@contextmanager
def kill_schedulers_machine(site: Site, victim: int):
    send(signal.SIGKILL, _with_scheduler(site, victim))
    with kill_machine(site, victim):
        site.scheduler.kill()
        site.move_scheduler()
        yield


@contextmanager
def silence_schedulers_machine(site: Site, victim: int):
    """It is cut off, and loses power a while later. Nothing says so until it has booted again."""
    site.on("standby")
    with split_with_scheduler(site, victim):
        time.sleep(site.chance.choice(ALONE_S))
        send(signal.SIGKILL, _with_scheduler(site, victim))
        site.scheduler.kill()
        for host in (site.scheduler_host, site.machines[victim]):
            site.network.reboot(host)
        site.move_scheduler()
        yield
    for number in site.neighbours(victim):
        site.replace_worker(number)


@contextmanager
def kill_schedulers_machine_behind_a_cut(site: Site, victim: int):
    """It has had time to go on alone. Once the cut heals, its kernel sends what the dead processes wrote."""
    site.on("standby")
    with split_with_scheduler(site, victim):
        time.sleep(max(ALONE_S))
        send(signal.SIGKILL, _with_scheduler(site, victim))
        site.scheduler.kill()
        site.move_scheduler()
    yield
    for number in site.neighbours(victim):
        site.replace_worker(number)


@contextmanager
def supplant_scheduler(site: Site, victim: int):
    """Its machine is only cut off, but an operator takes it for lost, and starts another scheduler."""
    site.on("standby")
    first = site.scheduler
    with split_with_scheduler(site, victim):
        time.sleep(site.chance.choice(ALONE_S))
        site.move_scheduler()
        yield
    time.sleep(RIVALS_S)
    first.kill()


def split_anywhere(site: Site, _: int):
    hosts = sorted(site.network.ips)
    return split(site, set(site.chance.sample(hosts, site.chance.randrange(1, len(hosts)))))


SIGNALS = {
    "pause": pause,
    "executors-killed": partial(signal_executors, signal.SIGKILL),
    "executors-stopped": partial(signal_executors, signal.SIGSTOP),
}
CUTS = {f"cut-{kind}": partial(cut, kind) for kind in ("full", "mute", "deaf", "ranks", "peer", "scheduler")}
WORKER_FAULTS = {"kill": kill} | SIGNALS | CUTS
"""Results go on during each of these."""
SPLITS = {
    "cut-with-scheduler": split_with_scheduler,
    "cut-with-ranks": lambda site, victim: split(site, {site.machines[victim], "ranks"}),
    "scheduler-cut": lambda site, _: split(site, {site.scheduler_host}),
    "scheduler-machine-silent": silence_schedulers_machine,
    "scheduler-machine-cut-killed": kill_schedulers_machine_behind_a_cut,
    "scheduler-supplanted": supplant_scheduler,
    "cut-anywhere": split_anywhere,
}
"""These leave the cluster on two sides, so results may stop until they heal. Nothing may be lost."""
FAULTS = (
    WORKER_FAULTS
    | SPLITS
    | {
        "kill-machine": kill_machine,
        "retire": retire,
        "cut-analyst": partial(cut, "analyst"),
        "slow-link": lambda site, victim: site.network.capped(site.machines[victim], SLOW_MBIT_S),
        "scheduler-paused": lambda site, _: paused(site.scheduler.pids),
        "scheduler-restarted": restart_scheduler,
        "scheduler-machine-killed": kill_schedulers_machine,
        "scheduler-machine-paused": lambda site, victim: paused(_with_scheduler(site, victim)),
    }
)
NETWORKED = {*CUTS, *SPLITS, "cut-analyst", "slow-link"}
"""These need a `Network`."""
