"""Once the contact file's folder is removed, the next scheduler there erases the living cluster.

The folder is removed. Five seconds later an operator finds no contact file, and starts a scheduler with the
same path. Expected (operations.md, O2): the file is back within 2 s, and the new scheduler refuses. The
control removes all that is in the folder, and leaves the folder.
"""

import time

import numpy as np
from common import CONTROL, bridge_of, run, running_sum, until
from extra import Cluster, Simulation, shell


def case(folder):
    (own := folder / "job").mkdir()
    cluster = Cluster(own)
    for number in range(2):
        cluster.worker(f"node{number}")
    cluster.wait_until_serving(2)
    bridges = [bridge_of(cluster.address, 8, rank, 2) for rank in range(2)]
    cluster.client.submit({"total": running_sum(cluster.client.array("u"))}, name="production")
    simulation = Simulation(bridges, 0.2, lambda step: np.full(8, step))
    assert until(lambda: len(simulation.accepted()) > 10)
    expected, leader = "the new scheduler to refuse, and the job to go on", cluster.scheduler
    for attempt in range(1, 7):  # The leader may mend its files between the `mkdir` and the new one's start.
        shell(f"find {own} -mindepth {int(CONTROL)} -delete")
        time.sleep(5 + 0.4 * attempt)
        was_back = cluster.address.exists()
        own.mkdir(exist_ok=True)
        pair = [leader, cluster.command("head", "scheduler", "--contact-file", cluster.address)]
        assert until(lambda pair=pair: any(each.poll() for each in pair), 30)
        if leader.poll():
            leader = pair[1]
            time.sleep(6)
            if (jobs := [job.name for job in until(cluster.status).jobs]) != ["production"]:
                return (
                    False,
                    expected,
                    f"the jobs {jobs} at try {attempt}; the file had come back: {was_back}",
                )
    return True, expected, "the job going on"


run(case)
