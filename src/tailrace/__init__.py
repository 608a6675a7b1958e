"""Live analysis of a running parallel simulation.

The public names load on first use, so that a rank never imports Dask.
"""

from importlib import import_module
from typing import TYPE_CHECKING

__version__ = "0.9.0"

if TYPE_CHECKING:
    from tailrace import analyses as analyses
    from tailrace.analyses.alerts import alert as alert
    from tailrace.analyses.averages import time_average as time_average
    from tailrace.analyses.derivatives import derivative as derivative
    from tailrace.analyses.pca.api import incremental_pca as incremental_pca
    from tailrace.analyses.spectra import spectrum as spectrum
    from tailrace.analyses.statistics import time_statistics as time_statistics
    from tailrace.bridge import Bridge as Bridge
    from tailrace.bridge.particles.declaration import Particles as Particles
    from tailrace.client import Capture as Capture
    from tailrace.client import Client as Client
    from tailrace.client import Job as Job
    from tailrace.client import Result as Result
    from tailrace.client.captures.files import open_capture as open_capture
    from tailrace.errors import CaptureLost as CaptureLost
    from tailrace.errors import ClusterError as ClusterError
    from tailrace.errors import JobRefused as JobRefused
    from tailrace.errors import ResultsMissed as ResultsMissed
    from tailrace.executor.copies.ownership import import_on_workers as import_on_workers
    from tailrace.executor.own_code.noise import noise as noise
    from tailrace.graph import VirtualArray as VirtualArray
    from tailrace.graph import capture as capture
    from tailrace.graph import chunk_starts as chunk_starts
    from tailrace.graph import map_chunks as map_chunks
    from tailrace.graph import reduce_chunks as reduce_chunks
    from tailrace.graph import reduce_groups as reduce_groups
    from tailrace.graph import scan as scan
    from tailrace.graph import steer as steer
    from tailrace.graph import with_turnover as with_turnover
    from tailrace.graph import without_copies as without_copies
    from tailrace.local import LocalCluster as LocalCluster
    from tailrace.offline import evaluate as evaluate
    from tailrace.pool.api import Pool as Pool
    from tailrace.pool.local import LocalPool as LocalPool
    from tailrace.protocol.arrays.declaration import Block as Block
    from tailrace.recording import open_results as open_results

_MODULES = {
    "alert": "analyses.alerts",
    "derivative": "analyses.derivatives",
    "incremental_pca": "analyses.pca.api",
    "Bridge": "bridge",
    "Client": "client",
    "Job": "client",
    "Result": "client",
    "ClusterError": "errors",
    "JobRefused": "errors",
    "ResultsMissed": "errors",
    "VirtualArray": "graph",
    "scan": "graph",
    "steer": "graph",
    "capture": "graph",
    "Capture": "client",
    "CaptureLost": "errors",
    "chunk_starts": "graph",
    "map_chunks": "graph",
    "reduce_chunks": "graph",
    "reduce_groups": "graph",
    "with_turnover": "graph",
    "without_copies": "graph",
    "import_on_workers": "executor.copies.ownership",
    "noise": "executor.own_code.noise",
    "time_average": "analyses.averages",
    "time_statistics": "analyses.statistics",
    "spectrum": "analyses.spectra",
    "evaluate": "offline",
    "LocalCluster": "local",
    "Pool": "pool.api",
    "LocalPool": "pool.local",
    "Block": "protocol.arrays.declaration",
    "Particles": "bridge.particles.declaration",
    "open_capture": "client.captures.files",
    "open_results": "recording",
}
__all__ = list(_MODULES)


def __getattr__(name: str) -> object:
    if name == "analyses":  # It has the types of the built-in analyses' values.
        return import_module("tailrace.analyses")
    if name not in _MODULES:
        raise AttributeError(f"module 'tailrace' has no attribute {name!r}")
    return getattr(import_module(f"tailrace.{_MODULES[name]}"), name)


def __dir__() -> list[str]:
    return __all__
