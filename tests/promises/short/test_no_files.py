"""No process writes simulation data to a file. Every process of a run is traced."""

import ctypes
import re
import time
from collections import Counter
from pathlib import Path

import numpy as np

import tailrace
from tests.checker.field import Field
from tests.promises.harness.processes import Python
from tests.system import PATIENCE_S, need

FIELD = Field(size=1, chunk_bytes=1 << 20)
WRITES = "write,writev,pwrite64,pwritev,pwritev2,sendfile,splice,copy_file_range"
NOT_ON_DISK = ("/memfd:", "/proc/", "/dev/null", "/dev/zero", "/dev/pts/")
HOUSEKEEPING_BYTES = 16 << 10
"""Room for the contact file and log lines, and for a sixty-fourth of one chunk."""


def whole_run() -> None:
    """Has carried state, a failover and a crashing analysis. It ends by writing two files on purpose."""
    from tests.checker.analyst import analyses_of

    def crash(block):
        return ctypes.string_at(0) if block.size > 1 else block

    arrays = {"phi": tailrace.Block(FIELD.shape, (0, 0), FIELD.shape, "float32")}
    with tailrace.LocalCluster(workers=2) as cluster, tailrace.Client(cluster.address) as client:
        with tailrace.Bridge(cluster.address, rank=0, size=1, arrays=arrays) as bridge:
            phi = client.array("phi", timeout=PATIENCE_S)
            job = client.submit(analyses_of(phi) | {"crash": phi[:1].map_blocks(crash)})
            assert bridge.wait_for_analysis(PATIENCE_S)
            results = job.results("carried", timeout=PATIENCE_S)
            computed = step = 0
            while computed < 6:
                bridge.put({"phi": FIELD.assembled(step)})
                step += 1
                if next(results).status == "ok" and (computed := computed + 1) == 3:
                    cluster.workers[0].kill()
                time.sleep(0.05)
        assert next(job.results("crash", timeout=PATIENCE_S)).status == "failed"
    FIELD.assembled(0).tofile("written")
    np.memmap("mapped", mode="w+", shape=FIELD.shape, dtype="float32")[:] = FIELD.assembled(0)


def bytes_by_file(traces: Path) -> Counter:
    written = Counter()
    for line in (line for trace in traces.iterdir() for line in trace.read_text().splitlines()):
        if found := re.match(r"mmap\(\w+, (\d+), \S*PROT_WRITE\S*, \S*MAP_SHARED\S*, \d+<(/[^>]*)>", line):
            written[found[2]] += int(found[1])
        elif not line.startswith("mmap") and (found := re.search(r"\d+<(/[^>]*)>.* = (\d+)$", line)):
            written[found[1]] += int(found[2])
    return Counter({path: size for path, size in written.items() if not path.startswith(NOT_ON_DISK)})


def test_no_process_writes_simulation_data(tmp_path):
    need("strace", "prlimit")
    traces, home = tmp_path / "traces", tmp_path / "home"
    traces.mkdir()
    home.mkdir()
    strace = [
        "strace",
        "--seccomp-bpf",
        "-ff",
        "-y",
        "-s",
        0,
        "-o",
        traces / "of",
        "-e",
        f"trace=mmap,{WRITES}",
    ]
    prefix = ["prlimit", f"--core={1 << 20}:", *strace, "env", "PYTHONDONTWRITEBYTECODE=1"]
    with Python("-m", "tests.promises.short.test_no_files", prefix=prefix, cwd=home) as everything:
        assert everything.wait() == 0
    written = bytes_by_file(traces)
    on_purpose = [written.pop(str(path)) for path in (home / "written", home / "mapped")]
    assert min(on_purpose) >= FIELD.chunk_bytes
    assert written.total() < HOUSEKEEPING_BYTES, written
    assert not any("core dumped" in trace.read_text() for trace in traces.iterdir())


if __name__ == "__main__":
    whole_run()
