"""The calls that built a dict of analyses, so that they can be made again on other blocks.

A virtual array has its run's blocks built in, so after a redistribution it must be built anew. A recipe can
simply be run again, but the analyst who submitted a dict may be gone. So a client notes each public call on
its arrays, with a copy of the other arguments as they are on that line. A job takes the calls behind it along
as its *transcript*, which then serves as its recipe.

A `map` or a `scan` calls the analyst's function again when it is replayed. `meanings` checks that.
"""

import dataclasses
import pickle
import zlib
from collections.abc import Callable, Iterable, Mapping
from contextlib import suppress
from dataclasses import dataclass, field
from functools import partial
from importlib import import_module
from inspect import BoundArguments
from itertools import count
from math import prod
from operator import attrgetter
from typing import Any, NamedTuple, NoReturn, TypeAlias
from weakref import finalize

import numpy as np
from msgspec.structs import replace

from tailrace.campaign.identity import meanings
from tailrace.campaign.imports.imported_files import ImportedFiles
from tailrace.executor import failures, nested
from tailrace.executor.copies.taking import Copy
from tailrace.graph import Analysis, VirtualArray, compile_job
from tailrace.graph.api.reactions import as_reaction, streaming
from tailrace.graph.api.sources import sources
from tailrace.graph.ir.fields import TIME, Source
from tailrace.graph.ir.moving_windows import sources_behind
from tailrace.graph.rules.foreign import is_analysts
from tailrace.graph.rules.timeline import Timeline
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.restarts import kept_blocks
from tailrace.protocol.state import public_calls
from tailrace.protocol.wire import documents
from tailrace.protocol.wire.documents import Run

MOST_BYTES = 1 << 20
"""The largest transcript, once it is compressed. Unlike a large program, it goes to every worker."""
MOST_ARGUMENT_BYTES = 8 << 20
"""A call with larger arguments is not noted, since copying and compressing them would slow every submit."""
LAZY_BYTES = MOST_BYTES // 16
"""A call's room for values that it has yet to read from files. They are left out if all would not fit."""
RAISED = "building it again for the ranks' new blocks raised {}"
CHANGED = (
    "the function of its {} was called again for the ranks' new blocks, and has built something else than at "
    "first. Read files and the environment, and draw random numbers, outside that function"
)

_Origin: TypeAlias = "_Array | tuple[_Call, int]"
"""One of the simulation's arrays, or a call and the place of one of its results."""
_Key: TypeAlias = str | tuple[int, int]
"""The same within a transcript, which has the array's name or the call's number."""


class _ChangedError(Exception):
    """A call has another meaning than it had at first."""


@dataclass(frozen=True, eq=False)
class _Array:
    name: str
    run: Run


@dataclass(frozen=True, eq=False)
class _Call:
    module: str
    function: str
    arguments: Copy
    """Its positional and its keyword arguments, with a hole for each virtual array."""
    inputs: list[_Origin]
    """What fills those holes."""
    meaning: meanings.Meaning | None = None
    """What the analyst's function has built, if the call has run one."""
    is_exact: bool = True
    """False if some argument could not be copied as it was."""
    fault: str = ""
    """Why it cannot be made again, if it cannot."""
    lighter: Copy | None = None
    """The arguments with only samples of their lazy arrays, if they have the values of any."""
    number: int = field(default_factory=count().__next__)


class _Line(NamedTuple):
    """A `_Call` in a transcript."""

    number: int
    module: str
    function: str
    arguments: Any
    """A function that opens their copy, which may raise. In a line that `_opened` gives, the copy itself."""
    inputs: list[_Key]
    meaning: meanings.Meaning | None
    imports: list[str]


_origins: dict[int, _Origin] = {}
"""By the `id` of each living array or reaction that can be built again."""


def noted_arrays(run: Run, fixed_axes: set[str] | None = None) -> dict[str, VirtualArray]:
    """The run's arrays. The calls on them are noted, and so are those on the results."""
    public_calls.observe_by_default(_note_call)
    arrays = sources(run.id, run.layouts, fixed_axes)
    _note_arrays(arrays, run)
    return arrays


def noting_beside(
    observer: public_calls.Observer, arrays: Mapping[str, VirtualArray], run: Run
) -> public_calls.Observer:
    """An observer that does what the given one does, and also notes the calls on the run's arrays."""
    _note_arrays(arrays, run)
    return lambda name, arguments, call: observer(
        name, arguments, partial(_note_call, name, arguments, call, is_digested=True)
    )


def meanings_behind(analysis: Analysis) -> list[str]:
    """The digests of what the analyst's functions have built for it, if all of its calls were noted."""
    calls = _behind([_origins[id(analysis)]])[0] if id(analysis) in _origins else ()
    return [call.meaning.digest for call in sorted(calls, key=attrgetter("number")) if call.meaning]


def compile_dict(name: str, analyses: Mapping[str, Analysis], deadline_s: float | None) -> JobSpec:
    """Compiles a dict as its transcript will be compiled, so that the next leg finds its lags and windows."""
    return replace(compile_job(name, analyses, deadline_s, is_dict=True), transcript=transcript_of(analyses))


def transcript_of(analyses: Mapping[str, Analysis], *, is_recipe: bool = False) -> bytes:
    """It is empty if some call behind the analyses was not noted, or if it would be too large.

    A recipe's needs exact copies, since its replay must have the same definitions.
    """
    if not all(id(analysis) in _origins for analysis in analyses.values()):
        return b""
    results = {name: _origins[id(analysis)] for name, analysis in analyses.items()}
    calls = sorted(_behind(results.values())[0], key=attrgetter("number"))
    if is_recipe and not all(call.is_exact for call in calls):
        return b""
    if (transcript := _packed(calls, analyses, results)) or not any(call.lighter for call in calls):
        return transcript
    lighter = [dataclasses.replace(call, arguments=call.lighter or call.arguments) for call in calls]
    return _packed(lighter, analyses, results)


def _packed(calls: list[_Call], analyses: Mapping[str, Analysis], results: Mapping[str, _Origin]) -> bytes:
    lines = [
        _Line(
            call.number,
            call.module,
            call.function,
            _opener(call),
            [*map(_key, call.inputs)],
            call.meaning,
            call.arguments.imported_modules,
        )
        for call in calls
    ]
    keys = {
        name: (_key(origin), as_reaction(analyses[name]).array.timeline) for name, origin in results.items()
    }
    # Taking `x.coords` is no call, but it decides whether a step with a shift fails.
    fixed = {(read.layout.name, axis) for read in _sources(analyses.values()) for axis in read.fixed_axes}
    pickled = pickle.dumps((lines, keys, sorted(fixed)))
    packed = zlib.compress(pickled, 1) if len(pickled) <= 2 * MOST_ARGUMENT_BYTES else b""
    if not 0 < len(packed) <= MOST_BYTES:
        return b""
    return pickle.dumps((ImportedFiles({name for line in lines for name in line.imports}), packed))


def _opener(call: _Call) -> Callable[[], Any]:
    if call.fault:
        return partial(_fail, call.fault, 0)
    open_copy, packed = call.arguments.__reduce__()
    return partial(open_copy, *packed)


def install_modules(transcript: bytes) -> None:
    """Makes a process that is to replay it import the analyst's modules as they were at first."""
    pickle.loads(transcript)[0].install()


def with_changed_modules(transcript: bytes) -> list[str]:
    """The analyses that use a module which workers can no longer import as it was at first."""
    files, packed = pickle.loads(transcript)
    if not (changed := files.changed()):
        return []
    lines, results, _ = pickle.loads(zlib.decompress(packed))
    affected: set[int] = set()
    for line in lines:
        if changed.keys() & line.imports or any(key[0] in affected for key in line.inputs):
            affected.add(line.number)
    return [name for name, (key, _) in results.items() if key[0] in affected]


def rebuilt(analyses: Mapping[str, Analysis], run: Run) -> dict[str, Any]:
    """A client's analyses on the blocks of a later leg. Raises ValueError if one cannot be built again."""
    if not (transcript := transcript_of(analyses)):
        raise ValueError("their code and constants are too large, or cannot be copied")
    first_leg, *others = _behind(_origins[id(analysis)] for analysis in analyses.values())[1].values()
    assert not others, "arrays of different legs cannot be compiled together"
    return replay(transcript, first_leg, noted_arrays(run), is_strict=True)


def replay_packed(transcript: bytes, first_leg: bytes, arrays: Mapping[str, VirtualArray]) -> dict[str, Any]:
    """A `partial` of this serves as a recipe."""
    return replay(transcript, documents.unpack(first_leg, Run), arrays)


def replay(
    transcript: bytes, first_leg: Run, arrays: Mapping[str, VirtualArray], *, is_strict: bool = False
) -> dict[str, Any]:
    """Makes the calls on these arrays that were made on those of `first_leg`, and returns the analyses.

    One that cannot be built as it was fails on each step, and says why. If it is a stream, or with
    `is_strict`, this raises ValueError.
    """
    files, packed = pickle.loads(transcript)
    lines, results, fixed = pickle.loads(zlib.decompress(packed))
    faults: dict[int, str] = {}
    opened = _opened(lines, faults)
    faults |= {
        line.number: f"it uses {cause} since the job began"
        for name, cause in files.changed().items()
        for line in lines
        if name in line.imports
    }
    if any(line.meaning for line in lines):
        # The client knew nothing of the old blocks that a partial state may be keeping by now.
        with public_calls.observed_by(None), kept_blocks.keeping(kept_blocks.KeptBlocks({}, {})):
            _make_calls(opened, sources(first_leg.id, first_leg.layouts), faults, checks_meanings=True)
        opened = _opened(lines, faults)  # A function may have changed its variables.
    made, analyses = _make_calls(opened, arrays, faults, checks_meanings=False), {}
    leg = next(iter(arrays.values())).timeline.run
    for name, (key, timeline) in results.items():
        if key in made:
            analyses[name] = made[key]
        elif is_strict or lines[-1].function == streaming.__name__:
            raise ValueError(faults[key[0]])
        else:
            analyses[name] = failing(dataclasses.replace(timeline, run=leg), faults[key[0]])
    for read in _sources(analyses.values()):
        read.fixed_axes.update(axis for array, axis in fixed if array == read.layout.name)
    return analyses


def _opened(lines: list[_Line], faults: dict[int, str]) -> list[_Line]:
    """The lines with new copies of their arguments. Those that cannot be opened go to `faults`."""
    opened = []
    for line in lines:
        try:
            opened.append(line._replace(arguments=line.arguments()))
        except Exception as error:  # It runs the analyst's code.
            faults.setdefault(line.number, RAISED.format(failures.explain(error)))
    return opened


def _make_calls(
    lines: list[_Line], arrays: Mapping[str, VirtualArray], faults: dict[int, str], *, checks_meanings: bool
) -> dict[_Key, Any]:
    """Passes over the calls that have `faults`, by number, and adds those that turn out to."""
    made: dict[_Key, Any] = dict(arrays.items())
    for line in lines:
        causes = [line.number, *(key[0] for key in line.inputs if not isinstance(key, str))]
        if fault := next(filter(None, map(faults.get, causes)), ""):
            faults[line.number] = fault
            continue
        try:
            returned = _make_call(line, [made[key] for key in line.inputs], checks_meanings)
        except _ChangedError:
            faults[line.number] = CHANGED.format(line.function.rpartition(".")[2])
        except Exception as error:  # It runs the analyst's code.
            faults[line.number] = RAISED.format(failures.explain(error))
        else:
            made |= {(line.number, place): x for place, x in enumerate(public_calls.flattened(returned))}
    return made


def _make_call(line: _Line, inputs: list[VirtualArray], checks_meaning: bool) -> Any:
    found = attrgetter(line.function)(import_module(line.module))
    function: Any = found.fget if isinstance(found, property) else found
    arguments, keywords = nested.fill(line.arguments.value(0), *inputs)
    with line.arguments.entered():
        call = partial(function, *arguments, **keywords)
        if line.meaning is None:
            return call()
        if not checks_meaning:
            return line.meaning.in_order(call)
        returned, meaning = meanings.call_and_digest(call, inputs, line.meaning)
    if meaning.digest != line.meaning.digest:
        raise _ChangedError
    return returned


def failing(timeline: Timeline, reason: str) -> VirtualArray:
    """Stands in for an analysis during one leg. Its state waits meanwhile, as `Span.left_out` says."""
    return VirtualArray(TIME.view(), timeline).apply(partial(_fail, reason), shape=(), dtype=bool)


def _fail(reason: str, _time: float) -> NoReturn:
    raise ValueError(reason)


def _behind(origins: Iterable[_Origin]) -> tuple[set[_Call], dict[str, Run]]:
    """The calls that have led to them, and by id the legs whose arrays those began with."""
    calls, legs, unvisited = set[_Call](), {}, list(origins)
    while unvisited:
        if isinstance(origin := unvisited.pop(), _Array):
            legs[origin.run.id] = origin.run
        elif (call := origin[0]) not in calls:
            calls.add(call)
            unvisited += call.inputs
    return calls, legs


def _sources(analyses: Iterable[Analysis]) -> list[Source]:
    return sources_behind(x for analysis in analyses for x in as_reaction(analysis).expressions)


def _key(origin: _Origin) -> _Key:
    return origin.name if isinstance(origin, _Array) else (origin[0].number, origin[1])


def _note_call(
    name: str, arguments: BoundArguments, call: Callable[[], Any], is_digested: bool = False
) -> Any:
    assert isinstance(call, partial)
    noted = _noted(call, partial(_copy_of, is_digested=is_digested or name in meanings.CALLING_AT_ONCE))
    # An elementwise function builds no tasks, and runs in each step.
    if noted and name in meanings.CALLING_AT_ONCE and not call.keywords.get("elementwise"):
        inputs = nested.split((call.args, call.keywords), VirtualArray)[1]
        result, meaning = meanings.call_and_digest(call, inputs)
        noted = dataclasses.replace(noted, meaning=meaning)
    else:
        result = call()
    for place, analysis in enumerate(public_calls.flattened(result)):
        if noted and isinstance(analysis, Analysis):
            _note_origin(analysis, (noted, place))
    return result


def _room_for_lazy_arrays(arguments: Any, is_digested: bool) -> int:
    """A replay must have the digests of the first call. Only a DataArray's is the same once it is read."""
    leaves = nested.split(arguments, object)[1]
    takes_data_array = not any(map(is_analysts, filter(callable, leaves))) and any(
        type(x).__name__ == "DataArray" for x in leaves
    )
    return LAZY_BYTES if takes_data_array or not is_digested else 0


def _copy_of(call: "partial[Any]", is_digested: bool) -> _Call | None:
    with_holes, inputs = nested.split((call.args, call.keywords), VirtualArray)
    constant_bytes = sum(constant.nbytes for constant in nested.split(with_holes, np.ndarray)[1])
    if constant_bytes > MOST_ARGUMENT_BYTES or not all(id(array) in _origins for array in inputs):
        return None
    copied = partial(Copy, [with_holes], call.func.__name__, builds_analyses=True)
    copy = copied(lazy_bytes=_room_for_lazy_arrays(with_holes, is_digested))
    if sum(len(table.contents) for table, _ in copy.tables) > MOST_ARGUMENT_BYTES:
        return None
    return _Call(
        call.func.__module__,
        call.func.__qualname__,
        copy,
        [_origins[id(array)] for array in inputs],
        lighter=copied(lazy_bytes=0) if copy.has_lazy_values else None,
    )


def _noted(call: "partial[Any]", copy: "Callable[[partial[Any]], _Call | None]") -> _Call | None:
    """Reads the arrays of open files if need be. Any other uncopyable value costs only its analyses."""
    try:
        return copy(call)
    except Exception as error:  # Copying runs the analyst's code. The call itself says what it cannot take.
        fault = str(error) or repr(error)
    with suppress(Exception):
        arguments, keywords = nested.apply(_in_memory, (call.args, call.keywords))
        noted = copy(partial(call.func, *arguments, **keywords))
        return noted and dataclasses.replace(noted, is_exact=False)
    with suppress(Exception):
        noted = copy(partial(call.func, *nested.split((call.args, call.keywords), VirtualArray)[1]))
        return noted and dataclasses.replace(noted, is_exact=False, fault=fault)
    return None


def _in_memory(value: Any) -> Any:
    """The values of an array in an open file, which has no pickle. Anything else stays as it is."""
    is_in_file = type(value).__module__.partition(".")[0] in ("h5py", "h5netcdf", "netCDF4")
    if (
        not (is_in_file and hasattr(value, "__array__"))
        or prod(value.shape) * value.dtype.itemsize > MOST_BYTES
    ):
        return value
    if np.ma.is_masked(values := value[...]):
        raise ValueError("a call may have used its missing values in either of two ways")
    return np.asarray(values)


def _note_arrays(arrays: Mapping[str, VirtualArray], run: Run) -> None:
    for name, array in arrays.items():
        _note_origin(array, _Array(name, run))


def _note_origin(analysis: Analysis, origin: _Origin) -> None:
    if id(analysis) not in _origins:  # A call may return its own argument.
        _origins[id(analysis)] = origin
        finalize(analysis, _origins.pop, id(analysis)).atexit = False
