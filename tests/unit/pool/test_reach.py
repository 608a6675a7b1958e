"""When a machine calls itself cut off."""

import pytest

from tailrace.pool.folder import SILENT_S, PoolFolder
from tailrace.pool.reach import NetworkWatch
from tailrace.pool.seating import PoolMachine


@pytest.mark.parametrize(
    ("others_reach_most", "reached", "is_cut_off"),
    [
        ([True, True], 0, True),
        ([True, False], 1, False),
        ([False, False], 0, False),
        ([False], 0, False),
        ([], 0, False),
        ([True, True, True, False], 1, True),
    ],
    ids=["it alone", "another", "all", "one of two", "the only one", "its rack"],
)
def test_only_the_smaller_side_of_a_lasting_cut_is_cut_off(tmp_path, others_reach_most, reached, is_cut_off):
    others = [PoolMachine("other", "", 2, 2, reaches_most=reaches) for reaches in others_reach_most]
    with NetworkWatch(PoolFolder(tmp_path), "own", "127.0.0.1") as reach:
        reach.judge(others, reached, 0)
        assert not reach.is_cut_off
        reach.judge(others, reached, SILENT_S)
        assert reach.is_cut_off == is_cut_off
