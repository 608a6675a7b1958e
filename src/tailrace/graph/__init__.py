"""Virtual arrays, and the compiler from them to the workers' programs."""

from tailrace.graph import functions
from tailrace.graph.array import VirtualArray, scan, source
from tailrace.graph.chunks import chunk_starts, map_chunks, reduce_chunks, reduce_groups
from tailrace.graph.compiler import compile_job
from tailrace.graph.contract import Contract
from tailrace.graph.foreign import without_copies
from tailrace.graph.origins import Origin
from tailrace.graph.reactions import Analysis, capture, steer
from tailrace.graph.turnover import with_turnover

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
