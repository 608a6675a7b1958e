"""Old bytes in the analyst's files and folders, and the variables of a launcher around the workers."""

import os

import numpy as np

import tailrace
from tests.cluster.batch_jobs import simulate
from tests.cluster.commands import Command
from tests.cluster.playing import run

HELPER = b"""# At 20 \xb0C.
import pathlib
def scaled(x):  # In \xb5m.
    return float(pathlib.Path(__file__).with_name("gain").read_text()) * x[0]
"""
RECIPE = """import helper, tailrace
def analyses(arrays):
    scaled = arrays["u"].apply(helper.scaled, shape=(), dtype=float)
    return {"sum": tailrace.scan(lambda total, now: (total + now,) * 2, 0.0, scaled)}
"""


def test_a_campaign_goes_on_with_latin_1_in_a_comment_and_in_its_folders_name(tmp_path):
    (folder := tmp_path / os.fsdecode(b"r\xe9sultats")).mkdir()
    (folder / "helper.py").write_bytes(HELPER)
    (folder / "gain").write_text("2")
    (folder / "edge.py").write_text(RECIPE)
    for steps in range(2), range(2, 4):
        contact = folder / f"from-{steps.start}.json"
        with (
            Command("scheduler", "--host", "127.0.0.1", "--contact-file", contact, cwd=folder),
            Command("worker", contact, "--memory-limit", "2GB", cwd=folder),
            Command("submit", contact, "edge.py", "--keep", "kept", cwd=folder) as command,
        ):
            command.line("Recording job")
            simulate(contact, steps)
            assert command.wait() == 0
    assert list(tailrace.open_results(folder / "kept")["sum"].value.values) == [0, 2, 6, 12]


def test_an_executor_is_no_rank_of_the_launch_that_started_its_worker(monkeypatch):
    names = ["PMI_FD", "PMIX_RANK", "OMPI_COMM_WORLD_RANK", "SLURM_PROCID", "OMPI_MCA_btl"]
    with monkeypatch.context() as launched:
        for name in names:
            launched.setenv(name, "0")
        cluster = tailrace.LocalCluster(1, "2GB")
    with (
        cluster,
        tailrace.Client(cluster.address) as client,
        run(cluster, {"u": np.ones((1, 1))}, {"u": (1,)}) as ranks,
    ):
        inherited = client.array("u").apply(lambda _: [n in os.environ for n in names], shape=5, dtype=bool)
        job = client.submit({"x": inherited})
        ranks.put()
        assert list(next(job.results("x", timeout=60)).value) == [False] * 4 + [True]
