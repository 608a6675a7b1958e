from typing import Any

def run(pieces: list[list[tuple[Any, ...]]], threads: int, /) -> list[tuple[int, int]]:
    """Runs each piece's passes by turns, without the GIL. Returns each pass' flags and nanoseconds.

    A pass is the address of a kernel, its places, and some arrays. The places are two int64 for each of the
    kernel's arrays: the position of one of those given, and an offset from its first element.
    A pass that takes several calls also has a buffer for its state, and the elements at which this call
    starts and stops. One that stops at -1 is finished.
    """
