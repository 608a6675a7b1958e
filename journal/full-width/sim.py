"""Plays some ranks of a simulation, and logs what they are told. The processes meet at a barrier."""

# ruff: noqa: B023  (Each closure is used only within its own turn of the loop.)

import argparse
import json
import logging
import os
import socket
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import tailrace
from tests.checker.field import COLUMNS, Field, time_of
from tests.checker.logs import Began, Ended, Log, Puts
from tests.checker.ranks import Stopwatch
from tests.checker.records import Closed, Put

p = argparse.ArgumentParser()
p.add_argument("address")
p.add_argument("--out", type=Path)
p.add_argument("--root")
for name, default in {
    "size": 64,
    "first": 0,
    "count": 64,
    "chunk": 100000,
    "heavy": 10,
    "steps": 20,
    "first_step": 0,
    "mark": 20,
    "runs": 1,
    "back": 0,
    "jobs": 1,
}.items():
    p.add_argument("--" + name.replace("_", "-"), type=int, default=default)
p.add_argument("--period", type=float, default=2)
p.add_argument("--label", default="a")
p.add_argument("--follows", default="")
p.add_argument("--die", action="store_true", help="the process exits without close")
p.add_argument("--checker", type=Path)
p.add_argument("--legs", type=int, default=0, help="redistribute every so many steps")
a = p.parse_args()
logging.basicConfig(format="%(asctime)s %(message)s", level=logging.WARNING)
a.out.mkdir(parents=True, exist_ok=True)
notes = (a.out / f"sim-{a.label}-{a.first}.notes").open("a", buffering=1)


def note(**f):
    notes.write(json.dumps({"at": round(time.time(), 3), **f}) + "\n")


host, port = a.root.split(":")
if a.first == 0:
    server = socket.create_server(("0.0.0.0", int(port)), backlog=1024)
    server.settimeout(120)
    peers = [server.accept()[0].makefile("rw") for _ in range(a.size // a.count - 1)]
else:
    for _ in range(1200):
        try:
            link = socket.create_connection((host, int(port))).makefile("rw")
            break
        except OSError:
            time.sleep(0.1)


def barrier(value=lambda: None):
    if a.first:
        link.write("\n")
        link.flush()
        return json.loads(link.readline())
    for peer in peers:
        peer.readline()
    v = value()
    for peer in peers:
        peer.write(json.dumps(v) + "\n")
        peer.flush()
    return v


field = Field(a.size, a.chunk, a.heavy)
mine = range(a.first, a.first + a.count)
array = np.empty((field.rows.max(), COLUMNS), np.float32)
field.fill(array, 0, 0)


def blocks(owner):
    return {
        "phi": tailrace.Block(field.shape, (field.starts[owner], 0), (field.rows[owner], COLUMNS), "float32")
    }


first_step, follows = a.first_step, a.follows
for number in range(a.runs):
    label = f"{a.label}{number}"
    log = Log(a.checker / f"ranks-{a.first}.jsonl") if a.checker and number == 0 else None
    if log:
        log.write(Began(field, list(mine), 0.2))
    barrier()
    began = time.time()
    bridges = {
        r: tailrace.Bridge(
            a.address,
            rank=r,
            size=a.size,
            launch=label,
            first_step=first_step,
            follows=follows,
            arrays=blocks(r),
        )
        for r in mine
    }
    ready = all(b.wait_for_analysis(timeout=max(0, began + 90 - time.time())) for b in bridges.values())
    note(
        k="ready",
        run=label,
        ready=ready,
        took=time.time() - began,
        first_step=first_step,
        size=a.size,
        chunk=a.chunk,
        heavy=a.heavy,
    )
    start, run_id = barrier(
        lambda: (time.time() + (1 if number or first_step else 4 * a.jobs), bridges[0].id)
    )
    if a.first == 0:
        print("run", label, run_id, "starts at", start, flush=True)
        note(k="id", run=label, id=run_id, start=start)
    open_steps = {}

    def look(last=False):
        for step, made in list(open_steps.items()):
            changed = []
            for rank, put, receipt in made:
                if put.final == "pending" and (s := receipt.status) != "pending":
                    put.final, put.nbytes = s, receipt.distinct_bytes
                    changed.append((rank, put))
            if log and changed:
                log.write(Puts(changed))
            counts = Counter(put.final for _, put, _ in made)
            if last or not counts["pending"]:
                note(
                    k="verdict",
                    run=label,
                    step=step,
                    counts=counts,
                    full=sum(put.nbytes > 1000 for _, put, _ in made),
                )
                del open_steps[step]

    shift = 0
    for step in range(first_step, first_step + a.steps):
        time.sleep(max(0, start + (step - first_step) * a.period - 0.05 - time.time()))
        look()
        time.sleep(max(0, start + (step - first_step) * a.period - time.time()))
        gains, offsets = field.draw(step)
        made = []
        t0 = time.time()
        for r in mine:
            o = (r + shift) % a.size
            chunk = array[: field.rows[o]]
            field.fill(chunk, gains[o], offsets[o])
            with Stopwatch() as w:
                receipt = bridges[r].put(
                    {"phi": chunk}, time=time_of(step) + r, checkpoint=step % a.mark == a.mark - 1
                )
                s = receipt.status
            chunk[::64] = -7e6
            made.append(
                (
                    r,
                    Put(
                        receipt.step,
                        time_of(step) + r,
                        s,
                        s,
                        receipt.distinct_bytes,
                        w.took_s,
                        w.started_at,
                        w.queued_s,
                        w.fresh_pages,
                    ),
                    receipt,
                )
            )
        note(
            k="put",
            run=label,
            step=step,
            t0=round(t0, 3),
            worst=round(max(m[1].stall_s for m in made), 3),
            own=round(max(m[1].stall_s - m[1].queued_s for m in made), 3),
        )
        if log:
            log.write(Puts([(r, put) for r, put, _ in made]))
        open_steps[step] = made
        if a.legs and (step - first_step) % a.legs == a.legs - 1:
            shift += 3
            for r in mine:
                bridges[r].redistribute(blocks((r + shift) % a.size))
    if a.die:
        time.sleep(0.5)
        look(True)
        note(k="died", run=label)
        os._exit(1)

    def close(r):
        with Stopwatch() as w:
            s = bridges[r].close()
        return Ended(r, Closed(s.accepted, s.skipped, s.undelivered, w.took_s, 600, w.queued_s))

    note(k="closing", run=label)
    with ThreadPoolExecutor(len(mine)) as pool:
        ends = list(pool.map(close, mine))
    look(True)
    for e in ends if log else ():
        log.write(e)
    note(
        k="closed",
        run=label,
        took=round(max(e.closed.took_s for e in ends), 2),
        undelivered=Counter(s for e in ends for s in e.closed.undelivered),
    )
    first_step, follows = first_step + a.steps - a.back, run_id
