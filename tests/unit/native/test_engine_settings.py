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


def test_the_regular_outputs_are_iteration_0_and_those_on_the_beat_from_the_first_on():
    given = {"Address": "run.json", "Rank": "0", "Ranks": "1", "FirstOutput": "29"}
    settings = read_settings(given | {"Interval": "10"})
    assert [n for n in range(40) if settings.is_regular(n)] == [0, 29, 39]
    assert [*map(settings.step_at, (0, 1, 19, 29, 30, 39, 40))] == [0, 3, 3, 3, 4, 4, 5]
    with pytest.raises(ValueError, match="FirstOutput needs Interval"):
        read_settings(given)
