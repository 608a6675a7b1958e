"""The tests of a file that ask for a cluster share one."""

import pytest

import tailrace
from tailrace.bridge import api
from tests.system import PATIENCE_S


@pytest.fixture(scope="module")
def cluster():
    with tailrace.LocalCluster(workers=2) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with tailrace.Client(cluster.address) as client:
        yield client


@pytest.fixture
def patient_bridges(monkeypatch):
    """A bridge that decides to wait for its thread waits until that is done, however late it gets a core.

    The bridge also needs a long `put_timeout`. The real limits are tested in `unit/bridge/test_catch_up.py`.
    """
    for limit in ("CATCH_UP_S", "FIRST_CATCH_UP_S", "STEERING_CATCH_UP_S"):
        monkeypatch.setattr(api, limit, PATIENCE_S)
