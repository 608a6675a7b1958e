"""Virtual arrays, and the compiler from them to the workers' programs."""

from tailrace.graph import functions
from tailrace.graph.array import VirtualArray, scan, source
from tailrace.graph.compiler import compile_job
from tailrace.graph.contract import Contract
from tailrace.graph.origins import Origin

__all__ = ["Contract", "Origin", "VirtualArray", "compile_job", "functions", "scan", "source"]
