"""Imported last by the process that members' processes are forked from, so that they share all of this."""

import gc
from importlib import import_module
from importlib.util import find_spec

for name in "tailrace.pool.roles", "tailrace.net.stream.certificates", "filelock":
    import_module(name)
if find_spec("xarray") and find_spec("zarr"):
    for name in "keeper", "recorder", "datasets":
        import_module(f"tailrace.recording.{name}")
gc.freeze()  # A collection in a copy would write to the pages of all that is imported.
