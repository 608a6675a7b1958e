"""Contracted: no element outside the contract leaves a rank. The ranks' every write is recorded."""

import re
import sys
import time

import numpy as np

import tailrace
from tests.promises.harness.processes import Python
from tests.system import PATIENCE_S, need

SHAPE = (23, 10, 6)
EDGES = (0, 4, 13, 14, 23)
GHOSTS = 2
STEPS = 8
READS = {
    "strided": np.s_[::2, 1:13:3, 1::2, -2],
    "overlapping": np.s_[:, 4:8, 3:6, ::4],
    "listed": np.s_[:, :, [0, 1, 3, 7] * 600, 1:3],
}
PUBLIC, SECRET = np.frombuffer(b"public!@secret!@", "float64")
EXTREMES = (SECRET / 2, SECRET * 2)
SUMMARY_BYTES = 40


def contracted(step: int) -> np.ndarray:
    mask = np.zeros((STEPS, *SHAPE), bool)
    for read in READS.values():
        mask[read] = True
    return mask[step]


def simulate(address: str) -> None:
    """Four uneven ranks, two of them in Fortran order, with ghost cells.

    Nobody reads one array. Of two others, only a summary and a narrower type may leave.
    """
    spans = [slice(EDGES[rank], EDGES[rank + 1]) for rank in range(4)]
    bridges = []
    for rank, span in enumerate(spans):
        block = tailrace.Block(SHAPE, (span.start, 0, 0), (span.stop - span.start, *SHAPE[1:]), "float64")
        arrays = dict.fromkeys(("phi", "unread", "alerted", "narrowed"), block)
        bridges.append(tailrace.Bridge(address, rank=rank, size=4, arrays=arrays))
    assert all(bridge.wait_for_analysis(PATIENCE_S) for bridge in bridges)
    for step in range(STEPS):
        receipts = []
        for bridge, span, order in zip(bridges, spans, "CFCF", strict=True):
            cells = np.where(contracted(step)[span], PUBLIC, SECRET)
            padded = np.asarray(np.pad(cells, GHOSTS, constant_values=SECRET), order=order)
            inner = padded[(slice(GHOSTS, -GHOSTS),) * 3]
            secrets = np.full_like(inner, SECRET)
            alerted = secrets.copy()
            alerted[0, 0, :2] = EXTREMES
            receipts.append(
                bridge.put({"phi": inner, "unread": secrets, "alerted": alerted, "narrowed": secrets})
            )
        for receipt, span in zip(receipts, spans, strict=True):
            due = 8 * contracted(step)[span].sum() + 4 * np.empty(SHAPE)[span].size + SUMMARY_BYTES
            assert receipt.wait(PATIENCE_S) == "skipped" or receipt.nbytes == due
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
        Python("-m", "tests.promises.short.test_contracted", cluster.address, prefix=strace)
    )
    with tailrace.Client(cluster.address) as client:
        phi = client.array("phi", timeout=PATIENCE_S)
        reduced = {
            "alert": tailrace.alert(client.array("alerted"), above=1.5 * SECRET),
            "narrow": client.array("narrowed").astype("float32"),
        }
        job = client.submit({name: phi[read] for name, read in READS.items()} | reduced)
        computed = {
            name: [result for result in job.results(name, timeout=PATIENCE_S) if result.status == "ok"]
            for name in READS
        }
        alerts = [result.value for result in job.results("alert", timeout=PATIENCE_S) if result.value]
    assert ranks.wait() == 0
    assert {(alert.count, alert.peak) for alert in alerts} == {(4, EXTREMES[1])}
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
