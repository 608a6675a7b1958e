import gc
import subprocess
from contextlib import ExitStack

import pytest

import tailrace
from tests.promises.harness.company import Company
from tests.promises.harness.network import Network
from tests.promises.harness.run import Run
from tests.system import lacking, need


@pytest.fixture(autouse=True)
def _without_earlier_tests_objects():
    """The garbage collector runs in timed calls too. It walks this test's objects, and not the suite's."""
    gc.freeze()
    yield
    gc.unfreeze()


@pytest.fixture
def stack():
    with ExitStack() as stack:
        yield stack


@pytest.fixture
def running(stack, tmp_path):
    """Starts a local cluster and a run on it, and returns them once results flow."""

    def start(*options, workers=3, **settings):
        cluster = stack.enter_context(tailrace.LocalCluster(workers=workers, **settings))
        run = stack.enter_context(Run(cluster.address, tmp_path / "run"))
        run.start(workers, *options)
        return cluster, run

    return start


@pytest.fixture
def network(stack):
    need("unshare")
    if subprocess.run(["unshare", "--net", "--mount", "true"], capture_output=True).returncode:
        lacking("root, to make network namespaces")
    need("ip", "nft", "tc")
    return stack.enter_context(Network())


@pytest.fixture(scope="module")
def cluster():
    """For the tests of a file that leave its workers as they found them."""
    with tailrace.LocalCluster(workers=2) as cluster:
        yield cluster


@pytest.fixture
def company(cluster, tmp_path):
    with Company(cluster.address, tmp_path / "run") as company:
        yield company


@pytest.fixture
def gate(tmp_path):
    """A file that keeps `gated` analyses hanging until the test removes it, or ends."""
    (path := tmp_path / "gate").touch()
    yield path
    path.unlink(missing_ok=True)
