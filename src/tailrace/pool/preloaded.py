"""Imported last by the process that members' processes are forked from, so that they share all of this."""

import ctypes
import gc
from importlib import import_module
from importlib.util import find_spec

from tailrace.net.stream import tls

MODULES = ["tailrace.pool.roles", "filelock", "encodings.idna", "multiprocessing.popen_forkserver"]
MODULES += ["tailrace.analyses.logged", "tailrace.graph.rules.empty_steps"]
MODULES += ["tailrace.executor.kernels.running_means"]
if find_spec("xarray") and find_spec("zarr"):
    MODULES += [f"tailrace.recording.{name}" for name in ("keeper", "recorder", "datasets")]
FILLER_BYTES = 1 << 20

for name in MODULES:
    import_module(name)
tls.context_for("", "", True)  # The libraries set themselves up at their first use.
gc.freeze()  # A collection in a copy would write to the pages of all that is imported.

# This uses up the C heap's small holes. A copy that filled one would get a whole page of its own for it.
malloc = ctypes.CDLL(None).malloc
for size_bytes in 4096, 1024, 256, 64, 24:
    for _ in range(FILLER_BYTES // size_bytes):
        malloc(size_bytes)
