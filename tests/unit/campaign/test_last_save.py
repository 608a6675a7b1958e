"""The recorder's last save, while it keeps failing."""

import errno
from types import SimpleNamespace

import pytest

from tailrace import ClusterError
from tailrace.client import saving
from tailrace.recording import keeper
from tests.system import eventually

OCCASION = keeper._Occasion(1, "run", True, False, 0, 2, 9, frozenset(), frozenset(), frozenset())


def finish_despite(fault, monkeypatch):
    monkeypatch.setattr(keeper, "LONGEST_RETRY_S", 0.0)
    monkeypatch.setattr(keeper.storage, "RETRY_S", 0.01)
    saver, faults = keeper._Saver(), [fault] * 3

    def save():
        if faults:
            raise faults.pop()

    def has_finished():
        saver.advance(OCCASION, save)
        return saver.has_finished(OCCASION)

    eventually(has_finished)
    assert saver.has_saved(OCCASION) and not faults


@pytest.mark.parametrize(
    "fault", [OSError(errno.ENOSPC, "No space left on device"), saving.DiskError("full")]
)
def test_the_last_save_is_tried_until_the_disk_has_room(monkeypatch, fault):
    finish_despite(fault, monkeypatch)


@pytest.mark.parametrize("fault", [OSError(errno.EACCES, "Permission denied"), ClusterError("not shared")])
def test_the_last_save_is_given_up_for_any_other_error(monkeypatch, fault):
    with pytest.raises(type(fault)):
        finish_despite(fault, monkeypatch)


def test_a_recorder_that_hurries_does_not_sit_out_a_long_pause(monkeypatch):
    clock = SimpleNamespace(now=0.0)
    monkeypatch.setattr(keeper, "time", SimpleNamespace(monotonic=lambda: clock.now))
    saver, tries = keeper._Saver(), []

    def save():
        tries.append(clock.now)
        raise saving.DiskError("full")

    for second in range(45):
        clock.now = second
        if second >= 40:
            saver.hurry()
        for _ in range(2):
            saver.advance(OCCASION, save)
            if saver.task:
                saver.task.join()
    assert tries == [0, 1, 3, 7, 15, 31, 41, 42, 43, 44]
