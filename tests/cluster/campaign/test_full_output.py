"""A batch job's output often lies on the disk that is full."""

import subprocess
import sys

import tailrace
from tests.cluster.batch_jobs import simulate
from tests.system import PATIENCE_S


def test_the_recorder_goes_on_though_it_cannot_print_the_jobs_name(cluster, client, tmp_path):
    (recipe := tmp_path / "edge.py").write_text("def analyses(arrays): return {'u': arrays['u'][:, 0]}")
    command = [
        sys.executable,
        "-m",
        "tailrace",
        "submit",
        cluster.address,
        recipe,
        "--keep",
        tmp_path / "kept",
    ]
    with (
        open("/dev/full", "w") as full,
        subprocess.Popen(command, stdout=full, stderr=subprocess.PIPE, text=True) as recorder,
    ):
        try:
            assert any("Recording job" in line for line in recorder.stderr)
            simulate(cluster.address, range(2))
            assert recorder.wait(PATIENCE_S) == 0
        finally:
            recorder.kill()
            client.job("edge").cancel()
    assert list(tailrace.open_results(tmp_path / "kept")["u"].step.values) == [0, 1]
