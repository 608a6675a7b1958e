"""paths-states.py FOLDER FIRST LAST RANKS [kill] [legs]: a part of a campaign, on its own cluster."""

import os
import pickle
import sys
import time

import numpy as np

import tailrace

folder, first, last, n, how = sys.argv[1], *map(int, sys.argv[2:5]), sys.argv[5:]


def analyses(a):
    x = a["x"]
    return {
        "big": tailrace.time_statistics(x),
        "small": tailrace.time_statistics(x[:, ::9, :3]),
        "one": tailrace.time_statistics(x[:, 0, 0] * 1j + x[:, 1, 1], where=x.time > 20),
    }


def field(s):
    return np.random.default_rng(s).normal(size=(48, 1024)).astype("f4")


def when(s):
    return s + (150 if s >= 200 else 0)


def blocks(e, k):
    return {"x": tailrace.Block((48, 1024), (e[k], 0), (e[k + 1] - e[k], 1024), "f4")}


with tailrace.LocalCluster(3, memory_limit="2GB") as c, tailrace.Client(c.address) as cl:
    job = cl.submit(analyses, name="s", **({"resume": f"{folder}/state"} if first else {}))
    e = list(range(0, 49, 48 // n))
    bs = [tailrace.Bridge(c.address, rank=k, size=n, first_step=first, arrays=blocks(e, k)) for k in range(n)]
    assert all(b.wait_for_analysis() for b in bs)
    reads, out = {name: job.results(name, timeout=30) for name in ("big", "small", "one")}, {}
    for s in range(first, last):
        if "legs" in how and s == first + 40:
            e = [0, *(v - 3 for v in e[1:-1]), 48]
            for k, b in enumerate(bs):
                b.redistribute(blocks(e, k))
            assert all(b.wait_for_analysis() for b in bs)
        if "kill" in how and s == first + 20:
            c.workers[1].kill()
        for k, b in enumerate(bs):
            b.put({"x": field(s)[e[k] : e[k + 1]]}, time=when(s), checkpoint=s == last - 1, wait=False)
        for name, it in reads.items():
            out[name] = r = next(it)
            if r.status not in ("ok", "warmup") or r.step != s:
                print(name, s, r.step, r.status, r.reason)
        time.sleep(0.01)
    for b in bs:
        b.close()
    os.makedirs(folder, exist_ok=True)
    job.save(f"{folder}/state")
    print(
        first,
        last,
        {k: (r.since, r.reason) for k, r in out.items()},
        np.isfinite(out["big"].value["error"]).mean(),
    )
    with open(f"{folder}/{last}.pkl", "wb") as file:
        pickle.dump({k: dict(r.value) for k, r in out.items()}, file)
