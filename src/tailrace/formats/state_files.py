"""What `states.json` and `parts.json` hold, in each format that Tailrace has written.

A field's name here, or the `name` given to it, is its key in the files, and so must never change. The rest of
Tailrace has types of its own for the same things, which may.
"""

import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Literal, NamedTuple, TypeVar

import msgspec
from msgspec import UNSET, Struct, UnsetType, field
from msgspec.structs import asdict, replace

from tailrace.formats import versioned
from tailrace.formats.false_marks import without_false_marks
from tailrace.formats.padded_states import with_kept_elements
from tailrace.protocol import paths
from tailrace.protocol.arrays import boxes
from tailrace.protocol.control.jobs import StateMap, StateSlot, StateSlots
from tailrace.protocol.state import snapshots
from tailrace.protocol.state.coverage import MOST_GAPS, Coverage, Gap
from tailrace.protocol.state.fresh_copies import Copies, Watched
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import (
    Clock,
    History,
    Moment,
    Segment,
    Signature,
    Snapshot,
    Times,
)

S = TypeVar("S", bound=Struct)

FORMAT = 8
_NO_INPUTS = "2e38e77b22c314a449e91fafed92a438"
"""The `inputs` that format 3 gives a state whose scans name no file and no environment variable."""
_MOST_PIPELINES = 1 << 20
"""The ids of a job's pipelines count up from its own, which is a random number of 60 bits."""


class StateParts(NamedTuple):
    """What a state's folder holds."""

    map: StateMap
    files: dict[int, str]
    """By partition, the name of the file that holds its slots."""
    pages: Sequence[boxes.Box] = ()
    """If the map is only an outline: for each page of the real one, a box that holds its chunks."""


class _Watched(Struct):
    analysis: str
    end: int
    first_step: int
    have_changed: bool
    since: int | None
    is_in_doubt: bool
    was_announced: bool


class _Run(Struct):
    run: str
    first_step: int
    end: int
    follows: str
    checkpoints: tuple[int, ...] = ()
    times: tuple[tuple[int, float], ...] = ()
    arrays: str = ""
    unserved: bool = False
    launch: str = ""
    simulation: str | UnsetType = UNSET
    """A run that a format without names has saved has none."""
    stated_parent: str = ""
    has_ended: bool = False
    """Up to format 6, no run is known to have ended, except as `is_dismissed` shows."""
    is_forgotten: bool = False
    is_orphan: bool = False
    is_dismissed: bool | UnsetType = UNSET
    """Format 6 sets this for a run that was closed without a step, and for some others."""
    irregular_step: int | None = None
    extras: tuple[tuple[int, float], ...] | UnsetType = UNSET
    """Format 6 lists the engine's irregular outputs, each with the step that it would have had."""
    watched: tuple[_Watched, ...] = ()


class _Identity(Struct):
    """Format 1 has only a `scans` that is of no use, `grid` and `shapes`.

    Format 2 lacks `blocks`, `order` and `wiring`. Format 3 has `inputs` in place of `reads`, and no `marks`.
    The marks of format 4 leave out the details of values.
    """

    scans: str
    grid: str
    shapes: str
    labels: str = ""
    whole: str = ""
    coverage: str = ""
    """Up to format 3, this is set for a partial state, and is "padded" if its chunks have zeros in them."""
    doubt: str = ""
    optional: str = ""
    inputs: str = ""
    packages: tuple[tuple[str, str, str], ...] = ()
    blocks: str = ""
    is_by_block: bool = False
    order: tuple[tuple[str, ...], ...] = ()
    wiring: str = ""
    kept: tuple[str, ...] = ()
    uses: tuple[int, ...] = ()
    lags: tuple[str, ...] = ()
    marks: tuple[str, ...] = ()
    text: str = ""
    reads: bytes = b""
    sketched: tuple[tuple[int, ...], ...] = ()
    has_lags_by_block: bool = False


class _StoredState(Struct):
    analysis: str
    signature: _Identity
    line: int
    run: str
    job: int
    pipeline: int = field(name="lane")
    state_version: int = field(name="base")
    step: int
    is_checkpoint: bool
    folder: str
    since: int | None = None
    remark: str = ""
    size_bytes: int = 0
    times: tuple[float | None, float | None] = (None, None)
    gaps: tuple[tuple[int, int], ...] = ()
    is_first_gap_partial: bool | None = None
    """Up to format 7 this is not recorded, and any full list of gaps may begin with such a one."""
    failed: tuple[int, ...] | None = None
    went_back: int | None = None
    checksum: int = field(default=0, name="steps_checksum")
    stray: int | None = None
    """Up to format 6: a step that was left out because its time went back.

    If it is the state's own last step, the state holds nothing else, and was only a candidate.
    """


class _History(Struct):
    segments: list[_Run] = field(name="legs")
    snapshots: list[_StoredState]


class _Manifest(versioned.Versioned, frozen=True):
    history: _History


class _Chunk(Struct, array_like=True):
    """Format 1 has only the first five fields, and format 2 the first eight."""

    number: int
    partition: int = field(name="home")
    array: str
    start: tuple[int, ...]
    shape: tuple[int, ...]
    strides: tuple[int, ...] = ()
    kind: Literal["value", "lag", "window"] = "value"
    length: int = 0
    feeds: int = 0
    role: str = ""
    lists: tuple[bytes, ...] = ()


class _Map(Struct):
    arrays: dict[str, str]
    slots: list[_Chunk]
    is_complete: bool
    history: list[_Chunk] = []
    keys: dict[str, str] = {}
    blocks: dict[str, list[list[int]]] = {}


class _StoredParts(versioned.Versioned, frozen=True, omit_defaults=True):
    map: _Map
    files: dict[int, str]
    pages: list[boxes.Box] = []


def _stored(kind: type[S], source: Struct, **converted: object) -> S:
    """Each field that is not `converted` is the source's of the same name, which must exist."""
    copied = {name: getattr(source, name) for name in kind.__struct_fields__ if name not in converted}
    return kind(**copied, **converted)


def _fields_of(stored: Struct, *left_out: str) -> dict[str, Any]:
    return {name: value for name, value in asdict(stored).items() if name not in left_out}


def encode_history(history: History) -> bytes:
    """Folders are stored by their names alone, so that the directory can be moved."""
    runs = [
        _stored(
            _Run,
            run,
            run=str(run.run),
            follows=str(run.follows),
            simulation=UNSET if run.may_have_any_name else run.simulation,
            is_dismissed=UNSET,
            checkpoints=run.clock.checkpoints,
            times=run.clock.times,
            irregular_step=run.clock.irregular_step,
            extras=UNSET,
            watched=tuple(_Watched(name, end, **copies._asdict()) for name, end, copies in run.watched),
        )
        for run in history.segments
    ]
    states = [
        _stored(
            _StoredState,
            state,
            run=str(state.run),
            signature=_stored(_Identity, state.signature, coverage=""),
            folder=Path(state.folder).name,
            gaps=tuple((gap.first, gap.last) for gap in state.coverage.gaps),
            is_first_gap_partial=any(gap.is_partial for gap in state.coverage.gaps),
            failed=state.coverage.failed,
            went_back=state.coverage.went_back,
            checksum=state.coverage.checksum,
            stray=None,
        )
        for state in history.snapshots
    ]
    return versioned.with_checksum(versioned.encode(_Manifest(FORMAT, _History(runs, states))))


def decode_history(text: bytes, path: Path, read_parts: Callable[[Path], StateParts]) -> History:
    manifest = versioned.decode_checked(text, _Manifest, FORMAT, path)
    segments = [
        Segment(
            **_fields_of(
                run,
                "run",
                "follows",
                "simulation",
                "has_ended",
                "is_dismissed",
                "checkpoints",
                "times",
                "irregular_step",
                "extras",
                "watched",
            ),
            run=Leg.named(run.run),
            follows=Leg.named(run.follows),
            simulation=run.simulation or "",
            may_have_any_name=run.simulation is UNSET,
            clock=_clock(run),
            watched=tuple(map(_watched, run.watched)),
            has_ended=run.has_ended or (run.is_dismissed is True and run.end == run.first_step),
        )
        for run in manifest.history.segments
    ]
    listed = [state for state in manifest.history.snapshots if state.stray != state.state_version]
    states = [
        Snapshot(
            **_fields_of(
                state,
                "run",
                "signature",
                "times",
                "folder",
                "remark",
                "stray",
                "is_first_gap_partial",
                *Coverage._fields,
            ),
            run=Leg.named(state.run),
            signature=_signature(state.signature),
            times=Times(*state.times),
            remark=_remark(state),
            coverage=Coverage(_gaps(state), state.failed, state.went_back, state.checksum),
            held=False,
            folder=paths.text_of(path.parent / Path(state.folder).name),
        )
        for state in listed
    ]
    history = History(segments, states)
    if manifest.format == 1:
        history = _from_format_1(history)
    if manifest.format < 8:
        history = without_false_marks(history)

    def read_map(folder: str) -> StateMap | None:
        # Only the state's own analysis is to suffer, when it resumes.
        with suppress(OSError, versioned.DamagedError):
            return read_parts(paths.path_of(folder)).map
        return None

    # Format 1 has no mark for padding, so any of its states may have some, unless it has never been resumed.
    may_be_padded = {
        state.folder: stored.signature.coverage == "padded"
        or (not state.signature.scans and state.line != state.pipeline)
        for state, stored in zip(history.snapshots, listed, strict=True)
        if stored.signature.coverage or manifest.format == 1
    }
    return with_kept_elements(history, may_be_padded, read_map) if may_be_padded else history


def _watched(stored: _Watched) -> Watched:
    return Watched(stored.analysis, stored.end, Copies(**_fields_of(stored, "analysis", "end")))


def _clock(run: _Run) -> Clock:
    listed = (step for step, time in run.times[-1:] if (step, time) in (run.extras or ()))
    irregular_step = next(listed, run.irregular_step)
    return Clock(run.checkpoints, tuple(map(Moment._make, run.times)), irregular_step=irregular_step)


def _gaps(state: _StoredState) -> tuple[Gap, ...]:
    is_partial = state.is_first_gap_partial
    if is_partial is None:
        is_partial = len(state.gaps) == MOST_GAPS
    return tuple(Gap(*ends, is_partial and not place) for place, ends in enumerate(state.gaps))


def _remark(state: _StoredState) -> str:
    if state.stray is None:
        return state.remark
    doubt = f"has left out step {state.stray}, whose time went back, and mixes two clocks if one began there"
    return snapshots.joined_remarks(state.remark, doubt)


def _signature(stored: _Identity) -> Signature:
    from tailrace.formats.pca_states import present_shapes

    signature = Signature(**_fields_of(stored, "coverage"))
    inputs = "" if stored.inputs == _NO_INPUTS else stored.inputs
    return replace(signature, shapes=present_shapes(stored.shapes), inputs=inputs)


def _from_format_1(history: History) -> History:
    """Drops the digests, which cannot be made again, and works out what format 1 did not store."""

    def upgraded(state: Snapshot) -> Snapshot:
        grid = ", ".join(sorted(set(re.findall(r" of (\w+\[[\d, ]*\])", state.signature.grid))))
        signature = Signature("", grid, state.signature.shapes)
        return replace(state, signature=signature, since=_first_step(state, history))

    marked = [state for state in history.snapshots if state.is_checkpoint]
    segments = [
        segment.with_checkpoints(s.step for s in marked if s.run == segment.run)
        for segment in history.segments
    ]
    return History(segments, [*map(upgraded, history.snapshots)])


def _first_step(state: Snapshot, history: History) -> int:
    """Where the run began in which the state started afresh, as far as the directory tells.

    If the directory has no state from that run, and all such analyses were started by one job, that job is
    taken for the first of their chain of runs. If by several, the answer is the first step that is certain.
    """

    def started_in(line: int) -> set[Leg]:
        return {other.run for other in history.snapshots if 0 <= line - other.job < _MOST_PIPELINES}

    unknown = [state.line for state in history.snapshots if not started_in(state.line)]
    if state.line in unknown and max(unknown) - min(unknown) >= _MOST_PIPELINES:
        return min(other.state_version for other in history.snapshots if other.line == state.line)
    runs = started_in(state.line) or snapshots.surviving(snapshots.up_to(history.segments, state.run)).keys()
    return min((segment.first_step for segment in history.segments if segment.run in runs), default=0)


def encode_parts(parts: StateParts) -> bytes:
    def chunk(slot: StateSlot) -> _Chunk:
        start, strides = tuple(axis[0] for axis in slot.box), tuple(axis[2] for axis in slot.box)
        shape = boxes.shape(slot.box)
        past = slot.kind, slot.length, slot.feeds, slot.role, slot.lists
        return _Chunk(slot.number, slot.partition, slot.array, start, shape, strides, *past)

    states = parts.map
    stored = _Map(
        states.arrays,
        [*map(chunk, states.slots)],
        states.is_complete,
        [*map(chunk, states.history)],
        states.keys,
        states.blocks,
    )
    return versioned.with_checksum(
        msgspec.json.encode(_StoredParts(FORMAT, stored, parts.files, list(parts.pages)))
    )


def decode_parts(text: bytes, path: Path) -> StateParts:
    def slot(chunk: _Chunk) -> StateSlot:
        axes = zip(chunk.start, chunk.shape, chunk.strides or (1,) * len(chunk.shape), strict=True)
        box = tuple(boxes.span(range(start, start + n * stride, stride)) for start, n, stride in axes)
        past = chunk.kind, chunk.length, chunk.feeds, chunk.role, chunk.lists
        return StateSlot(chunk.number, chunk.partition, chunk.array, box, *past)

    if text.startswith(b'{"map":'):  # Up to format 3, this file did not say which format it has.
        text = b'{"format":3,' + text[1:]
    parts = versioned.decode_checked(text, _StoredParts, FORMAT, path)
    stored = parts.map
    states = StateMap(
        stored.arrays,
        StateSlots.of(map(slot, stored.slots)),
        stored.is_complete,
        StateSlots.of(map(slot, stored.history)),
        keys=stored.keys,
        blocks=stored.blocks,
    )
    return StateParts(states, parts.files, tuple(parts.pages))
