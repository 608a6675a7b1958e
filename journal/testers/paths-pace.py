"""paths-pace.py MODE...: the delay in ms of an analysis of elements, beside a reader of summaries."""

import subprocess
import sys
import time

import numpy as np

import tailrace

mode = sys.argv[1]


def block(k):
    return {
        "x": tailrace.Block((64, 8192), (32 * k, 0), (32, 8192), "f4"),
        "s": tailrace.Block((64, 8192), (32 * k, 0), (32, 8192), "f4", static=True),
    }


if mode == "rank":
    k, address, mode = int(sys.argv[2]), sys.argv[3], sys.argv[4]
    b = tailrace.Bridge(address, rank=k, size=2, arrays=block(k), launch=address)
    b.wait_for_analysis()
    print(flush=True)
    due, x = float(input()), np.ones((32, 8192), "f4")
    for s in range(60 if mode == "burst" else 14):
        due += (1 if s % 15 == 14 else 0.02) if mode == "burst" else 0.4
        time.sleep(max(0, due - time.time()))
        b.put({"x": x} | ({"s": x} if not s else {}), time=time.time(), wait=False)
    time.sleep(0.4)
    b.close()
    sys.exit()
with tailrace.LocalCluster(2) as c, tailrace.Client(c.address) as cl:
    for mode in sys.argv[1:]:

        def recipe(a, mode=mode):
            x = a["x"]
            side = {
                "plain": lambda: tailrace.alert(x, above=3),
                "burst": lambda: tailrace.alert(x, above=3),
                "window": lambda: tailrace.time_average(x.max(axis=(1, 2))),
                "static": lambda: x.max(axis=(1, 2)) / a["s"].max(),
                "thin3": lambda: tailrace.alert(x[1::3], above=3),
                "late": lambda: tailrace.alert(x[6:], above=3),
                "lag": lambda: (m := x.max(axis=(1, 2))) - m.lag(2),
                "thin": lambda: tailrace.alert(x[::2], above=3),
                "half": lambda: tailrace.alert(x[:, :32], above=3),
            }[mode]()
            return {"side": side, "cum": np.cumsum(x, axis=2)[:, :, -1].max(axis=1)}

        job = cl.submit(recipe, name=mode)
        ps = [
            subprocess.Popen(
                [sys.executable, __file__, "rank", str(k), c.address, mode], stdin=-1, stdout=-1, text=True
            )
            for k in range(2)
        ]
        for p in ps:
            p.stdout.readline()
        go = time.time()
        for p in ps:
            print(go, file=p.stdin, flush=True)
        it = job.results("cum", timeout=10)
        late = [
            round(1e3 * (time.time() - r.time)) if r.status == "ok" else r.status
            for r in (next(it) for _ in range(60 if mode == "burst" else 14))
        ]
        print(mode, late, flush=True)
        for p in ps:
            p.wait()
        job.cancel()
