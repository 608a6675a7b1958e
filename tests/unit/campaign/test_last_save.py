"""The recorder's last save, while it keeps failing."""

import errno

import pytest

from tailrace import ClusterError
from tailrace.client import saving
from tailrace.recording import keeper
from tests.system import eventually


def finish_despite(fault, monkeypatch):
    monkeypatch.setattr(keeper, "LONGEST_RETRY_S", 0.0)
    monkeypatch.setattr(keeper.storage, "RETRY_S", 0.01)
    occasion = keeper._Occasion(1, "run", True, False, 0, 2, 9, frozenset(), frozenset(), frozenset())
    saver, faults = keeper._Saver(), [fault] * 3

    def save():
        if faults:
            raise faults.pop()

    def has_finished():
        saver.advance(occasion, save)
        return saver.has_finished(occasion)

    eventually(has_finished)
    assert saver.has_saved(occasion) and not faults


@pytest.mark.parametrize(
    "fault", [OSError(errno.ENOSPC, "No space left on device"), saving.DiskError("full")]
)
def test_the_last_save_is_tried_until_the_disk_has_room(monkeypatch, fault):
    finish_despite(fault, monkeypatch)


@pytest.mark.parametrize("fault", [OSError(errno.EACCES, "Permission denied"), ClusterError("not shared")])
def test_the_last_save_is_given_up_for_any_other_error(monkeypatch, fault):
    with pytest.raises(type(fault)):
        finish_despite(fault, monkeypatch)
