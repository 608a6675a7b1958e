"""One cluster for all the tests of a file that ask for it."""

import pytest

import tailrace


@pytest.fixture(scope="module")
def cluster():
    with tailrace.LocalCluster(workers=2) as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with tailrace.Client(cluster.address) as client:
        yield client
