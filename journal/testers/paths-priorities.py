"""paths-priorities.py MODE...: the delay in ms of an analysis of elements, beside another job."""

import subprocess
import sys
import time

import numpy as np

import tailrace

STEPS = 10
if sys.argv[1] == "rank":
    k, address = int(sys.argv[2]), sys.argv[3]
    arrays = {
        "x": tailrace.Block((64, 8192), (32 * k, 0), (32, 8192), "f4"),
        "e": tailrace.Particles({"u": "f8"}),
    }
    b = tailrace.Bridge(address, rank=k, size=2, arrays=arrays, launch=address)
    b.wait_for_analysis()
    print(flush=True)
    due, x = float(input()), np.ones((32, 8192), "f4")
    for _s in range(STEPS):
        time.sleep(max(0, (due := due + 0.6) - time.time()))
        b.put({"x": x, "e": {"u": np.arange(50000.0)}}, time=time.time(), wait=False)
    time.sleep(0.4)
    b.close()
    sys.exit()


def high(a):
    return {"cum": np.cumsum(a["x"], axis=2)[:, :, -1].max(axis=1)}


def slow(a):
    return {
        "side": np.sin(
            a["x"].max(axis=(1, 2))[:, None, None] * np.arange(3000.0)[:, None] * np.arange(3000.0)
        ).sum(axis=(1, 2))
    }


def alert(a):
    return {"side": tailrace.alert(a["x"], above=3)}


def particles(a):
    return {"cum": (a["e"]["u"] ** 2).std()}


MODES = {
    "slow-lower": (high, slow, -1),
    "lower": (high, alert, -1),
    "particles": (particles, alert, 0),
    "particles-under": (particles, alert, 1),
}
with tailrace.LocalCluster(2) as c, tailrace.Client(c.address) as cl:
    for mode in sys.argv[1:]:
        main, side, priority = MODES[mode]
        job, other = cl.submit(main, name=mode), cl.submit(side, name=mode + "2", priority=priority)
        ps = [
            subprocess.Popen(
                [sys.executable, __file__, "rank", str(k), c.address], stdin=-1, stdout=-1, text=True
            )
            for k in range(2)
        ]
        for p in ps:
            p.stdout.readline()
        go = time.time()
        for p in ps:
            print(go, file=p.stdin, flush=True)
        it = job.results("cum", timeout=10)
        print(
            mode,
            [
                round(1e3 * (time.time() - r.time)) if r.status == "ok" else r.status
                for r in (next(it) for _ in range(STEPS))
            ],
            next(other.results("side", timeout=5)).status,
            flush=True,
        )
        for p in ps:
            p.wait()
        job.cancel()
        other.cancel()
