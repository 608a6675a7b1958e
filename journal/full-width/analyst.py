"""Submits recipes and logs all their results, or with `status` logs the status once a second."""

import json
import logging
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import numpy as np
from msgspec.structs import asdict

import tailrace
from tests.checker.analyst import plain
from tests.checker.logs import Log, Read

mode, address, out, *names = sys.argv[1:]
out = Path(out)
out.mkdir(parents=True, exist_ok=True)
logging.basicConfig(format="%(asctime)s %(message)s", level=logging.WARNING)
notes, lock = (out / f"{mode}.notes").open("a", buffering=1), threading.Lock()


def note(**f):
    with lock:
        notes.write(json.dumps({"at": round(time.time(), 3), **f}) + "\n")


client = tailrace.Client(address, timeout=900)
if mode == "status":
    for n in range(7200):
        t = time.time()
        try:
            s = client.status()
            w = s.workers
            note(
                state=s.state,
                epoch=s.epoch,
                took=round(time.time() - t, 2),
                waiting=s.waiting_for[:200],
                why=s.bottleneck[:250],
                deg=s.degradation[:150],
                workers=Counter(x.state for x in w),
                idle=sum(x.state == "serving" and not x.ranks for x in w),
                most=max((x.ranks for x in w), default=0),
                relieved=sum(x.share < 1 for x in w),
                mem=max((x.memory_bytes for x in w), default=0) >> 20,
                silent=Counter(x.role for x in s.silent),
                run=s.run and [s.run.id, s.run.state, s.run.step, s.run.reason[:150]],
                jobs={
                    j.name: [
                        j.state,
                        max((x.behind for x in j.analyses), default=0),
                        sum(x.suspended for x in j.analyses),
                        j.reason[:200],
                    ]
                    for j in s.jobs
                },
                counts=asdict(client.scheduler_statistics()) if n % 5 == 0 else None,
            )
        except Exception as e:
            note(error=repr(e)[:300])
        time.sleep(max(0.2, 1 - (time.time() - t)))
    sys.exit()


def recipe_of(kinds):
    def recipe(arrays):
        phi = arrays["phi"]

        def add(state, x):
            return state + x, state + x

        made = {
            "total": tailrace.scan(
                add, np.int64(0), phi.map(lambda x: x.sum(dtype="float64").astype("int64"))
            ),
            "rate": abs(tailrace.derivative(phi)).sum(axis=(1, 2), dtype="float64"),
            "alert": tailrace.alert(phi, above=1024.5),
            "modes": tailrace.incremental_pca(phi, n_components=3, feature_axes=(2,)),
        }
        for k in kinds:
            if k == "avg":
                made[k] = tailrace.time_average(phi[:, :, :2]).sum(axis=(1, 2))
            if k.startswith("col"):
                made[k] = tailrace.time_average(phi[:, :, int(k[3:])].sum(axis=1, dtype="float64"))
        return {k: made[k] for k in kinds}

    return recipe


def follow(job, name, priority):
    log, run = (
        Log(out / "checker" / f"live-{name}.jsonl")
        if mode == "submit" and name in ("alert", "total", "rate", "modes", "carried")
        else None,
        None,
    )
    results = job.results(name)
    while True:
        try:
            r = next(results)
        except StopIteration:
            note(a=name, end=True)
            return
        except tailrace.ResultsMissed as e:
            note(a=name, missed=str(e))
            continue
        except Exception as e:
            note(a=name, error=repr(e)[:300])
            time.sleep(2)
            continue
        got = plain(name, r)
        run = run or r.run
        if log and r.run == run:
            log.write(Read(name, got))
        note(
            a=name,
            p=priority,
            run=r.run,
            step=r.step,
            status=r.status,
            value=got.value["n_samples"] if name == "modes" and got.value else got.value,
            reason=(r.reason or "")[:260],
            since=r.since,
        )


threads = []
for spec in names:  # name:priority:analysis,analysis
    name, priority, kinds = spec.split(":")
    kinds = kinds.split(",")
    t = time.time()
    job = (
        client.submit(recipe_of(kinds), name=name, priority=int(priority))
        if mode != "follow"
        else client.job(name)
    )
    note(submitted=name, took=time.time() - t)
    for k in kinds:
        threads.append(threading.Thread(target=follow, args=(job, k, int(priority))))
        threads[-1].start()
for t in threads:
    t.join()
