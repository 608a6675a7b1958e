"""What the ranks put. It follows from a step's salt, so the judge can work it out again.

`rank.c` and `rank.f90` have the same formulas.
"""

import numpy as np

ROWS = 240
PATTERN = 61
"""The field repeats after this many columns, which keeps the judge's work small."""


def field(salt: int, repeats: int = 1, rows: range = range(ROWS)) -> np.ndarray:
    row, column = np.array(rows)[:, None], np.arange(PATTERN)
    return np.tile(((row * 31 + column * 17 + salt * (row % 7 + 1)) % 1009).astype("f4"), repeats)


def particles(salt: int, first: int, count: int) -> dict[str, np.ndarray]:
    ids = np.arange(first, first + count, dtype="i8")
    return {"id": ids, "x": ((ids * 13 + salt) % 1000).astype("f8")}
