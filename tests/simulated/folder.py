"""The leadership log's files in memory, with the habits of NFS."""

import random
from pathlib import Path

from tailrace.scheduler.leadership.folder import LogFolder

NO_SPACE = OSError(28, "No space left on device")
LOG_EPOCHS = 1 << 24
"""More epochs than a simulated log ever uses."""
LOG_FAULTS = ["is_full", "is_over_quota", "paused"]


def set_log_fault(world, fault, is_on):
    setattr(world.files if fault == "paused" else world.folder, fault, is_on)


class MemoryFolder(LogFolder):
    """Listings may lack the latest names, and a link that has worked may report that its name exists."""

    def __init__(self):
        super().__init__(Path("contact.json"))
        self.files = {}
        self.is_full = False
        self.is_over_quota = False
        """Unlike a full disk, that shows only in a write."""
        self.writes = 0
        self._rng = random.Random(0)

    def list_numbers(self):
        return sorted(self.files)[: self._rng.choice([None, None, -1, -3])] or list(self.files)

    def read_file(self, number):
        return self.files.get(number)

    def link_file(self, number, content):
        self.try_write()
        if self.files.setdefault(number, content) is not content or self._rng.random() < 0.3:
            raise FileExistsError

    def empty_file(self, number):
        if number in self.files:
            self.files[number] = b""

    def check_writable(self):
        if self.is_full:
            raise self._unwritable(NO_SPACE)

    def try_write(self):
        self.writes += 1
        if self.is_full or self.is_over_quota:
            raise self._unwritable(NO_SPACE)
