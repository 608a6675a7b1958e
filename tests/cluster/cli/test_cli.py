import json
import os
import signal
import socket
import subprocess
import sys

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import tailrace
from tailrace.cli.json_lines import to_json
from tailrace.native import build
from tailrace.protocol.control.memory import parse_limit
from tests.cluster.commands import Command, one_rank, run
from tests.cluster.manual.test_docs import blocks
from tests.system import eventually

ODD_NAME = "[bold]é\x1b[2J\n[/red]"


def strict(line):
    return json.loads(line, parse_constant=lambda name: pytest.fail(f"{name} is not JSON"))


def serving(client):
    return [worker for worker in client.status().workers if worker.state == "serving"]


@pytest.mark.parametrize(
    ("arguments", "cause"),
    [
        (["scheduler", "--interface", "ib7"], "'ib7' does not exist; this machine has lo (127.0.0.1)"),
        (["worker", "contact", "--interface", "lo", "--host", "127.0.0.1"], "either --host or --interface"),
        (["worker", "contact", "--memory-limit", "lots"], "like 4GB"),
        (["worker", "contact", "--memory-limit", "4"], "only 4 bytes"),
        (["worker", "127.0.0.1:1"], "tcp://127.0.0.1:1"),
        (["worker", "tcp://127.0.0.1:1"], "TAILRACE_TOKEN"),
        (["scheduler", "--lost-timeout", "nan"], "positive number of seconds"),
        (["scheduler", "--contact-file", "absent/contact"], "absent"),
        (["status", "absent.json", "--timeout", "0.3"], "absent.json"),
        (["demo", "--ranks", "0"], "--ranks"),
        (["config"], "--cflags"),
        (["wrker"], "'worker'"),
    ],
)
def test_a_mistake_gets_one_line_with_the_cause(arguments, cause, tmp_path):
    code, out, err = run(*arguments, cwd=tmp_path, env={"TAILRACE_TOKEN": ""})
    assert code != 0 and out == "" and "Traceback" not in err
    assert err.splitlines()[-1].startswith("tailrace: ") and cause in err.splitlines()[-1]


def test_a_scheduler_refuses_a_token_that_could_be_guessed(tmp_path):
    code, _, err = run(
        "scheduler", "--contact-file", "absent/file", cwd=tmp_path, env={"TAILRACE_TOKEN": "x" * 31}
    )
    assert code != 0 and "fewer than 32 characters" in err and "Traceback" not in err


def test_nothing_resumes_from_a_directory_that_everybody_may_write(tmp_path):
    (tmp_path / "recipe.py").write_text("def analyses(arrays):\n    return {'sum': arrays['x'].sum()}\n")
    (tmp_path / "kept").mkdir()
    (tmp_path / "kept").chmod(0o777)
    with tailrace.LocalCluster(workers=1) as cluster, tailrace.Client(cluster.address) as client:
        with pytest.raises(ValueError, match="everybody may write"):
            client.submit(lambda arrays: {}, resume=tmp_path / "kept")
        code, _, err = run("submit", cluster.address, "recipe.py", "--keep", "kept", cwd=tmp_path)
        assert code != 0 and "chmod -R o-w" in err and not client.jobs()


def test_a_busy_port_is_named(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as taken:
        port = taken.getsockname()[1]
        code, _, err = run("scheduler", "--port", port, cwd=tmp_path)
    assert code == 1 and str(port) in err.splitlines()[-1] and "Traceback" not in err


def test_sizes_are_read_as_people_write_them():
    sizes = {"4GB": 4e9, "4 gb": 4e9, "1.5GiB": 1.5 * 2**30, "4G": 4 * 2**30, "512Mi": 2**29, "2e9": 2e9}
    assert {text: parse_limit(text) for text in sizes} == sizes


def test_a_local_cluster_takes_a_size_in_words():
    with (
        tailrace.LocalCluster(1, memory_limit="1.5GB") as cluster,
        tailrace.Client(cluster.address) as client,
    ):
        assert client.status().workers[0].memory_limit_bytes == 1.5e9


def test_a_local_cluster_lasts_as_long_as_the_process_that_started_it():
    script = """import gc, os, sys, tailrace
address = tailrace.LocalCluster(1).address
gc.collect()
if not os.fork():
    sys.exit()
os.wait()
print(address, tailrace.Client(address, timeout=5).status().workers[0].state, flush=True)
os._exit(0)"""
    address, state = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert state == "serving"
    eventually(lambda: not os.path.exists(os.path.dirname(address)))


def test_version_and_build_flags():
    assert run("--version") == (0, f"tailrace {tailrace.__version__}\n", "")
    assert run("config", "--cflags", "--fortran-module")[1] == f"{build.fortran_module()} {build.cflags()}\n"


def test_ranks_and_the_serving_roles_import_neither_dask_nor_pandas():
    script = (
        "import sys, tailrace.cli, tailrace.worker, tailrace.scheduler, tailrace.native.calls\n"
        "tailrace.Bridge, tailrace.Block((2,), (0,), (2,), 'f4', dims='r', coords={'r': [0.1, 0.2]})\n"
        "print(*sys.modules)"
    )
    loaded = subprocess.check_output([sys.executable, "-c", script], text=True).split()
    assert not {"dask", "pandas", "aiohttp", "scipy"} & set(loaded)


def test_any_value_becomes_strict_json():
    value = {
        1: np.array([[1, np.nan], [np.inf, -np.inf]], np.float32),
        "z": np.array([1 + 2j]),
        "wide": np.array([[np.nan, 1]] * 200, ">f2").T,
        "exact": (
            np.array([2**64 - 1], np.uint64),
            np.array([0.1, 1e-300]),
            np.ones((1, 0)),
            np.array(np.inf),
        ),
        "\x85": np.array(["null"]),
        "more": (np.int8(3), np.bool_(True), complex(np.nan, 1), np.array(2.5), range(2), None),
    }
    assert strict(b"".join(to_json(value))) == {
        "1": [[1, "NaN"], ["Infinity", "-Infinity"]],
        "z": {"real": [1], "imag": [2]},
        "wide": [["NaN"] * 200, [1] * 200],
        "exact": [[2**64 - 1], [0.1, 1e-300], [[]], "Infinity"],
        "\x85": ["null"],
        "more": [3, True, {"real": "NaN", "imag": 1}, 2.5, "range(0, 2)", None],
    }


@pytest.mark.parametrize("stop", [signal.SIGTERM, signal.SIGKILL])
def test_workers_wait_for_a_scheduler_and_leave_with_their_command(stop, tmp_path):
    contact = tmp_path / "contact.json"
    options = "--count", 2, "--memory-limit", "1GB", "--machine", "rack 1", "--interface", "lo"
    with Command("worker", contact, *options) as group, Command("worker", contact) as heir:
        group.line(str(contact))
        with (
            Command("scheduler", "--contact-file", contact, "--interface", "lo") as scheduler,
            tailrace.Client(contact) as client,
        ):
            eventually(lambda: len(serving(client)) == 3)
            limits = [worker.memory_limit_bytes for worker in serving(client) if worker.machine == "rack 1"]
            assert limits == [10**9] * 2
            os.killpg(group.process.pid, stop)
            assert group.wait() == (-stop if stop == signal.SIGKILL else 0)
            eventually(lambda: not group.family() and len(serving(client)) == 1)
            for command in (heir, scheduler):
                command.process.terminate()
                assert command.wait() == 0
    assert "Traceback" not in "".join(group.err + heir.err + scheduler.err)


def test_cluster_status_and_watch():
    def refuse(piece):
        raise ValueError(ODD_NAME)

    with Command("cluster", "--workers", 2) as cluster:
        address = eventually(lambda: cluster.out)[0].strip()
        with (
            Command("watch", address, ODD_NAME, "--json") as for_scripts,
            Command("watch", address, ODD_NAME) as for_people,
            tailrace.Client(address) as client,
        ):
            for watch in (for_scripts, for_people):
                watch.line("Waiting for a job named")
            with one_rank(address) as put:
                phi = client.array("phi")
                broken = phi.map(lambda step: step.map_blocks(refuse, meta=step._meta))
                analyses = {"row": phi[:, 0, :2] * 1j, "hot": tailrace.alert(phi, above=2), ODD_NAME: broken}
                client.submit(analyses, name=ODD_NAME)
                calm, blown = put(1.0), put(np.nan)
            assert for_scripts.wait() == for_people.wait() == 0

        results = {(line["analysis"], line["step"]): line for line in map(strict, for_scripts.out)}
        documented = strict(blocks("docs/commands.md", "json")[0])
        assert list(results["hot", calm]) == list(documented)
        assert list(results["hot", calm]["value"]) == list(documented["value"])
        assert results["row", calm]["value"] == {"real": [0, 0], "imag": [1, 1]}
        fired = {"fired": True, "count": 128, "peak": "NaN", "index": [0, 0]}
        assert results["hot", blown]["value"].items() >= fired.items()
        assert results[ODD_NAME, calm]["status"] == "failed"
        assert ODD_NAME in results[ODD_NAME, calm]["reason"]
        assert len(for_people.out) == len(for_scripts.out) == len(results)
        assert "FIRED in 128 cells" in "".join(for_people.out)

        status = strict(run("status", address, "--json")[1])
        assert (status["run"]["accepted"], status["jobs"][0]["name"], len(status["workers"])) == (
            2,
            ODD_NAME,
            2,
        )
        for shown in ("".join(for_people.out), run("status", address)[1]):
            assert r"[bold]é\x1b[2J\n[/red]" in shown and "\x1b" not in shown
        assert "is already finished" in run("watch", address, ODD_NAME)[2]
        code, _, err = run("watch", address, ODD_NAME, "--analysis", "cold")
        assert code == 1 and "'cold'" in err and "'hot'" in err

        cluster.process.terminate()
        assert cluster.wait() == 0
        assert cluster.family() == []


def test_labelled_arrays_are_not_abridged():
    row = np.arange(2000.0)
    value = [xr.DataArray(row), pd.Series(row), pd.DataFrame({"n": row, "T": -row})]
    assert json.loads(b"".join(to_json(value))) == [[*row], [*row], {"n": [*row], "T": [*-row]}]
