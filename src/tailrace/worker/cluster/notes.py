"""How a new worker makes itself known while the scheduler is away: by a hidden note beside the contact file.

Workers that are told to stop would otherwise see nobody who stays, and leave with the only copies. A note
only says whom to ask, so one that its writer has left behind holds nobody up. A worker may have been
given a copy of the file, or `tcp://`, so there are also notes beside the file that the scheduler wrote.
"""

import asyncio
import glob
import os
import threading
from collections.abc import Callable
from concurrent.futures import Future
from contextlib import suppress
from pathlib import Path
from typing import TypeVar

import msgspec

from tailrace.errors import ClusterError
from tailrace.net import contact
from tailrace.net.locator import READ_PATIENCE_S
from tailrace.protocol.control.placement import Member

T = TypeVar("T")


class Note(msgspec.Struct, frozen=True):
    member: Member
    epoch: int
    """That of the contact file, which names the scheduler that the worker has failed to reach."""


class Notes:
    def __init__(self, contact_file: str, member: Member) -> None:
        self._contact_file, self._member = contact_file, member
        self._posted: int | None = None

    async def post(self, epoch: int) -> None:
        if epoch != self._posted:
            self._posted = epoch
            # The worker may know only an old copy of this file.
            if found := await _attempt(lambda: contact.read(self._contact_file)):
                epoch = max(epoch, found.epoch)
            await _attempt(lambda: contact.write(self._path(self._member.id), Note(self._member, epoch)))

    async def withdraw(self) -> None:
        if self._posted is not None:
            self._posted = None
            await _attempt(lambda: self._path(self._member.id).unlink())

    async def read(self, epoch: int) -> list[Member]:
        """Returns the workers that wait for the successor of this epoch's scheduler."""
        return [note.member for note in await _attempt(self._read_all) or () if note.epoch == epoch]

    def _read_all(self) -> list[Note]:
        notes = []
        for path in map(Path, glob.glob(f"{glob.escape(str(self._path('')))}*")):
            with suppress(OSError, msgspec.DecodeError):
                if path.lstat().st_uid == os.getuid():
                    notes.append(msgspec.json.decode(path.read_bytes(), type=Note))
        return notes

    def _path(self, member_id: str) -> Path:
        file = Path(self._contact_file).resolve()
        return file.with_name(f".{file.name}.waiting.{member_id}")


async def _attempt(work: Callable[[], T]) -> T | None:
    """Works in a daemon thread, so that a stalled or read-only file system holds up nothing."""
    outcome = Future[T | None]()
    outcome.set_running_or_notify_cancel()

    def run() -> None:
        try:
            outcome.set_result(work())
        except (OSError, ClusterError):
            outcome.set_result(None)

    threading.Thread(target=run, name="tailrace-notes", daemon=True).start()
    with suppress(TimeoutError):
        return await asyncio.wait_for(asyncio.wrap_future(outcome), READ_PATIENCE_S)
    return None
