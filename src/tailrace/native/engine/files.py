"""Refuses a sequence of plain files that can be read in two ways. journal/engine-files.md has the options."""

from collections import deque

from tailrace.native.engine.settings import Settings

REMEMBERED_FILES = 64
"""A program may write a file for each of millions of steps."""


class FileSequence:
    """The files of one output that have had a step."""

    def __init__(self) -> None:
        self._paths: deque[str] = deque(maxlen=REMEMBERED_FILES)
        self._settings: Settings | None = None
        """Each opening of a file has an object of its own."""
        self._changes_first_step = False
        self.has_jumped = False
        """Whether some file has stated a step that was not the next one."""

    def add_step(self, settings: Settings, path: str, appends: bool, number: int) -> None:
        """Raises ValueError if the step, which would get this number, may not belong behind the others."""
        before, self._settings = self._settings, settings
        if settings is before:
            return
        if appends and not settings.output and path in self._paths and path != self._paths[-1]:
            raise ValueError(
                f"one IO appends to {path} again after {self._paths[-1]}, so they may be two outputs, "
                "whose steps so far are mixed: give each its own IO, or set Output if they are one"
            )
        extends_file = appends and bool(path) and path in self._paths and not self.has_jumped
        if path:
            self._paths.append(path)
        if before and settings.first_step != before.first_step:
            self._changes_first_step = True
        elif self._changes_first_step and not extends_file and settings.first_step not in (None, number):
            raise ValueError(
                f"FirstStep is still {settings.first_step}, so this file may go back to that step, or go on "
                f"at {number}: a program that changes FirstStep must give each file a new one"
            )
