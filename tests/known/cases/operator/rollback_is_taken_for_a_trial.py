"""A blown-up run's state comes back in silence if one batch job after the rollback went unrecorded.

A run puts steps 0 to 39, and blows up at 15. The simulation goes back to its checkpoint 10, and that batch
job closes after step 19. The next one, 20 to 29, has no cluster. The restart at 30 then takes up the blown-up
state. campaigns.md: "the abandoned run stays superseded", and "Tailrace never guesses". The control records
20 to 29.
"""

from common import CONTROL, run
from extra import SUM, Cluster, batch_job, put, rank, rows


def case(folder):
    (folder / "edge.py").write_text(SUM)
    with Cluster(folder) as cluster:
        recorder = cluster.keep()
        with rank(cluster.address) as bridge:
            put(bridge, range(15))
            put(bridge, range(15, 40), base=1e6)
        assert recorder.wait(60) == 0
    batch_job(folder, 10, 20)
    if CONTROL:
        batch_job(folder, 20, 30)
    batch_job(folder, 30, 32)
    found = rows(folder / "kept", "sum")
    got = f"{found[30]} at step 30, and {found[19]} at step 19"
    return found[31][1] < 1e6, "no step of the blown-up run in the sum", got


run(case)
