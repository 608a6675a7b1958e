"""Fixtures that the stories of memory share."""

import copy

import pytest

from tailrace.scheduler.placement import memory_plan


@pytest.fixture
def without_spare_cover(monkeypatch):
    """As on many workers, neither `submit` nor a backup gains anything from the room for cover."""

    def always_covered(loads, sizes, copies, of_ranks=memory_plan._Loads.of_ranks):
        loads = copy.copy(loads)
        loads.with_cover = True
        return of_ranks(loads, sizes, copies)

    def all_used(*arguments, present_loads=memory_plan.present_loads):
        return (loads := present_loads(*arguments))._replace(room=0 * loads.room)

    monkeypatch.setattr(memory_plan._Loads, "of_ranks", always_covered)
    monkeypatch.setattr(memory_plan, "present_loads", all_used)
