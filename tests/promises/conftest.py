import os
from contextlib import ExitStack

import pytest

import tailrace
from tests.promises.network import Network
from tests.promises.run import Run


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
    if os.geteuid():
        pytest.skip("cutting links takes network namespaces, which only root can make")
    return stack.enter_context(Network())
