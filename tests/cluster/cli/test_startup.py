"""Batch jobs start in any order, and find files and peers that are not what they should be."""

import os
import resource
import signal
import socket
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress

import numpy as np
import psutil
import pytest

import tailrace
from tailrace.net import contact, loops
from tailrace.net.handshake import GREETING, MAGIC
from tailrace.net.loops import WARNING_SIGNALS
from tests.cluster import commands
from tests.cluster.commands import Command
from tests.system import eventually

ARRAYS = {"x": tailrace.Block((4,), (0,), (4,), "float64")}
MISADDRESSED_WORKER = """
import sys
from tailrace.worker import process

Member = process.Member
process.Member = lambda name, address, *rest, **named: Member(name, sys.argv[2], *rest, **named)
process.serve(sys.argv[1])
"""


@pytest.fixture
def path(tmp_path):
    return tmp_path / "tailrace.json"


@pytest.fixture
def dead_port():
    """Held, so that nothing else can listen on it."""
    with socket.socket() as held:
        held.bind(("127.0.0.1", 0))
        yield held.getsockname()[1]


@contextmanager
def peer_of_version(version):
    def greet():
        with suppress(OSError), ExitStack() as open_links:
            while True:
                link = open_links.enter_context(server.accept()[0])
                link.sendall(GREETING.pack(MAGIC, version.encode(), bytes(16)))

    with socket.create_server(("127.0.0.1", 0)) as server:
        (thread := threading.Thread(target=greet)).start()
        try:
            yield server.getsockname()[1]
        finally:
            server.shutdown(socket.SHUT_RDWR)
            thread.join()


def few_files():
    resource.setrlimit(resource.RLIMIT_NOFILE, (100, 100))


def submit(path):
    with tailrace.Client(path) as client:
        client.submit({"total": client.array("x", timeout=60).sum(axis=1)}, name="early")


def assert_a_step_flows(path, bridge):
    assert bridge.wait_for_analysis(60)
    step = bridge.put({"x": np.arange(4.0)}).step
    with tailrace.Client(path) as client:
        assert next(client.job("early").results("total", start=step, timeout=60)).value == 6


def test_the_scheduler_comes_last_and_its_file_is_first_missing_then_wrong(path, dead_port):
    stale = f'{{"host":"127.0.0.1","port":{dead_port},"token":"of an earlier job"}}'
    with ExitStack() as stack:
        bridge = stack.enter_context(tailrace.Bridge(path, rank=0, size=1, arrays=ARRAYS))
        submitted = stack.enter_context(ThreadPoolExecutor()).submit(submit, path)
        worker = stack.enter_context(Command("worker", path))
        worker.line("cannot be read")
        for text, cause in [
            (None, "cannot be read"),
            ("", "unfinished"),
            (stale, f"{dead_port} cannot be reached"),
            (stale[:25], "unfinished"),
        ]:
            if text is not None:
                path.write_text(text)
            eventually(lambda cause=cause: cause in bridge.statistics().waiting_for)
            assert bridge.put({"x": np.zeros(4)}).status == "skipped"
        stack.enter_context(Command("scheduler", "--contact-file", path))
        submitted.result(60)
        assert_a_step_flows(path, bridge)
        bridge.close()


def test_the_worker_comes_last(path):
    with ExitStack() as stack:
        stack.enter_context(Command("scheduler", "--contact-file", path))
        submitted = stack.enter_context(ThreadPoolExecutor()).submit(submit, path)
        bridge = stack.enter_context(tailrace.Bridge(path, rank=0, size=1, arrays=ARRAYS))
        eventually(lambda: "worker" in bridge.statistics().waiting_for)
        stack.enter_context(Command("worker", path))
        submitted.result(60)
        assert_a_step_flows(path, bridge)
        bridge.close()


def test_rank_0_and_an_analyst_say_once_what_they_wait_for(path):
    program = (
        "import sys, tailrace\n"
        "bridges = [tailrace.Bridge(sys.argv[1], rank=rank, size=8, arrays={}) for rank in range(8)]\n"
        "try: tailrace.Client(sys.argv[1], timeout=5)\n"
        "except tailrace.ClusterError: pass"
    )
    said = subprocess.run([sys.executable, "-c", program, path], capture_output=True, text=True).stderr
    assert sorted(line.partition(" is waiting for the scheduler")[0] for line in said.splitlines()) == [
        "Tailrace",
        "Tailrace's bridge",
    ]
    assert said.count("No such file") == 2


def test_a_second_scheduler_leaves_the_file_of_a_live_one(path):
    with Command("scheduler", "--contact-file", path) as first:
        first.line("listening")
        before = path.read_text()
        code, _, said = commands.run("scheduler", "--contact-file", path)
    assert (code, path.read_text()) == (1, before) and "still running" in said


def test_a_client_gives_up_with_the_cause(path):
    with pytest.raises(tailrace.ClusterError, match=r"no scheduler .* after 0\.2 s.*No such file"):
        tailrace.Client(path, timeout=0.2)


def test_every_role_names_both_versions(path):
    both = f"the peer runs Tailrace '0.0.1rc7', and this process {tailrace.__version__!r}"
    with peer_of_version("0.0.1rc7") as port:
        contact.write(path, contact.Contact("127.0.0.1", port, "secret"))
        with Command("worker", path) as worker:
            with pytest.raises(tailrace.ClusterError, match=both):
                tailrace.Client(path, timeout=0.2)
            bridge = tailrace.Bridge(path, rank=0, size=1, arrays=ARRAYS)
            eventually(lambda: both in bridge.statistics().waiting_for)
            bridge.close(timeout=0)
            assert worker.line(both)


def test_a_worker_that_the_scheduler_cannot_reach_is_told_so(path, dead_port):
    dead = f"tcp://127.0.0.1:{dead_port}"
    with Command("scheduler", "--contact-file", path):
        worker = subprocess.run(
            [sys.executable, "-c", MISADDRESSED_WORKER, path, dead],
            capture_output=True,
            text=True,
            timeout=60,
        )
    assert worker.returncode
    assert f"the scheduler cannot reach this worker at {dead}" in worker.stderr
    assert "--host" in worker.stderr


def test_too_few_file_descriptors_are_named(path):
    with Command("scheduler", "--contact-file", path, preexec_fn=few_files):
        code, _, said = commands.run("worker", path, preexec_fn=few_files)
        assert code
        assert "`ulimit -n` is 100, and a worker needs 256" in said


@pytest.mark.parametrize("by_file", [True, False], ids=["contact file", "tcp"])
def test_a_run_may_have_more_ranks_than_the_scheduler_has_file_descriptors(path, by_file, monkeypatch):
    size = 120
    loops.raise_file_limit()
    with (
        Command("scheduler", "--contact-file", path, preexec_fn=few_files),
        Command("worker", path),
        tailrace.Client(path) as client,
        ExitStack() as bridges,
    ):
        eventually(lambda: contact.read_workers(contact.read(path)))
        scheduler = contact.read(path)
        monkeypatch.setenv(contact.TOKEN_VARIABLE, scheduler.token)
        for rank in range(size):
            arrays = {"u": tailrace.Block((size,), (rank,), (1,), "f4")}
            bridge = tailrace.Bridge(
                path if by_file else scheduler.address, rank=rank, size=size, arrays=arrays
            )
            bridges.callback(bridge.close, timeout=0)
        assert client.array("u", timeout=60).shape[1] == size


def is_lasting(process):
    """A translator ends by itself as soon as it is idle."""
    try:
        return process.name() != "tailrace-llvm"
    except psutil.NoSuchProcess:
        return False


def test_a_worker_runs_under_a_sites_limits_and_through_its_warning_signals(path):
    def limit():
        resource.setrlimit(resource.RLIMIT_AS, (3 << 30, 3 << 30))
        resource.setrlimit(resource.RLIMIT_DATA, (1 << 30, 1 << 30))
        resource.setrlimit(resource.RLIMIT_FSIZE, (1 << 20, 1 << 20))  # Less than a piece.

    piece = np.ones(1 << 18)
    arrays = {"x": tailrace.Block(piece.shape, (0,), piece.shape, "float64")}
    with (
        Command("scheduler", "--contact-file", path) as scheduler,
        Command("worker", path, preexec_fn=limit) as worker,
        tailrace.Client(path) as client,
        tailrace.Bridge(path, rank=0, size=1, arrays=arrays) as bridge,
    ):
        total = client.array("x").map_blocks(lambda block: 0 * block + os.getpid(), dtype="float64")
        results = client.submit({"pid": total.max(axis=1)}).results("pid", timeout=60)
        assert bridge.wait_for_analysis(60)
        assert client.status().workers[0].memory_limit_bytes < 1 << 30
        bridge.put({"x": piece})
        executor = next(results).value
        helpers = psutil.Process(worker.process.pid).children(recursive=True)
        helpers = [helper for helper in helpers if is_lasting(helper)]
        for pid in (scheduler.process.pid, worker.process.pid, *(helper.pid for helper in helpers)):
            for number in WARNING_SIGNALS:
                os.kill(pid, number)
        for helper in helpers:
            helper.terminate()
        os.kill(int(executor), signal.SIGSTOP)
        bridge.put({"x": piece})
        assert next(results).value == executor
        assert all(helper.status() != psutil.STATUS_ZOMBIE for helper in helpers)


def test_a_worker_starts_with_a_temporary_folder_too_long_for_a_socket(path, tmp_path):
    (folder := tmp_path / ("long" * 30)).mkdir()
    with (
        Command("scheduler", "--contact-file", path),
        Command("worker", path, env={"TMPDIR": str(folder)}),
        tailrace.Client(path) as client,
        commands.one_rank(path) as put,
    ):
        job = client.submit({"peak": client.array("phi", timeout=60).max(axis=(1, 2))})
        assert next(job.results("peak", start=put(7.0), timeout=60)).value == 7.0


def serving(client):
    return sum(worker.state == "serving" for worker in client.status().workers)


def test_a_group_of_workers_ignores_the_batch_systems_warnings(path):
    with (
        Command("scheduler", "--contact-file", path),
        Command("worker", path, "--count", 2, "--memory-limit", "500MB") as group,
        tailrace.Client(path) as client,
    ):
        eventually(lambda: serving(client) == 2)
        for number in *WARNING_SIGNALS, signal.SIGTERM:
            group.process.send_signal(number)
        assert group.wait() == 0


def test_a_worker_imports_nothing_from_its_current_folder(path, tmp_path):
    for name in "signal", "statistics", "selectors", "click", "dask":
        (tmp_path / f"{name}.py").write_text(f"open('{name}.ran', 'w')")
    with (
        Command("scheduler", "--contact-file", path, cwd=tmp_path),
        Command("worker", path, "--memory-limit", "500MB", cwd=tmp_path) as worker,
    ):
        eventually(lambda: path.exists() or list(tmp_path.glob("*.ran")))
        assert not list(tmp_path.glob("*.ran"))
        with tailrace.Client(path) as client:
            eventually(lambda: serving(client) or worker.process.poll() is not None)
            assert not list(tmp_path.glob("*.ran"))
            with commands.one_rank(path) as put:
                is_ordinary = client.array("phi").apply(
                    lambda _: "PYTHONSAFEPATH" not in os.environ, shape=(), dtype=bool
                )
                results = client.submit({"is_ordinary": is_ordinary}).results("is_ordinary", start=put(0) + 1)
                put(0)
                assert next(results).value


def test_a_command_stops_its_background_loop_before_python_ends():
    """A loop that woke any later would crash a recorder which had saved everything."""
    script = """
import atexit, sys
from tailrace.cli import main
from tailrace.net import loops

loop = loops.background()
atexit.register(lambda: print("running:", loop.is_running()))
sys.argv[1:] = ["--version"]
main()
"""
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, text=True, check=True)
    assert ended.stdout.endswith("running: False\n")
