"""A step with too many particles must fail only the analyses that read them.

simulations.md#particles: it is "`failed` for the analyses that read those rows ... the other analyses get
the step". `spectrum` reads only a field. It fails too, with the particles' reason, since `per_charge` has
the same transform and the two share a pipeline. In the control `per_charge` takes no transform.
"""

import numpy as np
from common import CONTROL, cleanup, local_cluster, run

import tailrace


def case(folder):
    cluster, client = local_cluster()
    arrays = {"ez": tailrace.Block((8,), (0,), (8,), "f8"), "e": tailrace.Particles({"w": "f8"})}
    bridge = cleanup.enter_context(tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays))
    ez, e = client.array("ez", timeout=60), client.array("e")
    spectrum = abs(np.fft.rfft(ez, axis=1))
    job = client.submit({"spectrum": spectrum, "per_charge": (ez if CONTROL else spectrum) / e["w"].sum()})
    assert bridge.wait_for_analysis(60)
    bridge.put({"ez": np.ones(8), "e": {"w": np.zeros(30_000_000)}})  # 240 MB, where 200 MB are allowed.
    got, reader = (next(job.results(name, timeout=60)) for name in ("spectrum", "per_charge"))
    assert reader.status == "failed", reader
    return got.status == "ok", "the field's spectrum to be ok", f"{got.status} {got.reason[:120]}"


run(case)
