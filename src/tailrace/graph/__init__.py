"""Virtual arrays, and the compiler from them to the workers' programs.

Each subpackage imports only those before it:
`templates`, `ir`, `blockwise`, `rules`, `dask`, `api`, `functions`, `compile`.
"""

from tailrace.graph import functions
from tailrace.graph.api.array import VirtualArray, scan
from tailrace.graph.api.reactions import Analysis, capture, steer
from tailrace.graph.api.sources import source
from tailrace.graph.compile.compiler import compile_job
from tailrace.graph.compile.contract import Contract
from tailrace.graph.dask.chunks import chunk_starts, map_chunks, reduce_chunks, reduce_groups, with_turnover
from tailrace.graph.ir.origins import Origin
from tailrace.graph.rules.foreign import without_copies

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
