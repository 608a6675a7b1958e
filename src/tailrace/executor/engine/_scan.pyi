from typing import Any

def run(pieces: list[list[tuple[int, bytes, list[Any]]]], threads: int, /) -> list[tuple[int, int]]:
    """Runs each piece's passes by turns, without the GIL. Returns each pass' flags and nanoseconds.

    A pass is the address of a kernel, its places, and some arrays. The places are two int64 for each of the
    kernel's arrays: the position of one of those given, and an offset from its first element.
    """
