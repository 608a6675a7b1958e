"""The only module that uses Dask's private names, or knows that Dask has two kinds of array.

Dask's `array.query-planning` setting decides, when `dask.array` is first imported, whether `da.Array` holds a
graph of tasks or an expression that yields one. An analyst's function gets the kind that was configured.
"""

import operator
import sys
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from functools import cache, partial
from importlib import import_module
from string import ascii_letters
from threading import get_ident
from types import ModuleType
from typing import Any, NamedTuple, TypeAlias

import dask.array as da
import numpy as np
from dask._expr import ProhibitReuse
from dask._task_spec import NestedContainer, convert_legacy_graph
from dask.array.routines import _block_hist
from dask.core import flatten
from dask.delayed import Delayed
from dask.highlevelgraph import HighLevelGraph
from dask.task_spec import Alias, GraphNode, Task

from tailrace.executor.copies.installed.named_files import NamedFiles
from tailrace.executor.copies.taking import Copy
from tailrace.executor.kernels.samples.statistics import block_histogram

Chunks: TypeAlias = tuple[tuple[int, ...], ...]

QUERY_PLANNING = da.array_expr_enabled()

if QUERY_PLANNING:
    from dask.array._array_expr._expr import unify_chunks_expr
    from dask.array._array_expr._io import IO

    class _FromTasks(IO):
        """An array expression made of ready tasks.

        Dask's own `FromGraph` would pickle them all to name it.
        """

        _parameters = ["tasks", "_meta", "chunks", "own_name"]

        @property
        def _name(self) -> Any:
            return self.operands[3]

        @property
        def _meta(self) -> Any:
            return self.operands[1]

        def _layer(self) -> dict[Any, Any]:
            return dict(self.operands[0])


class Slicing(NamedTuple):
    source: Any
    cut: tuple[slice, ...]


class ChunkSize(NamedTuple):
    shape: tuple[int, ...]
    """The shape of the array's largest chunk."""
    itemsize: int


@contextmanager
def explaining_gaps() -> Iterator[None]:
    """Adds advice to the NotImplementedError, often empty, that much of `dask.array` raises under query
    planning, and to the TypeError of an array that meets a `Delayed`.
    """
    try:
        yield
    except TypeError as error:
        if not str(error).startswith("Delayed objects of unspecified length"):
            raise
        raise TypeError(
            "a Python object arrives as a Delayed, whose shape Dask does not know: give it one before it is "
            "passed in, as in fired.apply(np.asarray, shape=(), dtype=bool)"
        ) from error
    except NotImplementedError as error:
        if not QUERY_PLANNING:
            raise
        raise NotImplementedError(
            f"{error} Dask cannot do this yet with its array.query-planning setting on: start Python with "
            "DASK_ARRAY__QUERY_PLANNING=False, or use NumPy code through dask.delayed".lstrip()
        ) from error


@contextmanager
def sparing_classes() -> Iterator[None]:
    """On this thread, Dask names a task without loading the pickle of its function.

    Loading that would replace the methods of a script's class with copies that never see a variable change.
    """
    tokens: Any = import_module("dask.tokenize")
    before, thread = tokens._normalize_pickle, get_ident()

    def normalize(value: Any) -> Any:
        return Copy([value], "a value", files=NamedFiles()).digest if get_ident() == thread else before(value)

    tokens._normalize_pickle = normalize
    try:
        yield
    finally:
        tokens._normalize_pickle = before


@contextmanager
def trying_copies(for_trial: Callable[[Any], Any]) -> Iterator[None]:
    """Dask calls a function on made-up blocks to learn its result's type. On this thread it calls a stand-in.

    Otherwise the call's copy would hold what the trial has left, such as a memo for a block of one element.
    """
    thread = get_ident()

    def trial(dasks: Callable[..., Any], function: Any, /, *args: Any, **options: Any) -> Any:
        return dasks(for_trial(function) if get_ident() == thread else function, *args, **options)

    with ExitStack() as restoring:
        for module, name, dasks in _trial_functions():
            restoring.callback(setattr, module, name, getattr(module, name))
            setattr(module, name, partial(trial, dasks))
        yield


@contextmanager
def ordering_contractions() -> Iterator[None]:
    """Dask's `einsum` builds the same tasks in every process. By itself it takes its letters from sets."""
    einsums: Any = import_module("dask.array.einsumfuncs")
    parse, blockwise = einsums.parse_einsum_input, einsums.blockwise

    def with_letters_in_order(operands: Any) -> tuple[str, str, Any]:
        inputs, output, arrays = parse(operands)
        letters = dict(zip(map(ord, dict.fromkeys(filter(str.isalpha, inputs))), ascii_letters, strict=False))
        return inputs.translate(letters), output.translate(letters), arrays

    def with_axes_in_order(function: Any, axes: tuple[str, ...], *args: Any, **options: Any) -> Any:
        kept = len(axes) - options["ncontract_inds"]
        return blockwise(function, (*axes[:kept], *sorted(axes[kept:])), *args, **options)

    einsums.parse_einsum_input, einsums.blockwise = with_letters_in_order, with_axes_in_order
    try:
        yield
    finally:
        einsums.parse_einsum_input, einsums.blockwise = parse, blockwise


@cache
def _trial_functions() -> list[tuple[ModuleType, str, Callable[..., Any]]]:
    """Several of Dask's modules import them by name."""
    modules = [module for name, module in sys.modules.copy().items() if name.startswith("dask.array.")]
    names = "compute_meta", "apply_infer_dtype"
    return [
        (module, name, vars(module)[name]) for module in modules for name in names if name in vars(module)
    ]


def graph_of(name: str, tasks: Mapping[Any, Any], inputs: Iterable[Any]) -> HighLevelGraph:
    """The inputs' graphs, and the tasks as a further layer.

    Dask would name an expression's layer by the `id` of its array. A later array can get the same `id`, and
    its layer would then replace the first. So each expression becomes a layer under its own name.
    """
    layered: list[Any] = [
        Delayed(
            collection.name,
            HighLevelGraph.from_collections(collection.name, collection.dask),
            layer=collection.name,
        )
        if QUERY_PLANNING and isinstance(collection, da.Array)
        else collection
        for collection in inputs
    ]
    return HighLevelGraph.from_collections(name, tasks, layered)


def array_of(
    name: str, tasks: Mapping[Any, Any], inputs: Sequence[Any], chunks: Chunks, dtype: np.dtype[Any]
) -> da.Array:
    """The array whose chunks are the tasks `(name, *position)`, which may refer to the inputs' keys."""
    graph = graph_of(name, tasks, inputs)
    meta = np.empty((0,) * len(chunks), dtype)
    if QUERY_PLANNING:
        expression = _FromTasks(graph.to_dict(), meta, chunks, name, _determ_token=name)  # type: ignore[no-untyped-call]
        return da.Array(expression)  # type: ignore[call-arg]
    return da.Array(graph, name, chunks, meta=meta)


def keys_of(collection: Any) -> list[Any]:
    """The keys of an array's chunks in C order, or the one key of a Delayed."""
    return list(flatten(collection.__dask_keys__()))


def snapshot(array: Any) -> Any:
    """The array as it is now, whatever is later assigned to its elements."""
    return da.Array(array.expr.lower_completely()) if QUERY_PLANNING else array.copy()  # type: ignore[call-arg]


def unify_chunks(*labelled: Any) -> list[da.Array]:
    """Each array is followed by labels for its axes. Axes with the same label get the same chunks."""
    if not QUERY_PLANNING:
        return list(da.unify_chunks(*labelled)[1])
    expressions = [getattr(item, "expr", item) for item in labelled]
    return [da.Array(expression) for expression in unify_chunks_expr(*expressions)[1]]  # type: ignore[call-arg]


def is_tuple(node: Task) -> bool:
    """Whether the task only gathers its arguments into a tuple."""
    return isinstance(node, NestedContainer) and node.klass is tuple


def nodes_of(collections: Iterable[Any]) -> dict[Any, GraphNode | Slicing]:
    """All the tasks behind some collections, by key.

    Passing an array to `delayed` copies its whole graph under new keys. Here the copies become aliases.
    """
    graph = {key: node for layer in _layers(collections).values() for key, node in layer.items()}
    # Dask's conversion would try each slice as a key, which takes most of the time for `map_overlap`.
    slicings = {key: Slicing(*node[1:]) for key, node in graph.items() if _is_slicing(node, graph)}
    others = {key: node for key, node in graph.items() if key not in slicings}
    nodes: dict[Any, GraphNode | Slicing] = {**convert_legacy_graph(others, graph), **slicings}
    for key, node in list(nodes.items()):
        original = key
        while isinstance(node, Task) and node.func is ProhibitReuse._identity:
            node, original = node.args[0], _without_suffix(original)
        if isinstance(node, Task) and node.func is _block_hist:
            nodes[key] = node = Task(key, block_histogram, *node.args)
        if original is not key:
            nodes.setdefault(original, node)
            nodes[key] = Alias(key, original)
    return nodes


def _is_slicing(node: Any, graph: Mapping[Any, Any]) -> bool:
    """Whether the node is a tuple in Dask's older form that takes slices of another node."""
    return (
        type(node) is tuple
        and len(node) == 3
        and node[0] is operator.getitem
        and type(node[1]) is type(node[2]) is tuple
        and {*map(type, node[2])} == {slice}
        and {*map(type, node[1])} <= {str, int}
        and node[1] in graph
    )


def chunk_sizes(collections: Sequence[Any]) -> dict[str, ChunkSize]:
    """By name, for the arrays behind some collections whose chunks Dask knows."""
    if QUERY_PLANNING:
        arrays = [collection for collection in collections if not isinstance(collection, Delayed)]
        found = {part.name: (part.chunksize, part.dtype) for array in arrays for part in array.expr.walk()}
    else:
        notes = {name: layer.collection_annotations or {} for name, layer in _layers(collections).items()}
        found = {
            name: (note["chunksize"], note["dtype"]) for name, note in notes.items() if "chunksize" in note
        }
    return {
        name: ChunkSize(shape, np.dtype(dtype).itemsize)
        for name, (shape, dtype) in found.items()
        if not np.isnan(shape).any()
    }


def _layers(collections: Iterable[Any]) -> Mapping[str, Any]:
    return graph_of("", {}, collections).layers


def _without_suffix(key: Any) -> Any:
    return (_without_suffix(key[0]), *key[1:]) if isinstance(key, tuple) else key.rpartition("-")[0]


def global_generators() -> list[Any]:
    """The generators behind `da.random.normal` and its kin, once one of those has been called."""
    return [*getattr(da.random, "_cached_states", {}).values()]
