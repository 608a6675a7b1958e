"""The environment in which programs find the ADIOS2 engine."""

import pytest

from tests.cluster.native import BARE, need_to_link
from tests.cluster.native.engine import plugin_variable


@pytest.fixture(scope="module")
def environment(tmp_path_factory):
    need_to_link("c++")
    home = str(tmp_path_factory.mktemp("home"))  # ADIOS2 crashes without one.
    return BARE | plugin_variable() | {"HOME": home, "OPENBLAS_NUM_THREADS": "1"}
