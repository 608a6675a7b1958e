"""Contracted: no element outside the contract leaves a rank. The ranks' every write is recorded."""

import re
import sys
import time

import numpy as np

import tailrace
from tests.promises.processes import Python
from tests.system import PATIENCE_S, need

SHAPE = (23, 10, 6)
EDGES = (0, 4, 13, 14, 23)
GHOSTS = 2
STEPS = 8
READS = {
    "strided": np.s_[::2, 1:13:3, 1::2, -2],
    "overlapping": np.s_[:, 4:8, 3:6, ::4],
}
PUBLIC, SECRET = np.frombuffer(b"public!@secret!@", "float64")


def contracted(step: int) -> np.ndarray:
    mask = np.zeros((STEPS, *SHAPE), bool)
    for read in READS.values():
        mask[read] = True
    return mask[step]


def simulate(address: str) -> None:
    """Four uneven ranks, two of them in Fortran order, with ghost cells and an array that nobody reads."""
    spans = [slice(EDGES[rank], EDGES[rank + 1]) for rank in range(4)]
    bridges = []
    for rank, span in enumerate(spans):
        block = tailrace.Block(SHAPE, (span.start, 0, 0), (span.stop - span.start, *SHAPE[1:]), "float64")
        bridges.append(tailrace.Bridge(address, rank=rank, size=4, arrays={"phi": block, "unread": block}))
    assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
    for step in range(STEPS):
        receipts = []
        for bridge, span, order in zip(bridges, spans, "CFCF", strict=True):
            cells = np.where(contracted(step)[span], PUBLIC, SECRET)
            padded = np.asarray(np.pad(cells, GHOSTS, constant_values=SECRET), order=order)
            inner = padded[(slice(GHOSTS, -GHOSTS),) * 3]
            receipts.append(bridge.put({"phi": inner, "unread": np.full_like(inner, SECRET)}))
        for receipt, span in zip(receipts, spans, strict=True):
            receipt.wait(PATIENCE_S)
            assert receipt.status == "skipped" or receipt.nbytes == 8 * contracted(step)[span].sum()
        time.sleep(0.2)
    for bridge in bridges:
        assert not bridge.close().undelivered


def test_uncontracted_and_ghost_cells_stay_on_the_ranks(stack, tmp_path):
    need("strace")
    trace = tmp_path / "writes"
    strace = [
        "strace",
        "-f",
        "-xx",
        "-s",
        1 << 20,
        "-o",
        trace,
        "-e",
        "trace=write,writev,sendto,sendmsg,sendmmsg",
    ]
    cluster = stack.enter_context(tailrace.LocalCluster(workers=2))
    ranks = stack.enter_context(
        Python("-m", "tests.promises.test_contracted", cluster.address, prefix=strace)
    )
    with tailrace.Client(cluster.address) as client:
        phi = client.array("phi", timeout=PATIENCE_S)
        job = client.submit({name: phi[read] for name, read in READS.items()})
        computed = {
            name: [result for result in job.results(name, timeout=PATIENCE_S) if result.status == "ok"]
            for name in READS
        }
    assert ranks.wait() == 0
    for name, results in computed.items():
        expected = np.full(SHAPE, PUBLIC)[READS[name][1:]]
        assert results and all(np.array_equal(result.value, expected) for result in results)
    sent = bytes.fromhex("".join(re.findall(r"\\x(..)", trace.read_text())))
    assert sent.count(PUBLIC.tobytes()) >= sum(
        contracted(result.step).sum() for result in computed["overlapping"]
    )
    assert SECRET.tobytes() not in sent


if __name__ == "__main__":
    simulate(sys.argv[1])
