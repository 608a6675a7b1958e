"""The parameters of the ADIOS2 engine."""

import os
from unittest import mock

import pytest

from tailrace.native.engine.settings import matches, read_settings


def test_only_a_star_has_a_meaning_in_a_list():
    assert matches("node[0]/values", "node[0]/values")
    assert matches("node[0]/values", "u, no*[0]")
    assert not matches("node0/values", "node[0]")
    assert not matches("ux", "u?, u., u")


def test_a_launcher_that_is_not_in_the_table_still_tells_the_rank():
    with mock.patch.dict(os.environ, {"PMI_RANK": "1", "PMI_SIZE": "2", "PMI_FD": "5"}, clear=True):
        settings = read_settings({"Address": "run.json"})
    assert (settings.rank, settings.ranks) == (1, 2)
    with (
        mock.patch.dict(os.environ, {"PMIX_RANK": "1"}, clear=True),
        pytest.raises(ValueError, match="Ranks"),
    ):
        read_settings({"Address": "run.json"})
