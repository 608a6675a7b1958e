"""paths-story.py SEED [key=value ...]: one random story on real processes, judged against NumPy."""

import contextlib
import ctypes
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from pathlib import Path

import numpy as np
import psutil

import tailrace


def block(o, rank, step):
    base = (np.arange(o["rows"] * 64 * 128, dtype="f4") % 251).reshape(o["rows"], 64, 128)
    return base * (1 + step % 3) + (step * 7 + rank * 3) % 97


def rank_main(o, rank, address, first, last):
    n, rows = o["ranks"], o["rows"]
    b = tailrace.Bridge(
        address,
        rank=rank,
        size=n,
        first_step=first,
        launch=f"{o['id']}-{first}",
        arrays={"x": tailrace.Block((n * rows, 64, 128), (rank * rows, 0, 0), (rows, 64, 128), "f4")},
    )
    assert b.wait_for_analysis(60)
    print("ready", flush=True)
    due = float(sys.stdin.readline())
    x = {
        "C": np.empty((rows, 64, 128), "f4"),
        "T": np.empty((rows, 128, 64), "f4").transpose(0, 2, 1),
        "U": np.empty((64, rows, 128), "f4").transpose(1, 0, 2),
    }[o["order"]]
    receipts, worst, usleep = [], 0, (ctypes.PyDLL if o["gil"] else ctypes.CDLL)(None).usleep
    for step in range(first, last):
        due += o["dt"] + (o["gap"] if step % 20 == 19 else 0)
        y = b.buffer("x") if o["lend"] and (o["lend"] == 1 or step % 3) else x
        y[...] = block(o, rank, step)
        usleep(int(max(0, due - time.time()) * 1e6))
        t = time.perf_counter()
        receipts.append(b.put({"x": y}, wait=o["wait"], checkpoint=step == last - 1))
        worst = max(worst, time.perf_counter() - t)
        x[...] = -1e9
        del y
    rss, t = psutil.Process().memory_info().rss >> 20, time.time()
    b.close()
    print(
        json.dumps(
            {
                "st": {r.step: r.status for r in receipts},
                "worst": round(worst, 3),
                "close": round(time.time() - t, 2),
                "rss": rss,
            }
        ),
        flush=True,
    )


def alerts(a):
    return {"alert": tailrace.alert(a["x"], above=800), "thin": a["x"][::3, :2].max(axis=(1, 2, 3))}


def sums(a):
    return {"sum": a["x"].sum(axis=(1, 2, 3), dtype="f8"), "prof": a["x"].sum(axis=(1, 3), dtype="f8")}


def bulk(a):
    x = a["x"]
    return {
        "cum": np.cumsum(x, axis=3, dtype="f8").sum(axis=(1, 3)),
        "avg": tailrace.time_average(x)[:, :, 5, 7],
        "stat": tailrace.time_statistics(x[:, :, :16])["mean"][:, :, 5, 7],
    }


def both(a):
    return alerts(a) | bulk(a)


def main(seed, given):
    r = random.Random(seed)
    o = {
        "ranks": r.choice([2, 3, 4]),
        "rows": r.choice([15, 16, 17, 33, 70, 127]),
        "dt": r.choice([0.05, 0.1, 0.25]),
        "gap": r.choice([0, 0, 0.9]),
        "gil": r.random() < 0.25,
        "lend": r.choice([0, 0, 1, 2]),
        "order": r.choice("CTU"),
        "wait": r.choice([False, False, False, None, True]),
        "prio": r.choice([None, 0, 1, 1, -1]),
        "sums": r.random() < 0.6,
        "restart": r.random() < 0.4,
        "secs": 9,
        "fault": r.choice(
            ["kill", "kill", "pause", "pause", "blip", "sched", "hang", "cancel", "engine", "rankpause"]
        ),
        "id": uuid.uuid4().hex[:8],
    } | given
    steps, bad, got, stat, info = int(o["secs"] / (o["dt"] + o["gap"] / 20)), [], {}, {}, []
    print(seed, o, flush=True)

    def steal():
        return int(open("/proc/stat").readline().split()[8])

    stolen = steal()
    with tailrace.LocalCluster(3, memory_limit="2GB") as c, tailrace.Client(c.address) as cl:
        jobs = {"bulk": cl.submit(both if o["prio"] is None else bulk, name="bulk")}
        if o["prio"] is not None:
            jobs["alerts"] = cl.submit(alerts, name="alerts", priority=o["prio"])
        if o["sums"]:
            jobs["sums"] = cl.submit(sums, name="sums")
        if o.get("keep"):
            folder = tempfile.mkdtemp()
            Path(folder, "kept.py").write_text(
                "import numpy as np, tailrace\ndef analyses(a):\n    x = a['x']\n"
                "    return {'kept': np.cumsum(x, axis=3, dtype='f8').sum(axis=(1, 3)), "
                "'s': tailrace.time_statistics(x[:, :, :4])['mean'][:, :, 0, 0]}\n"
            )
            recorder = subprocess.Popen(
                [
                    sys.executable,
                    "-m",
                    "tailrace",
                    "submit",
                    c.address,
                    f"{folder}/kept.py",
                    "--keep",
                    f"{folder}/out",
                    "--until",
                    "cancelled",
                ],
                stdout=-3,
            )
            while "kept" not in [j.name for j in cl.jobs()]:
                time.sleep(0.2)
            time.sleep(2)
        names = {
            "alert": jobs.get("alerts", jobs["bulk"]),
            "thin": jobs.get("alerts", jobs["bulk"]),
        } | dict.fromkeys(["cum", "avg", "stat"], jobs["bulk"])
        names |= dict.fromkeys(["sum", "prof"] if o["sums"] else [], jobs.get("sums"))

        def read(name, job):
            try:
                for res in job.results(name):
                    got[name].append(res)
            except Exception as e:
                info.append(f"{name}: {e!r}")

        def stop(pids, s):
            def each(sig):
                for p in pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(p, sig)

            each(signal.SIGSTOP)
            time.sleep(s)
            each(signal.SIGCONT)

        legs = [(0, steps // 2), (steps // 2, steps)] if o["restart"] else [(0, steps)]
        for first, last in legs:
            ps = [
                subprocess.Popen(
                    [sys.executable, __file__, "rank", json.dumps([o, k, c.address, first, last])],
                    stdin=-1,
                    stdout=-1,
                    text=True,
                )
                for k in range(o["ranks"])
            ]
            try:
                for p in ps:
                    assert p.stdout.readline() == "ready\n"
                go = time.time() + 0.1
                for p in ps:
                    print(go, file=p.stdin, flush=True)
                if not first:
                    for name, job in names.items():
                        got[name] = []
                        threading.Thread(target=read, args=(name, job), daemon=True).start()
                    delay = r.uniform(2, o["secs"] / len(legs))
                    info.append(round(delay, 1))
                    time.sleep(1 if o["fault"] == "visitor" else delay)
                    w = r.choice(c.workers)
                    match o["fault"]:
                        case "kill":
                            w.kill()
                        case "pause":
                            stop(w.pids, 3)
                        case "blip":
                            for _ in range(3):
                                stop(w.pids, r.uniform(0.2, 0.8))
                                time.sleep(0.8)
                        case "sched":
                            c.scheduler.kill()
                        case "hang":
                            stop(w.pids[-1:], 3)
                        case "engine":
                            os.kill(w.pids[-1], 9)
                        case "cancel":
                            jobs.get("alerts") and jobs["alerts"].cancel()
                        case "visitor":
                            for _ in range(2):
                                t = time.time()
                                v = cl.submit(
                                    {"v": np.cumsum(cl.array("x")[:, :3], axis=3).max(axis=(1, 2, 3))},
                                    priority=3,
                                )
                                next(v.results("v", timeout=20))
                                info.append(round(time.time() - t, 1))
                                time.sleep(0.5)
                                v.cancel()
                            w.kill()
                        case "rankpause":
                            stop([r.choice(ps).pid], 2)
                outs = [json.loads(p.communicate(timeout=70)[0]) for p in ps]
            finally:
                for p in ps:
                    p.kill()
            if any(x["st"] != outs[0]["st"] for x in outs):
                bad.append("verdicts differ")
            stat |= {int(k): v for k, v in outs[0]["st"].items()}
            info.append({k: max(x[k] for x in outs) for k in ("worst", "close", "rss")})
        gone = {"alert", "thin"} if o["fault"] == "cancel" and "alerts" in jobs else set()

        def want(name):
            return [s for s in range(steps) if name != "thin" or s % 3 == 0]

        end = time.time() + 20
        while time.time() < end and any(len(got[n]) < len(want(n)) for n in got.keys() - gone):
            time.sleep(0.1)
        if o.get("keep"):
            time.sleep(3)
            recorder.terminate()
            recorder.wait(20)
        got = {k: list(v) for k, v in got.items()}
        info = info[:]
        told = info[:]

    def whole(s):
        return np.concatenate([block(o, k, s) for k in range(o["ranks"])])

    cache = {}

    def ref(s):
        if s not in cache:
            x = whole(s)
            cache[s] = {
                "alert": x.max(),
                "thin": x[:2].max(),
                "sum": x.sum(dtype="f8"),
                "prof": x.sum(axis=(0, 2), dtype="f8"),
                "cum": x.sum(0, dtype="f8") @ np.arange(128, 0, -1.0),
                "pt": x[:, 5, 7].astype("f8"),
            }
        return cache[s]

    skips = {}
    for name, rs in got.items():
        if name not in gone and [x.step for x in rs] != want(name):
            bad.append(f"{name}: steps {len(rs)}/{len(want(name))}")
        used = []
        skips[name] = sum(x.status == "skipped" for x in rs)
        for x in rs:
            if x.status not in ("ok", "skipped", "warmup"):
                bad.append(f"{name} {x.step} {x.status} {x.reason}")
            if (
                x.status == "skipped"
                and stat[x.step] == "accepted"
                and o["prio"] in (None, 0)
                and o["fault"] != "visitor"
            ):
                bad.append(f"{name} {x.step} accepted, skipped {x.reason}")
            if x.status in ("ok", "warmup"):
                used.append(x.step)
                if stat[x.step] != "accepted":
                    bad.append(f"{name} {x.step} used, {stat[x.step]}")
            if x.status != "ok":
                continue
            if name in ("avg", "stat"):
                ok = len(used) < 2 or np.allclose(
                    x.value,
                    np.trapezoid([ref(s)["pt"] for s in used], used, axis=0) / (used[-1] - used[0]),
                    rtol=1e-6,
                )
            else:
                ok = np.array_equal(x.value.peak if name == "alert" else x.value, ref(x.step)[name])
            if not ok:
                bad.append(f"{name} {x.step} WRONG since={x.since} {x.reason}")
    if o.get("keep"):
        rows = tailrace.open_results(f"{folder}/out")["kept"]
        if list(rows.step.values) != list(range(steps)):
            bad.append("recorded steps")
        told.append(f"recorded {int((rows.status == 'ok').sum())}")
        for s, status, value in zip(rows.step.values, rows.status.values, rows.value.values, strict=False):
            if (status == "ok") != (stat[s] == "accepted") or (
                status == "ok" and not np.array_equal(value, ref(s)["cum"])
            ):
                bad.append(f"recorded {s} {status}")
    if "pending" in stat.values():
        bad.append("pending")
    print(
        seed,
        "BAD" if bad else "good",
        len(bad),
        bad[:4],
        f"steps={steps}",
        skips,
        told,
        "steal",
        steal() - stolen,
        flush=True,
    )


if __name__ == "__main__":
    if sys.argv[1] == "rank":
        rank_main(*json.loads(sys.argv[2]))
    else:
        main(int(sys.argv[1]), {k: eval(v) for k, v in (a.split("=") for a in sys.argv[2:])})
