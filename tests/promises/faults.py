"""Faults of one worker. Each lasts for a `with` block, after which the cluster has all its workers again."""

import signal
from contextlib import contextmanager
from functools import partial

from tests.promises.processes import paused, send
from tests.promises.site import Site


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


def cut(kind: str, site: Site, victim: int):
    host = site.machines[victim]
    others = {
        "ranks": ["ranks"],
        "peer": [site.machines[victim - 1]],
        "scheduler": ["scheduler"],
    }.get(kind, site.network.ips.keys() - {host})
    outward = [(host, other) for other in others if kind != "deaf"]
    inward = [(other, host) for other in others if kind != "mute"]
    return site.network.cut(outward + inward)


SIGNALS = {
    "pause": pause,
    "executors-killed": partial(signal_executors, signal.SIGKILL),
    "executors-stopped": partial(signal_executors, signal.SIGSTOP),
}
CUTS = {f"cut-{kind}": partial(cut, kind) for kind in ("full", "mute", "deaf", "ranks", "peer", "scheduler")}
