"""Virtual arrays, and the compiler from them to the workers' programs."""

from tailrace.graph import functions
from tailrace.graph.api.array import VirtualArray, scan, source
from tailrace.graph.api.foreign import without_copies
from tailrace.graph.api.reactions import Analysis, capture, steer
from tailrace.graph.compile.compiler import compile_job
from tailrace.graph.compile.contract import Contract
from tailrace.graph.dask.chunks import chunk_starts, map_chunks, reduce_chunks, reduce_groups
from tailrace.graph.ir.origins import Origin
from tailrace.graph.ir.turnover import with_turnover

__all__ = [
    "Analysis",
    "Contract",
    "Origin",
    "VirtualArray",
    "capture",
    "chunk_starts",
    "compile_job",
    "functions",
    "map_chunks",
    "reduce_chunks",
    "reduce_groups",
    "scan",
    "source",
    "steer",
    "with_turnover",
    "without_copies",
]
