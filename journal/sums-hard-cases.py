"""The cases in which a rank's sums have hurt others. It uses only public names, and checks every answer.

beside   a higher alert, and a lower sum of a C array times a Fortran array that takes longer than a step
both     the same, but the higher job is a quick sum
gil      three moments, for a solver that holds the GIL. Arguments: megabytes and the step in ms

With PIN set to a core, the rank and all its threads have only that one, as under MPI.
"""

import ctypes
import os
import subprocess
import sys
import time
from collections import Counter

import numpy as np

import tailrace


def arrays_of(case, megabytes):
    if case == "gil":
        return {"f": np.ones((megabytes * 2, 128, 32, 16))}
    return {"f": np.ones((64, 256, 512)), "g": np.ones((64, 256, 512), order="F")}


def rank(address, case, megabytes, step_ms, steps):
    if os.environ.get("PIN"):
        os.sched_setaffinity(0, [int(os.environ["PIN"])])
    arrays, stalls = arrays_of(case, megabytes), []
    declared = {
        name: tailrace.Block(x.shape, (0,) * x.ndim, x.shape, "float64") for name, x in arrays.items()
    }
    library = ctypes.PyDLL(None) if case == "gil" else ctypes.CDLL(None)
    with tailrace.Bridge(address, rank=0, size=1, arrays=declared) as bridge:
        input()
        bridge.wait_for_analysis(60)
        time.sleep(1)
        for step in range(steps):
            arrays["f"].flat[0] = step
            began = time.perf_counter()
            bridge.put(arrays)
            stalls.append(1e3 * (time.perf_counter() - began))
            library.usleep(round(1e3 * step_ms))
    print(
        "stall {:.2f} ms, 90% {:.2f}, worst {:.1f};".format(*np.percentile(stalls[5:], [50, 90, 100])),
        end=" ",
    )


def main(case, megabytes="6", step_ms="50", steps="120"):
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        command = [sys.executable, __file__, "rank", cluster.address, case, megabytes, step_ms, steps]
        process = subprocess.Popen(command, stdin=subprocess.PIPE)
        f, jobs = client.array("f", timeout=30), {}
        if case == "gil":
            sums = {str(n): (f * np.full((32, 16), n + 1.0)).sum(axis=(3, 4)) for n in range(3)}
            jobs["0"] = client.submit(sums), lambda value, step: value.flat[0] == 511 + step
        else:
            higher = tailrace.alert(f, above=1e9)["peak"] if case == "beside" else f.max(axis=(1, 2))
            jobs["high"] = (
                client.submit({"high": higher}, priority=1),
                lambda v, step: np.max(v) == max(1, step),
            )
            product = (f * client.array("g")).sum(axis=(2, 3))
            jobs["low"] = client.submit({"low": product}), lambda v, step: v[0] == 256 * 512 - 1 + step
        process.communicate(b"\n")
        for name, (job, is_right) in jobs.items():
            results = list(job.results(name, start=0, timeout=30))
            assert all(is_right(own.value, own.step) for own in results if own.status == "ok")
            print(name, dict(Counter(own.status for own in results)), end=" ")
        print()


if __name__ == "__main__":
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    if sys.argv[1] == "rank":
        rank(sys.argv[2], sys.argv[3], int(sys.argv[4]), float(sys.argv[5]), int(sys.argv[6]))
    else:
        main(*sys.argv[1:])
