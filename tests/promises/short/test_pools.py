"""A pool on a real network, through cuts and time limits. Members are served, and accepted steps are saved.

The test's own process stays outside that network, and so looks only at files.
"""

import sys
import time
from collections import deque
from itertools import count

import numpy as np
import pytest

import tailrace
from tailrace.campaign import files
from tailrace.pool.folder import PoolFolder
from tests.promises.harness.processes import Python
from tests.promises.mixed.scan import Machines
from tests.system import PATIENCE_S, eventually

pytestmark = pytest.mark.slow

PERIOD_S = 0.2


def simulate(address: str, name: str, verdicts: str) -> None:
    """Puts ones for ever, and writes a line with each step's verdict."""
    arrays = {"u": tailrace.Block((2,), (0,), (2,), "float64")}
    bridge, receipts = tailrace.Bridge(address, rank=0, size=1, arrays=arrays, simulation=name), deque()
    bridge.wait_for_analysis(PATIENCE_S)
    with open(verdicts, "a", buffering=1) as file:
        for step in count():
            receipts.append(bridge.put({"u": np.ones(2)}, checkpoint=step == 4))
            while receipts and receipts[0].status != "pending":
                print(receipts.popleft().status, file=file)
            time.sleep(PERIOD_S)


def totals(arrays):
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, arrays["u"][:, 0])}


class Scan:
    def __init__(self, stack, network, directory, hosts, places):
        self._stack, self._network, self._directory, self.hosts = stack, network, directory, hosts
        self.folder = PoolFolder(directory / "pool")
        self.machines = stack.enter_context(Machines(network, self.folder.path, places))
        self.members = []
        network.on("ranks")
        for host in hosts:
            self.machines.start(host)
        eventually(lambda: len(self.folder.machines()) == len(hosts), "the machines")
        with tailrace.Pool(self.folder.path) as pool:
            pool.submit(totals, "flux", keep=directory / "kept")

    def start(self, *names, on="ranks"):
        for name in names:
            (verdicts := self._directory / name).touch()
            member = Python("-m", __name__, self.folder.path, name, verdicts, prefix=self._network.on(on))
            self._stack.enter_context(member)
        self.members += names

    def verdicts(self, name):
        return (self._directory / name).read_text().split("\n")[:-1]

    def await_accepted(self, steps):
        """Waits until each member has had that many more."""
        goals = {name: self.verdicts(name).count("accepted") + steps for name in self.members}
        eventually(
            lambda: all(self.verdicts(name).count("accepted") >= goals[name] for name in goals),
            "accepted steps",
        )

    def await_cut_off(self, host):
        eventually(lambda: any(own.is_cut_off for own in self.folder.machines() if own.name == host))

    def end_at_time_limit(self, skew_s=0.0):
        """Steps must soon be skipped, and the last saved state must have all the others."""
        for host in self.hosts:
            self.machines.terminate(host)
            time.sleep(skew_s)
        for name in self.members:
            eventually(lambda name=name: self._is_saved(name), f"the accepted steps of {name} to be saved")

    def _is_saved(self, name):
        verdicts, kept = self.verdicts(name), self._directory / "kept" / name
        last = max(step for step, verdict in enumerate(verdicts) if verdict == "accepted")
        saved = [state.state_version for state in files.read_history(kept / "states").snapshots]
        if len(verdicts) < last + 10 or last not in saved:
            return False
        rows = tailrace.open_results(kept)["sum"].value
        return last in rows.step and rows.sel(step=last) == verdicts.count("accepted")


@pytest.fixture
def scan(stack, network, tmp_path):
    return lambda hosts, places: Scan(stack, network, tmp_path, hosts, places)


def test_a_time_limit_that_reaches_two_machines_a_moment_apart_saves_every_step(scan):
    """The members are being moved to the second machine when its signal comes."""
    scan = scan(["m1", "m2"], places=8)
    scan.start(*"abcd")
    scan.await_accepted(10)
    scan.end_at_time_limit(skew_s=0.2)


def test_a_new_member_is_served_by_the_machines_that_are_not_cut_off(scan):
    scan = scan(["m1", "m2", "m3"], places=4)
    scan.start("a")
    scan.await_accepted(10)
    with scan.machines.cut("m1"):
        scan.await_cut_off("m1")
        scan.start("b")
        scan.await_accepted(10)


def test_a_member_that_is_seated_before_the_cut_is_noticed_gets_another_cluster(scan):
    scan = scan(["m1", "m2", "m3"], places=4)
    with scan.machines.cut("m1"):
        scan.start("a")
        scan.await_cut_off("m1")
        scan.await_accepted(10)


@pytest.mark.parametrize("ranks", ["ranks", "m1"])
def test_a_full_pool_saves_every_step_on_whichever_side_of_a_cut_its_members_go_on(scan, ranks):
    scan = scan(["m1", "m2", "m3"], places=2)
    scan.start(*"abc", on=ranks)
    scan.await_accepted(10)
    if ranks == "m1":  # A member without a worker there loses its cluster, and so gets no verdicts.
        scan.members = [name for name, seat in scan.folder.plan().seats.items() if "m1" in seat.workers]
    with scan.machines.cut("m1"):
        scan.await_cut_off("m1")
        scan.await_accepted(10)
        scan.end_at_time_limit()


def test_a_member_that_is_cut_off_with_one_of_its_workers_goes_on_there_and_is_saved(scan):
    scan = scan(["m1", "m2", "m3"], places=1)
    scan.start("a", on="m1")
    scan.await_accepted(10)
    with scan.machines.cut("m1"):
        scan.await_cut_off("m1")
        scan.await_accepted(50)
        scan.end_at_time_limit()


def test_a_time_limit_moves_no_recorder_to_a_machine_that_its_cluster_does_not_reach(scan):
    """The home is cut off, has room, and gets its signal last. Of two machines, neither can be blamed."""
    scan = scan(["m2", "m1"], places=2)
    scan.start("a")
    scan.await_accepted(10)
    with scan.machines.cut("m1"):
        scan.await_accepted(20)
        scan.end_at_time_limit(skew_s=0.2)


if __name__ == "__main__":
    simulate(*sys.argv[1:])
