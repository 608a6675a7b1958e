"""The calls that built a job's analyses, from which each later leg of its run is compiled.

A virtual array has its run's blocks built in, so after a redistribution it must be built anew. The analyst
who submitted a dict may be gone by then, and a recipe might find other files or draw other numbers. So an
analyst's code is traced once for each run, and the job takes its *transcript* along.
"""

import dataclasses
import pickle
from collections.abc import Iterable, Mapping
from functools import partial
from typing import Any, NamedTuple, TypeAlias

from msgspec.structs import replace
from zstandard import ZstdCompressor, decompress

from tailrace.campaign.identity.sources import own_texts
from tailrace.campaign.legs import imported_texts, kept_calls, noting
from tailrace.executor import failures
from tailrace.executor.copies.tables import Table
from tailrace.graph import Analysis, VirtualArray, compile_job
from tailrace.graph.api.reactions import Streaming, as_reaction, failing
from tailrace.graph.api.sources import sources
from tailrace.graph.ir.fields import Source
from tailrace.graph.ir.moving_windows import sources_behind
from tailrace.graph.rules.timeline import Timeline
from tailrace.protocol.control.jobs import JobSpec
from tailrace.protocol.state import public_calls
from tailrace.protocol.state_machine import Payload
from tailrace.protocol.wire.documents import Run

RAISED = "building it again for the ranks' new blocks raised {}"

_Key: TypeAlias = str | tuple[int, int]
"""As `noting.Origin`, with a call's number in the place of the call."""


class _Line(NamedTuple):
    """One call."""

    number: int
    inputs: list[_Key]
    pickled: bytes = b""
    imports: list[str] = []
    """These two are as in `kept_calls.PackedCall`."""
    fault: str = ""
    """Why it cannot be made again, if it cannot."""


class _Result(NamedTuple):
    key: _Key
    timeline: Timeline
    is_stream: bool


class Transcript:
    def __init__(self, analyses: Mapping[str, Analysis]) -> None:
        origins = {name: noting.origin_of(analysis) for name, analysis in analyses.items()}
        self._tables: dict[int, bytes] = {}
        self._lines = [
            self._with_call(_Line(call.number, [*map(_key, call.inputs)], fault=call.fault), call.again)
            for call in noting.calls_behind(origins.values())
        ]
        self._results = {
            name: _Result(_key(origins[name]), as_reaction(x).array.timeline, isinstance(x, Streaming))
            for name, x in analyses.items()
        }
        # Taking `x.coords` is no call, but it decides whether a step with a shift fails.
        read = _sources(analyses.values())
        self._fixed_axes = {(source.layout.name, axis) for source in read for axis in source.fixed_axes}
        self.imports = sorted({name for line in self._lines for name in line.imports})
        self._texts = own_texts(self.imports)

    def _with_call(self, line: _Line, again: kept_calls.KeptCall | None) -> _Line:
        if again is None:
            return line
        try:
            return line._replace(**kept_calls.pack(again, self._tables)._asdict())
        except TypeError as error:
            return line._replace(fault=str(error))

    def added_to(self, job: JobSpec, identity: object = None) -> JobSpec:
        """`unpack` gives the `identity` back too."""
        attributes = {name: value for name, value in vars(self).items() if name != "_tables"}
        packed = ZstdCompressor(level=1).compress(pickle.dumps((attributes, [*self._tables], identity)))
        return replace(job, transcript=packed, transcript_tables=self._tables)

    @classmethod
    def unpack(cls, packed: Payload, tables: Iterable[Payload] = ()) -> tuple["Transcript", Any]:
        """`tables` are the values of the job's `transcript_tables`, in their order."""
        attributes, numbers, identity = pickle.loads(decompress(packed))
        transcript = object.__new__(cls)
        vars(transcript).update(attributes, _tables=dict(zip(numbers, map(bytes, tables), strict=True)))
        return transcript, identity

    def install_modules(self) -> None:
        """Makes this process import the analyst's modules as they were when the job began."""
        imported_texts.install(self._texts)

    def replay(self, arrays: Mapping[str, VirtualArray], *, is_strict: bool = False) -> dict[str, Any]:
        """Makes the calls on these arrays, and returns the analyses.

        One that cannot be built fails on each step, and says why. If it is a stream, or with `is_strict`,
        this raises ValueError.
        """
        made, faults = self._make_calls(arrays)
        analyses, leg = {}, next(iter(arrays.values())).timeline.run
        for name, (key, timeline, is_stream) in self._results.items():
            if key in made:
                analyses[name] = made[key]
            elif is_strict or is_stream:
                raise ValueError(faults[key[0]])
            else:
                analyses[name] = failing(dataclasses.replace(timeline, run=leg), faults[key[0]])
        for source in _sources(analyses.values()):
            source.fixed_axes.update(axis for array, axis in self._fixed_axes if array == source.layout.name)
        return analyses

    def trace_anew(self, arrays: Mapping[str, VirtualArray], calls: Mapping[int, kept_calls.OwnCall]) -> None:
        """Makes these calls, by their numbers, on the arrays' blocks, and keeps the tasks that they build."""
        made = self._make_calls(arrays, calls)[0]
        for place, line in enumerate(self._lines):
            if line.number in calls and (result := made.get((line.number, 0))) is not None:
                inputs = [made[key] for key in line.inputs]
                self._lines[place] = self._with_call(line, kept_calls.KeptResult(result, inputs))

    def _make_calls(
        self, arrays: Mapping[str, VirtualArray], anew: Mapping[int, kept_calls.OwnCall] = {}
    ) -> tuple[dict[_Key, Any], dict[Any, str]]:
        """Returns the results, and by its number why each of the other calls has none."""
        made: dict[_Key, Any] = dict(arrays.items())
        faults: dict[Any, str] = {}
        tables = {number: Table(number, contents) for number, contents in self._tables.items()}
        for line in self._lines:
            causes = [line.fault, *(faults.get(key[0], "") for key in line.inputs)]
            if fault := next(filter(None, causes), ""):
                faults[line.number] = fault
                continue
            make = anew.get(line.number) or partial(kept_calls.make_again, line.pickled, tables)
            try:
                returned = make([made[key] for key in line.inputs])
            except Exception as error:  # Loading an argument may import the analyst's modules.
                faults[line.number] = RAISED.format(failures.explain(error))
            else:
                made |= {(line.number, place): x for place, x in enumerate(public_calls.flattened(returned))}
        return made, faults


def compile_dict(name: str, analyses: Mapping[str, Analysis], deadline_s: float | None) -> JobSpec:
    """Compiles a dict as its transcript will be compiled, so that the next leg finds its lags and windows."""
    job = compile_job(name, analyses, deadline_s, is_dict=True)
    return Transcript(analyses).added_to(job)


def rebuilt(analyses: Mapping[str, Analysis], run: Run) -> dict[str, Any]:
    """A client's analyses on the blocks of another leg. Raises ValueError if one cannot be built again."""
    with public_calls.observed_by(None):
        built = Transcript(analyses).replay(sources(run.id, run.layouts), is_strict=True)
    for name, analysis in built.items():
        noting.note_origin(analysis, noting.origin_of(analyses[name]))
    return built


def as_traced_in(first_leg: Run, x: VirtualArray, leg: Run) -> VirtualArray | None:
    """A peek's array as a job has it in `leg`, if that job has traced the same functions in `first_leg`.

    It is None if that makes no difference.
    """
    transcript, calls = Transcript({"x": x}), noting.calls_behind([noting.origin_of(x)])
    anew = {call.number: call.traced_anew for call in calls if call.traced_anew}
    if not anew:
        return None
    with public_calls.observed_by(None):
        transcript.trace_anew(sources(first_leg.id, first_leg.layouts), anew)
        again: VirtualArray = transcript.replay(sources(leg.id, leg.layouts), is_strict=True)["x"]
    return again


def _sources(analyses: Iterable[Analysis]) -> list[Source]:
    return sources_behind(x for analysis in analyses for x in as_reaction(analysis).expressions)


def _key(origin: noting.Origin) -> _Key:
    return origin if isinstance(origin, str) else (origin[0].number, origin[1])
