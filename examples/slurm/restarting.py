#!/usr/bin/env python
"""A wave that goes on from its last checkpoint. Run: mpiexec -n 4 python restarting.py ADDRESS [STEPS]"""

import signal
import sys
import time
from pathlib import Path

import numpy as np
from mpi4py import MPI

import tailrace

NX, NY, CHECKPOINT_EVERY = 96, 64, 20
CHECKPOINT = Path("checkpoint.txt")

# Slurm sends SIGUSR1 as a warning, and SIGTERM at the time limit.
stop_requests = []
for request in (signal.SIGUSR1, signal.SIGTERM):
    signal.signal(request, lambda number, _: stop_requests.append(number))

address, steps = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 1000
comm = MPI.COMM_WORLD
first = NX * comm.rank // comm.size
rows = NX * (comm.rank + 1) // comm.size - first
x, y = np.ogrid[first : first + rows, :NY]

# The field is a function of the step, so this checkpoint has only a step and the id of the run that wrote it.
saved_step, _, follows = comm.bcast(CHECKPOINT.read_text() if CHECKPOINT.exists() else "0").partition(" ")
first_step = int(saved_step)

block = tailrace.Block(global_shape=(NX, NY), start=(first, 0), shape=(rows, NY), dtype="float64")
with tailrace.Bridge(
    address, comm=comm, arrays={"phi": block}, first_step=first_step, follows=follows
) as bridge:
    bridge.wait_for_analysis(timeout=120)
    for step in range(first_step, steps):
        time.sleep(0.05)  # Stands in for a real solver's work.
        phi = np.sin(x / 8 - step / 10) * np.cos(y / 10) + np.cos(x / 3 + step / 4)
        stopping = comm.allreduce(bool(stop_requests), MPI.LOR)  # The ranks may hear at different steps.
        checkpoint = stopping or (step + 1) % CHECKPOINT_EVERY == 0
        bridge.put({"phi": phi}, time=0.1 * step, checkpoint=checkpoint)
        if checkpoint and comm.rank == 0:
            draft = CHECKPOINT.with_suffix(".partial")
            draft.write_text(f"{step + 1} {bridge.id}")
            draft.replace(CHECKPOINT)
        if stopping:
            if comm.rank == 0:
                print(f"Stopped with a checkpoint after step {step}", flush=True)
            break
