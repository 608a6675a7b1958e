"""Text for the terminal. Names and reasons come from users, so they pass through `plain`."""

import logging
import os
import sys
from contextlib import suppress


def plain(text: object) -> str:
    """One line, with control characters spelled out so that a terminal cannot obey them."""
    return "".join(char if char.isprintable() else repr(char)[1:-1] for char in str(text))


def say(text: object) -> None:
    print(plain(text), flush=True)


def say_if_possible(text: object) -> None:
    """It passes by the buffer, in which a line that cannot be written would stay and fail the exit too."""
    with suppress(OSError):
        os.write(1, f"{plain(text)}\n".encode(sys.stdout.encoding if sys.stdout else "utf-8", "replace"))


def note(text: object) -> None:
    """For people. Standard output stays free for what a script reads."""
    print(plain(text), file=sys.stderr, flush=True)


def duration(seconds: float) -> str:
    return f"{seconds * 1000:.1f} ms" if seconds < 1 else f"{seconds:.1f} s"


class _PlainFormatter(logging.Formatter):
    def formatMessage(self, record: logging.LogRecord) -> str:
        return plain(super().formatMessage(record))


def log_as(role: str, level: int = logging.INFO) -> None:
    handler = logging.StreamHandler()
    handler.setFormatter(_PlainFormatter(f"%(asctime)s {role}: %(message)s", "%Y-%m-%d %H:%M:%S"))
    logging.basicConfig(handlers=[handler], force=True)
    logging.getLogger("tailrace").setLevel(level)
