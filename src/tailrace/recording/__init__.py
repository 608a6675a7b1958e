"""Results on disk, in a directory that the analyst names. Writing and reading need the `tables` extra.

`manifest.py` describes the directory, `archive.py` the Zarr store of each analysis, and `recorder.py` fills
them from a job.
"""

from tailrace.recording.reading import open_results

__all__ = ["open_results"]
