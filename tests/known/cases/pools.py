"""A pool of `tailrace pool` commands, with a kept job and members that are processes of their own."""

import ctypes
import signal
import subprocess
import sys
import time

import psutil
from common import cleanup, processes_of, start, until
from extra import Rank, np, tailrace, total

from tests.promises.harness.processes import send

PR_SET_CHILD_SUBREAPER = 36


def running_sum(arrays):
    return {"sum": total(arrays["u"][:, 0])}


class Scan:
    def __init__(self, folder, network=None):
        self.address, self.kept, self.network = f"{folder}/scan/", folder / "kept", network
        self.log = folder / "pool.log"
        self.log.touch()
        # A pool's clusters outlive its commands. As this process' children, they still end with the case.
        ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
        cleanup.callback(lambda: send(signal.SIGKILL, processes_of([psutil.Process()])[1:]))

    def add_machine(self, name, places):
        words = sys.executable, "-m", "tailrace", "pool", self.address, "--machine", name, "--places", places
        if self.network:
            words = *self.network.on(name), *words, "--interface", "e0"
        before = self.log.read_text().count("serving the pool")
        with self.log.open("a") as log:
            command = start(*words, "--memory-limit", "1GB", stdout=log, stderr=log)
        assert until(lambda: self.log.read_text().count("serving the pool") > before), self.log.read_text()
        return command

    def submit(self, recipe=running_sum):
        pool = cleanup.enter_context(tailrace.Pool(self.address))
        pool.submit(recipe, "flux", keep=self.kept)
        cleanup.callback(lambda: print(self.log.read_text(), *pool.members(), sep="\n"))
        return pool

    def stop(self):
        subprocess.run([sys.executable, "-m", "tailrace", "stop", self.address], check=True)

    def member(self, name):
        return Rank(self.address, simulation=name)


def is_served(member, within_s=45):
    """Whether a step that the member puts from now on is accepted."""
    first = len(member.statuses())

    def put_and_look():
        member.put({"u": np.ones(8)}, settle=0)
        time.sleep(0.2)
        return "accepted" in [*member.statuses().values()][first:]

    return until(put_and_look, within_s)
