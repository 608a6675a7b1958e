"""The links of some machines become slow while a job reads the whole field. It needs root.

With `deep-queue`, one of three machines gets a third of the rate that it needs, behind a queue of 1 s.
Expected: no eviction, and an alert of a higher priority for every step within 5 s. In that control the link
stays fast. With `many`, ten of 24 machines get half of what they need. Expected: each loses ranks. In that
control only one is slow.
"""

import threading
import time

from common import CONTROL, cleanup, run, until
from extra import np, tailrace, variant

from tests.promises.harness.network import Network
from tests.promises.harness.site import Site

PERIOD_S, CALM_STEPS, LATEST_S = 2, 5, 5


def rate(arrays):
    return {"rate": abs(tailrace.derivative(arrays["phi"])).sum(axis=(1, 2))}


def alert(arrays):
    return {"alert": tailrace.alert(arrays["phi"], above=1e9)}


class Run:
    """A cluster with one worker for each entry of `machines`, and 96 ranks in this process."""

    def __init__(self, folder, machines, rows, recipes):
        self.network = cleanup.enter_context(Network())
        self.network.move_to("analyst")
        site = cleanup.enter_context(Site(folder, machines, self.network, memory_limit_bytes=10**9))
        self.client = client = cleanup.enter_context(tailrace.Client(site.address))
        assert until(lambda: [own.state for own in client.status().workers] == ["serving"] * len(machines))
        self.jobs = [client.submit(recipe, priority=number) for number, recipe in enumerate(recipes)]
        blocks = [tailrace.Block((96 * rows, 8), (rank * rows, 0), (rows, 8), "f4") for rank in range(96)]
        self.bridges = [
            tailrace.Bridge(site.address, rank=rank, size=96, arrays={"phi": block}, launch="one")
            for rank, block in enumerate(blocks)
        ]
        assert all(bridge.wait_for_analysis(90) for bridge in self.bridges)
        assert until(lambda: [job.state for job in client.status().jobs] == ["running"] * len(recipes))
        self.field, self.put_at = np.ones((rows, 8), "f4"), []

    def play(self, steps):
        for _ in range(steps):
            began = time.monotonic()
            for bridge in self.bridges:
                bridge.put({"phi": self.field})
            self.put_at.append(time.monotonic())
            time.sleep(max(0, began + PERIOD_S - time.monotonic()))


def deep_queue(folder):
    played, heard_at = Run(folder, ["m0", "m1", "m2"] * 8, 50_000, [rate, alert]), {}

    def listen():
        for result in played.jobs[1].results("alert"):
            if result.status == "ok":
                heard_at[result.step] = time.monotonic()

    threading.Thread(target=listen, daemon=True).start()
    played.play(CALM_STEPS)
    before = played.client.scheduler_statistics()
    if not CONTROL:
        cleanup.enter_context(played.network.capped("m1", 60, queue_ms=1000))
    played.play(19)
    time.sleep(LATEST_S)
    evictions = played.client.scheduler_statistics().evictions - before.evictions
    delays_s = [heard_at.get(step, np.inf) - at for step, at in enumerate(played.put_at)][CALM_STEPS:]
    got = f"{evictions} evictions, and alerts after {np.round(delays_s, 1).tolist()} s"
    return not evictions and max(delays_s) <= LATEST_S, "no eviction and no late alert", got


def many(folder):
    machines = [f"m{number}" for number in range(24)]
    played, unrelieved = Run(folder, machines, 25_000, [rate]), set(machines[: 1 if CONTROL else 10])
    played.play(CALM_STEPS)
    for machine in sorted(unrelieved):
        cleanup.enter_context(played.network.capped(machine, 6))
    while unrelieved and len(played.put_at) < 42:
        played.play(1)
        unrelieved -= {worker.machine for worker in played.client.status().workers if worker.share < 1}
    return not unrelieved, "each slow worker to lose ranks", f"none lost by {sorted(unrelieved)}"


run({"deep-queue": deep_queue, "many": many}[variant("deep-queue", "many")])
