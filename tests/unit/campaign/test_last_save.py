"""The recorder's last save, on a disk that stays full."""

import errno

import pytest

from tailrace.recording import keeper
from tests.system import eventually


@pytest.mark.xfail(strict=True, raises=OSError, reason="bug 1656")
def test_the_last_save_is_tried_until_the_disk_has_room(monkeypatch):
    monkeypatch.setattr(keeper, "LONGEST_RETRY_S", 0.0)
    monkeypatch.setattr(keeper.storage, "RETRY_S", 0.01)
    occasion = keeper._Occasion(1, "run", True, 2, 9, frozenset(), frozenset())
    saver, faults = keeper._Saver(), [OSError(errno.ENOSPC, "No space left on device")] * 3

    def save():
        if faults:
            raise faults.pop()

    def has_finished():
        saver.advance(occasion, save)
        return saver.has_finished(occasion)

    eventually(has_finished)
