"""Builds and runs the C, C++ and Fortran programs of the tests, as their users would."""

import shlex
import subprocess
from contextlib import contextmanager
from pathlib import Path

import numpy as np

import tailrace
from tailrace.native.build import libpython
from tests.system import BIN, PATIENCE_S, ROOT, SYSTEM_PATH, lacking, need

HERE = Path(__file__).parent
EXAMPLES = ROOT / "examples" / "simulations"
BARE = {"PATH": SYSTEM_PATH}
"""An environment with no trace of the one that runs the tests."""
BY_HAND = BARE | {"TAILRACE_LAUNCH": "by hand"}
"""The same, for several ranks that no launcher starts."""


def run(*command, **options):
    done = subprocess.run(command, capture_output=True, text=True, timeout=240, **options)
    assert done.returncode == 0, f"{command} ended with {done.returncode}:\n{done.stdout}{done.stderr}"
    return done.stdout


def need_to_link(*programs):
    need("cc", "ar", *programs)
    try:
        libpython()
    except OSError:
        lacking("a Python with its headers and a shared libpython")


def config(*flags):
    need_to_link()
    return shlex.split(run(BIN / "tailrace", "config", *flags))


def build(source, folder, *options):
    program = folder / source.stem
    if source.suffix == ".f90":
        need("gfortran")
        command = ["gfortran", *options, *config("--fortran-module"), source, *config("--libs")]
    else:
        command = ["cc", *options, *config("--cflags", "--libs"), source]
    run(*command, "-o", program, cwd=folder)
    return program


def facts(output):
    return dict(line.split("=", 1) for line in output.splitlines())


@contextmanager
def running(*command, **options):
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, **options
    ) as host:
        try:
            yield host
        finally:
            host.terminate()


def watch(client, *names):
    """A job that hands back the whole of each array."""
    arrays = {name: client.array(name, timeout=PATIENCE_S) for name in names}
    return client.submit({name: array.map(lambda step: step) for name, array in arrays.items()})


def drifted(steps):
    """What the drift examples compute, on one whole array."""
    x, y = np.ogrid[:96, :64]
    phi = np.exp(-((x - 20) ** 2) / 60 - (y - 12) ** 2 / 20)
    for _ in range(steps):
        yield phi
        phi = 0.25 * phi + 0.5 * np.roll(phi, 1, axis=0) + 0.25 * np.roll(phi, 1, axis=1)


def check_drift(*command, steps=8, **options):
    """Runs a drift example, and compares what an analyst gets with NumPy."""
    with (
        tailrace.LocalCluster(workers=1) as cluster,
        running(*command, cluster.address, str(steps), **options) as ranks,
        tailrace.Client(cluster.address) as client,
    ):
        phi = client.array("phi", timeout=PATIENCE_S)
        corner = phi[:, 15:70:3, 5:40:2]
        job = client.submit({"corner": corner.map(lambda step: step), "blob": tailrace.alert(phi, above=0.1)})
        corners, blobs = (list(job.results(name, start=0, timeout=PATIENCE_S)) for name in ("corner", "blob"))
        output = ranks.stdout.read()  # mpiexec can fail if its input closes just as the ranks end.
        ranks.wait(PATIENCE_S)

    used = [result.step for result in corners if result.status == "ok"]
    assert ranks.returncode == 0
    assert output == f"{len(used)} steps accepted, {steps - len(used)} skipped\n"
    assert used[:1] == [0] and len(used) > 1
    expected = list(drifted(steps))
    for step in used:
        whole, blob = expected[step], blobs[step].value
        assert corners[step].time == 0.1 * step
        np.testing.assert_allclose(corners[step].value, whole[15:70:3, 5:40:2], rtol=1e-12)
        assert blob.count == np.count_nonzero(whole > 0.1)
        np.testing.assert_allclose([blob.peak, whole[blob.index]], whole.max(), rtol=1e-12)
