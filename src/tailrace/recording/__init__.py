"""Results on disk, in a directory that the analyst names. Writing and reading need the `tables` extra.

`manifest.py` describes the directory, and `stores.py` the Zarr store of each analysis. `archive.py` appends
rows to one store, and `recorder.py` fills them all from a job.
"""

from tailrace.recording.reading import open_results

__all__ = ["open_results"]
