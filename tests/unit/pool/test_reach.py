"""When a machine calls itself cut off."""

import pytest
from msgspec.structs import replace

from tailrace.net import contact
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


def test_a_cut_that_heals_counts_no_longer(tmp_path):
    others = 2 * [PoolMachine("other", "", 2, 2, reaches_most=True)]
    with NetworkWatch(PoolFolder(tmp_path), "own", "127.0.0.1") as reach:
        verdicts = []
        for turn, reached in enumerate([0, 0, 2, 0, 0]):
            reach.judge(others, reached, turn * SILENT_S)
            verdicts.append(reach.is_cut_off)
    assert verdicts == [False, True, False, False, True]


def test_an_agent_is_reached_although_it_accepts_no_connection(tmp_path):
    pool, machine = PoolFolder(tmp_path), PoolMachine("", "", 2, 2)
    with NetworkWatch(pool, "own", "127.0.0.1") as own, NetworkWatch(pool, "other", "127.0.0.1") as other:
        for name, reach in ("own", own), ("other", other):
            pool.machine_file(name).parent.mkdir(parents=True, exist_ok=True)
            contact.write(pool.machine_file(name), replace(machine, name=name, address=reach.address))
        assert len(pool.machines()) == 2
        own.look()
        assert own.reaches_most
