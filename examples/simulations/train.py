"""Learns the stencil of drift.py while it runs. Run: mpiexec -n 2 python train.py ADDRESS"""

import sys

import numpy as np
from mpi4py import MPI
from numpy.lib.stride_tricks import sliding_window_view

import tailrace

comm = MPI.COMM_WORLD
# The model predicts a cell from the 3 x 3 cells around it on the step before. It is fitted by least squares.
products, moments, weights = np.zeros((9, 9)), np.zeros(9), np.zeros(9)

with tailrace.Client(sys.argv[1]) as client:
    phi, before = client.array("phi"), None
    for result in client.stream({"phi": phi}, "training", shard=(comm.rank, comm.size)):
        # Every shard gets the same steps, so all trainers meet in the same collective calls.
        now = result.value["phi"] if result.status == "ok" else None
        if now is not None and before is not None:
            inputs, targets = sliding_window_view(before, (3, 3)).reshape(-1, 9), now[1:-1, 1:-1].ravel()
            loss = comm.allreduce(np.square(inputs @ weights - targets).sum())
            products += comm.allreduce(inputs.T @ inputs)
            moments += comm.allreduce(inputs.T @ targets)
            weights = np.linalg.lstsq(products, moments, rcond=None)[0]
            if comm.rank == 0:
                print(f"step {result.step}: loss {loss:.1e} before training on it")
        before = now

if comm.rank == 0:
    print("stencil:", (weights.reshape(3, 3).round(2) + 0).tolist())
