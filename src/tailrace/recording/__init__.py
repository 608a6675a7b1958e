"""Results on disk, in a directory that the analyst names. Writing and reading need the `tables` extra.

`manifest.py` describes the directory, and `stores.py` the Zarr store of each analysis. `store/` appends
rows to one store, and `recorder.py` fills them from the jobs that `keeper.py` follows.
"""

from typing import Literal, TypeAlias

from tailrace.recording.reading import open_results

Until: TypeAlias = Literal["closed", "ended", "stopped", "cancelled"]
"""What ends `tailrace submit --keep`."""

__all__ = ["Until", "open_results"]
