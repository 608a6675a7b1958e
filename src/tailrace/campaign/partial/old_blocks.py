"""A partial state that cannot fill the new ranks' blocks keeps its old ones, and the input is joined to fit.

An analysis carries whole chunks, but only those that its result needs. On larger blocks it would need
elements that nobody has kept. On its old blocks it needs just what it has, whatever its functions do.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple

from msgspec.structs import replace

from tailrace.campaign import earlier_lags, excerpts, rechunk
from tailrace.campaign.recipes import Build
from tailrace.graph.compile.traffic import bytes_read
from tailrace.protocol.arrays.declaration import Layout
from tailrace.protocol.control.jobs import AnalysisSpec, StateMap
from tailrace.protocol.restarts import changes, kept_blocks, kept_elements
from tailrace.protocol.restarts.kept_blocks import KeptBlocks, Spans
from tailrace.protocol.state.snapshots import UNKNOWN_CHUNKS, Signature


class OldState(NamedTuple):
    signature: Signature
    map: StateMap


class _Misses(NamedTuple):
    """How many old states fall short of a compiled analysis, by the kind of harm, the worst first."""

    lost_states: int
    with_padding: int
    lost_lags: int


def keep_where_needed(
    build: Build,
    earlier: Mapping[str, Sequence[OldState]],
    layouts: Mapping[str, Layout],
    compile_again: Callable[[str], Build],
) -> Build:
    """`earlier` has the states that each analysis may go on from. The scheduler chooses among them later.

    `compile_again` compiles the named analysis alone, or all of them if the name is empty.
    """
    compiled: dict[tuple[str, str], Build | None] = {}
    analyses = dict(build.analyses)

    def compiled_on(blocks: KeptBlocks, alone: str = "") -> Build | None:
        if (key := (repr(blocks), alone)) not in compiled:
            compiled[key] = None
            # If even the analysis alone raises on its old blocks, the scheduler says what its state lacks.
            with suppress(Exception), kept_blocks.keeping(blocks):
                compiled[key] = compile_again(alone)
        return compiled[key]

    def best_fitting(own: AnalysisSpec) -> AnalysisSpec:
        best, states = own, earlier.get(own.name, ())
        fewest = _misses(states, own.states)
        for blocks in _blocks_to_try(states, layouts) if any(fewest) else ():
            if (others := compiled_on(blocks) or compiled_on(blocks, own.name)) is None:
                continue
            for other in (spec for spec in others.job.analyses if spec.name == own.name):
                if (misses := _misses(states, (other := _in_place_of(own, other)).states)) < fewest:
                    best, fewest, analyses[own.name] = other, misses, others.analyses[own.name]
            if not any(fewest):
                break
        return best

    chosen = [*map(best_fitting, build.job.analyses)]
    if not compiled:
        return build
    job = replace(build.job, analyses=chosen, read_bytes=bytes_read(chosen, layouts))
    return build._replace(job=job, analyses=analyses)


def _in_place_of(own: AnalysisSpec, other: AnalysisSpec) -> AnalysisSpec:
    """The analysis as it is compiled on other blocks, with the identity that it has on the ranks' own."""
    signature, found = own.states.signature, other.states.signature
    if not (signature and found):
        return own
    signature = replace(signature, kept=found.kept, shapes=found.shapes, optional=found.optional)
    states = replace(other.states, signature=signature)
    return replace(other, states=states, definition=own.definition, snapshots=own.snapshots)


def _misses(states: Iterable[OldState], new: StateMap) -> _Misses:
    lost_states = with_padding = lost_lags = 0
    new = excerpts.outline(new)
    for signature, whole in states:
        assert new.signature
        old = excerpts.outline(whole)
        if changes.why_unfit(signature, new.signature) or not _fills(old, new):
            lost_states += 1
            continue
        with_padding += not changes.holds_all(signature, new.signature)
        is_unchanged = new.signature.is_unchanged_since(signature)
        if old.history:
            lost_lags += earlier_lags.matches(earlier_lags.SingleSteps(old).map, new, is_unchanged) is None
    return _Misses(lost_states, with_padding, lost_lags)


def _fills(old: StateMap, new: StateMap) -> bool:
    with suppress(LookupError):  # The analyst is told of this when the state is resumed.
        return rechunk.fills(old, new)
    return False


def _blocks_to_try(states: Sequence[OldState], layouts: Mapping[str, Layout]) -> Iterator[KeptBlocks]:
    """The first has the blocks that the states were made on. The others serve states of formats 1 to 3.

    Those did not note their blocks, so their lags and scans get the chunks that they have stored.
    """
    sources = {name: _spans_of_source(states, name, layout.shape) for name, layout in layouts.items()}
    sources = {name: spans for name, spans in sources.items() if any(spans)}
    scans = _spans_of_scans(states)
    yield from filter(any, [KeptBlocks(sources, {}), KeptBlocks({}, scans), KeptBlocks(sources, scans)])


def _spans_of_source(states: Sequence[OldState], name: str, shape: Sequence[int]) -> Spans:
    spans: list[set[tuple[int, int]]] = [set() for _ in shape]
    for _, old in states:
        edges = old.blocks.get(name, [])
        for axis, length in enumerate(shape):
            if not old.blocks:
                spans[axis].update(_spans_of_lags(old, axis - len(shape), length))
            elif [cuts[-1] for cuts in edges] == list(shape):
                spans[axis].update(pairwise(edges[axis]))
    return [*map(sorted, spans)]


def _spans_of_lags(old: StateMap, axis: int, length: int) -> list[tuple[int, int]]:
    """The chunks of the lags and windows along an axis of that length, which counts from the last.

    One that lies within another is left out, since it is a slice of a block and no block.
    """
    spans = {
        slot.box[axis][:2]
        for slot in old.history
        if len(slot.box) >= -axis and kept_elements.shape_of(slot.array)[axis] == length
    }
    widest: list[tuple[int, int]] = []
    for start, stop in sorted(spans, key=lambda span: (span[0], -span[1])):
        if not widest or stop > widest[-1][1]:
            widest.append((start, stop))
    return widest


def _spans_of_scans(states: Sequence[OldState]) -> dict[tuple[int, ...], Spans]:
    """The stored chunks, and for a padded state also the places where its true elements end."""
    spans: dict[tuple[int, ...], dict[int, set[tuple[int, int]]]] = defaultdict(lambda: defaultdict(set))
    for signature, old in states:
        for slot in (slot for slot in old.slots if signature.kept and slot.array in old.arrays):
            for axis, (start, stop, _) in enumerate(slot.box):
                spans[*kept_elements.shape_of(old.arrays[slot.array])][axis].add((start, stop))
        for kept in set(signature.kept) - {UNKNOWN_CHUNKS}:
            for edges, _ in kept_elements.read(kept).values():
                for axis, cuts in enumerate(edges):
                    spans[*(own[-1] for own in edges)][axis].update((cut, cut) for cut in cuts)
    return {shape: [sorted(axes[n]) for n in range(len(shape))] for shape, axes in sorted(spans.items())}
