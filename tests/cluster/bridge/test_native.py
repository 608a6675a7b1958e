"""The C library and the Fortran module, inside hosts that know nothing of Python."""

import os
import re
import signal
import subprocess
import sys
import sysconfig
import time

import numpy as np
import pytest

import tailrace
from tailrace.client.client import wait_for_run
from tailrace.native import build as builder
from tailrace.protocol.arrays.labels import Labels
from tailrace.protocol.wire.messages import UNKNOWN_ID
from tests.cluster.native import (
    BARE,
    HERE,
    PATIENCE_S,
    build,
    config,
    facts,
    need_to_link,
    run,
    running,
    watch,
)
from tests.system import BIN, eventually

STRICT = ("-Wall", "-Wextra", "-Werror")


@pytest.fixture
def cluster():
    with tailrace.LocalCluster(workers=1) as cluster:
        yield cluster


def first(job, name):
    return next(job.results(name, start=0, timeout=PATIENCE_S))


def test_a_c_host_keeps_its_signals_locale_and_traps_while_the_bridge_works_behind_it(cluster, tmp_path):
    program = build(HERE / "host.c", tmp_path, *STRICT)
    foreign = {"LANG": "C.UTF-8", "PYTHONHOME": str(tmp_path), "OPENBLAS_NUM_THREADS": "7"}
    with (
        running(program, cluster.address, env=BARE | foreign) as host,
        tailrace.Client(cluster.address) as client,
    ):
        result = first(watch(client, "field"), "field")
        seen = facts(host.communicate("\n", timeout=PATIENCE_S)[0])

    np.testing.assert_array_equal(result.value, np.arange(200).reshape(5, 8, 5)[1:-1, 2:-2])
    assert result.time == 2.5
    assert host.returncode == 0
    assert int(seen.pop("alarms")) > 0
    assert seen == {
        "ready": "1",
        "threads": "3",
        "status": "0",
        "nbytes": "240",
        "awaited": "1",
        "undelivered": "0",
        "accepted": "1",
        "default signals": "3",
        "locale": "C",
        "blas": "7",
        "modes": "1",
        "trap": "the host's own",
    }


def test_fortran_sections_arrive_with_their_axes_in_order_and_are_not_copied(cluster, tmp_path):
    options = ("-std=f2018", "-O2", "-fcheck=bounds,pointer", "-ffpe-trap=invalid,zero,overflow", *STRICT)
    program = build(HERE / "sections.f90", tmp_path, *options)
    i, j, k = np.ogrid[1:6, 1:5, 1:4]
    phi = (100 * i + 10 * j + k).astype(np.float32)
    expected = {
        "phi": phi,
        "backwards": phi[::-2, 1],
        "doubled": 2 * phi[:, 0, 0],
        "density": 1.5 * np.arange(1, 5),
        "modes": (np.arange(1, 7) * (1 - 1j)).reshape((2, 3), order="F"),
        "mask": np.array([True, False, False]),
        "counts": np.arange(1, 13, dtype=np.int32).reshape((2, 1, 2, 1, 3), order="F"),
        "staged": -phi[0, :, 0],
    }
    with running(program, cluster.address, env=BARE) as host, tailrace.Client(cluster.address) as client:
        job = watch(client, *expected)
        for name, values in expected.items():
            np.testing.assert_array_equal(first(job, name).value, values, strict=True)
        seen = facts(host.communicate(timeout=PATIENCE_S)[0])

    assert (host.returncode, seen["accepted"], seen["step"], seen["undelivered"]) == (0, "T", "0", "0")
    assert int(seen["grown_kib"]) < 16_000  # A copy of the big section would take 62,500.
    assert seen["kind"].startswith("-1") and "logical(c_bool)" in seen["kind"]
    assert seen["axes"].startswith("-1") and "as many in global_shape" in seen["axes"]
    assert seen["ghosts"].startswith("-1") and "(9, 8, 5)" in seen["ghosts"]


@pytest.mark.parametrize(
    ("source", "failure"), [("restart.c", "it exited with status 3"), ("restart.f90", "the solver diverged")]
)
def test_a_restarted_run_fills_labelled_buffers_is_steered_and_fails(
    cluster, client, tmp_path, source, failure
):
    with running(build(HERE / source, tmp_path, *STRICT), cluster.address, env=BARE) as host:
        phi = client.array("phi", timeout=PATIENCE_S)
        job = client.submit({"phi": phi, "r": phi.coords["r"]})
        assert first(job, "phi").step == 7
        client.steer("gains", np.array([2, 5]))
        seen = facts(host.communicate(timeout=PATIENCE_S)[0])
    assert seen == {"wants": "1 0", "unknown": "1", "gains": "2 5", "too_few": "-1"}
    for result in job.results("phi", start=0, timeout=PATIENCE_S):
        np.testing.assert_array_equal(result.value, 10 * result.step + np.arange(6).reshape(2, 3))
    assert first(job, "r").value.tolist() == [0.5 + 1.75, 0.9 + 1.75]
    assert job.labels("phi")[""] == Labels(("r", "theta"), {"r": (0.5, 0.9)}, "V", {"r": "m"})
    run = client.status().run
    assert (run.state, run.reason) == ("aborted", f"rank 0 failed: {failure}")


def test_exit_closes_the_bridge_and_a_forked_child_leaves_it_alone(cluster, client, tmp_path):
    with running(build(HERE / "careless.c", tmp_path, *STRICT), cluster.address, env=BARE) as host:
        job = client.submit({"sum": client.array("phi", timeout=PATIENCE_S).sum(axis=1)})
        results = [(result.status, result.value) for result in job.results("sum", timeout=PATIENCE_S)]
        seen = facts(host.communicate(timeout=PATIENCE_S)[0])
    assert (host.returncode, results, client.status().run.state) == (0, [("ok", 7)], "ended")
    assert seen["child"].startswith("-1 ") and "forked" in seen["child"]


def test_a_bridge_that_failed_to_open_wants_nothing(tmp_path):
    with running(build(HERE / "unopened.c", tmp_path, *STRICT), env=BARE) as host:
        assert host.wait(PATIENCE_S) == 0


def test_a_staged_array_is_copied_at_once_and_outlives_a_failed_put(tmp_path):
    program = build(HERE / "staging.c", tmp_path, *STRICT)
    with (
        tailrace.LocalCluster(1) as cluster,
        tailrace.Client(cluster.address) as client,
        running(program, cluster.address, env=BARE) as host,
    ):
        job = watch(client, "a", "b")
        got = [[result.value.tolist() for result in job.results(name, timeout=PATIENCE_S)] for name in "ab"]
        assert host.wait(PATIENCE_S) == 0
    assert got == [[[1], [4], [7]], [[2, 3], [5, 6], [8, 9]]]


def test_an_exit_handler_from_before_the_bridge_can_still_close_it_and_read_its_verdicts(tmp_path):
    output = run(build(HERE / "late_close.c", tmp_path, *STRICT), tmp_path / "late.json", env=BARE)
    assert facts(output) == {"is_skipped": "1", "undelivered": "0", "skipped": "1"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 881")
def test_an_exit_handler_from_before_the_bridge_can_still_put(tmp_path):
    output = run(build(HERE / "farewell.c", tmp_path, *STRICT), tmp_path / "late.json", env=BARE)
    assert facts(output) == {"failed": "0"}


def test_a_child_that_lives_on_does_not_hide_the_death_of_its_rank(tmp_path):
    program = build(HERE / "orphan.c", tmp_path, *STRICT)
    with (
        tailrace.LocalCluster(1, rank_timeout=1) as cluster,
        tailrace.Client(cluster.address) as client,
        running(program, cluster.address, env=BARE) as host,  # The child ends when its input closes.
    ):
        watch(client, "phi")
        assert host.wait(PATIENCE_S) == -signal.SIGKILL
        eventually(lambda: client.status().run.state == "aborted")


def test_mistakes_are_named_and_use_up_no_step(tmp_path):
    seen = facts(run(build(HERE / "mistakes.c", tmp_path, *STRICT), tmp_path / "late.json", env=BARE))
    assert seen.pop("first") == "step 0 skipped 1"
    alone = seen.pop("alone")
    assert alone.startswith("0 ") and "late.json" in alone
    causes = {
        "unopened": "not open",
        "address": "address is empty",
        "rank": "rank 1",
        "untyped": "no dtype",
        "outside": "does not lie inside",
        "ndim": "more axes than its ndim",
        "one of two": "declared 2 block(s) of 'phi', but gave 1",
        "which buffer": "tailrace_block_buffer",
        "three of two": "but gave 3",
        "third buffer": "from 0 to 1",
        "twice": "declared 1 block(s) of 'phi', but gave 2",
        "name": "'psi'",
        "null": "null pointer",
        "shape": "(3, 2)",
        "dtype": "int64",
        "missing": "missing",
        "receipt": "step 7",
        "closed": "closed",
    }
    assert seen.keys() == causes.keys()
    for mistake, cause in causes.items():
        assert seen[mistake].startswith("-1 ") and cause in seen[mistake], mistake


@pytest.mark.parametrize(
    ("change", "causes"),
    [
        ((builder, "__version__", "0.0.9"), ("0.0.9", tailrace.__version__)),
        ((builder, "libpython", lambda: "/removed/libpython.so"), ("/removed/libpython.so", "link again")),
        ((sys, "executable", "/removed/bin/python"), ("/removed/bin/python", "link again")),
    ],
    ids=["upgraded", "no libpython", "no environment"],
)
def test_a_host_outlives_a_changed_environment(change, causes, tmp_path, monkeypatch):
    need_to_link()
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path))
    monkeypatch.setattr(*change)
    program = tmp_path / "mistakes"
    run("sh", "-c", f"cc {HERE / 'mistakes.c'} {builder.cflags()} {builder.libs()} -o {program}")
    seen = facts(run(program, tmp_path / "late.json", env=BARE))
    assert all(cause in seen["closed"] for cause in causes), seen["closed"]


def test_a_host_that_already_runs_python_shares_it(tmp_path):
    run(
        "cc",
        "-shared",
        "-fPIC",
        HERE / "mistakes.c",
        *config("--cflags", "--libs"),
        "-o",
        tmp_path / "host.so",
    )
    script = "import ctypes; ctypes.CDLL('./host.so').main(1, (ctypes.c_char_p * 1)(b'late.json'))"
    assert facts(run(sys.executable, "-c", script, cwd=tmp_path))["first"] == "step 0 skipped 1"


def test_a_missing_compiler_is_named(tmp_path):
    need_to_link()
    environment = os.environ | {"CC": "no-such-cc", "XDG_CACHE_HOME": str(tmp_path)}
    done = subprocess.run(
        [BIN / "tailrace", "config", "--libs"], env=environment, capture_output=True, text=True
    )
    assert (done.returncode, done.stdout) == (1, "")
    assert "no-such-cc" in done.stderr and "Traceback" not in done.stderr


@pytest.mark.parametrize("is_unpacked", [True, False])
def test_a_rank_with_a_bundle_hardly_touches_the_python_environment(tmp_path, is_unpacked):
    need_to_link("strace", "tar")
    program, trace = build(HERE / "host.c", tmp_path), tmp_path / "trace"
    (folder := tmp_path / "node's own").mkdir()
    if is_unpacked:
        run(BIN / "tailrace", "bundle", archive := tmp_path / "ranks.tar")
        run("tar", "-xf", archive, "-C", folder)
    traced = ("strace", "--seccomp-bpf", "-f", "-s0", "-e", "trace=%file", "-o", trace, program)
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        running(*traced, cluster.address, env=BARE | {"TAILRACE_BUNDLE": str(folder)}) as host,
        tailrace.Client(cluster.address) as client,
    ):
        result = first(watch(client, "field"), "field")
        host.communicate("\n", timeout=PATIENCE_S)

    np.testing.assert_array_equal(result.value, np.arange(200).reshape(5, 8, 5)[1:-1, 2:-2])
    shared = (sys.prefix, sysconfig.get_path("stdlib"), os.path.dirname(tailrace.__file__))
    looked_up = [path for path in re.findall(r'"(/[^"]*)"', trace.read_text()) if path.startswith(shared)]
    assert len(looked_up) < 10 if is_unpacked else len(looked_up) > 1000


def test_a_host_may_have_loaded_an_openssl_that_is_too_old_for_python(cluster, client, tmp_path):
    (tmp_path / "old.c").write_text("int version = 0;")
    need_to_link()
    run("cc", "-shared", "-Wl,-soname,libssl.so.3", "old.c", "-o", "libssl.so.3", cwd=tmp_path)
    old = "-Wl,--no-as-needed", tmp_path / "libssl.so.3", f"-Wl,-rpath,{tmp_path}"
    program = build(HERE / "named.c", tmp_path, *old)
    with running(program, cluster.address, "0") as first, running(program, cluster.address, "1") as second:
        eventually(lambda: client.status().run or first.poll() is not None)
        assert first.poll() is None
        job = client.submit({"u": client.array("u") + 0})
        for host in first, second:
            host.communicate(timeout=PATIENCE_S)
    assert list(job.results("u", start=0, timeout=PATIENCE_S))[-1].value.tolist() == [1, 1]


@pytest.mark.parametrize("source", ["named.c", "named.f90"])
def test_ranks_state_their_names_and_steps_and_get_one_id(cluster, client, tmp_path, source):
    """Without the launch id that they give, the two processes would form no run."""
    program = build(HERE / source, tmp_path, *STRICT)
    with (
        running(program, cluster.address, "0", env=BARE) as first_host,
        running(program, cluster.address, "1", env=BARE) as second_host,
    ):
        run = wait_for_run(client, PATIENCE_S)
        job = client.submit({"u": client.array("u") + 0})
        seen = [facts(host.communicate(timeout=PATIENCE_S)[0]) for host in (first_host, second_host)]
    assert (run.simulation, run.launch_id, run.follows) == ("Rånd", "given", "0123456789abcdef")
    assert seen == [{"unopened": UNKNOWN_ID, "id": run.launch}] * 2
    lost, good = job.results("u", start=0, timeout=PATIENCE_S)
    assert (lost.status, good.value.tolist()) == ("lost", [1, 1])


def test_puts_that_repeat_have_the_values_at_their_own_addresses_and_strides(cluster, client, tmp_path):
    with running(build(HERE / "repeats.c", tmp_path, *STRICT), cluster.address, env=BARE) as host:
        job = watch(client, "x", "y")
        results = zip(*(job.results(name, start=0, timeout=PATIENCE_S) for name in "xy"), strict=False)
        for step in range(9):
            time.sleep(0.15)  # The test holds without it, but few puts would find the rank at rest.
            print(file=host.stdin, flush=True)
            x, y = next(results)
            assert x.value.tolist() == [*range(step + 1, step + 5), *range(-step, 4 - step)]
            assert (y.time, y.value.tolist()) == (
                step / 2,
                [10 * step + (i if step == 5 else 2 * i) for i in range(3)],
            )
        host.communicate(timeout=PATIENCE_S)
    assert host.returncode == 0
