"""Cutting the state of one decomposition into the chunks of another."""

import re
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from msgspec.structs import replace

from tailrace.campaign import earlier_lags, overlaps, stored_values
from tailrace.campaign.earlier_lags import Match, SingleSteps
from tailrace.executor.program import BLANK_STEPS, REMARK, UNEVEN_STEPS
from tailrace.protocol.control.jobs import COORDINATOR, StateMap, StateSlot, in_double
from tailrace.protocol.state.snapshots import UNKNOWN_CHUNKS, Signature

WITHOUT_LAGS = (
    "leaves out this step and the others of this warm-up, since its earlier state lacks the lags or windows "
    "that it needs for them"
)


class Rechunk:
    """Takes in the old state partition by partition, so that memory holds little but the new chunks."""

    def __init__(
        self,
        old: StateMap,
        new: StateMap,
        partitions: Iterable[int],
        with_history: bool = False,
        is_unchanged: bool = False,
        countdowns: Mapping[int, int] | None = None,
        needs_the_same: bool = False,
        has_moved_lags: bool = False,
    ) -> None:
        """`is_unchanged` says that the old state is that of the very same analysis.

        `countdowns` are the old state's. Lags with blanks serve only an analysis that `needs_the_same`.
        `has_moved_lags` says that an edit has changed the order of the lags behind a scan with a version.
        """
        self._states: dict[int, dict[int, Any]] = {partition: {} for partition in partitions}
        """The new state so far, by new partition and slot number, as stored values."""
        old = _in_order_of(new, old)
        self._old, self._new, self._single_steps = old, new, SingleSteps(old)
        left = countdowns or {}
        lags: list[Match] | None = []
        may_read_blanks = BLANK_STEPS in left and not (is_unchanged or needs_the_same)
        if with_history and (may_read_blanks or (has_moved_lags and earlier_lags.may_be_exchanged(old, new))):
            lags = None if new.lags_feed_scans else []
        elif with_history:
            lags = earlier_lags.matches(
                self._single_steps.map, new, is_unchanged, needs_the_same, UNEVEN_STEPS in left
            )
        if COORDINATOR in self._states:
            self._states[COORDINATOR] |= (
                {REMARK: WITHOUT_LAGS} if lags is None else _countdowns(left, lags, new)
            )
        targets = [each for each in new.slots if each.partition in self._states]
        self._overlaps: dict[int, list[tuple[StateSlot, Match]]] = defaultdict(list)
        # A chunk that is only its neighbour's halo may share nothing with a partial state, and stays blank.
        alike = {each.array: [each] for each in old.slots if each.array in old.arrays and all(each.shape)}
        chunks = [
            Match(target, sources or alike.get(target.array, []))
            for target, sources in overlaps.overlapping(old.slots, targets)
        ]
        for match in [*chunks, *(lags or ())]:
            for source in match.sources if match.target.partition in self._states else ():
                self._overlaps[source.partition].append((source, match))
        self._lacking: list[StateSlot] = []
        """The lags and windows of which a part has yet to be given its first value."""

    @property
    def needs(self) -> dict[int, set[int]]:
        """By old partition: the numbers of the slots that hold some of the new chunks' elements."""
        return {
            partition: self._single_steps.numbers_behind({source.number for source, _ in pairs})
            for partition, pairs in self._overlaps.items()
        }

    def take(self, partition: int, slots: Mapping[int, Any]) -> None:
        """`slots` are stored values. One that is missing has yet to be given its first value."""
        slots = self._single_steps.joined(slots)
        for source, (target, _, length, has_blanks) in self._overlaps[partition]:
            if source.number not in slots:
                self._lacking += [target] * (target.kind != "value")
                continue
            value, state = slots[source.number], self._states[target.partition]
            if (dtype := _type_of(target, self._new)) != _type_of(source, self._old):
                value = stored_values.widened(value, source, dtype)
            if source.has_elements_of(target) and source.length == target.length:
                state[target.number] = value
                continue
            if target.number not in state:  # The signature says which analyses may read what stays blank.
                state[target.number] = stored_values.blank_like(value, target, has_blanks)
            if places := overlaps.shared(source, target):
                stored_values.copy_elements(value, state[target.number], target, length, *places)

    def states(self) -> Iterator[tuple[int, dict[int, Any]]]:
        """Gives up each new partition's state, in the form that an executor carries."""
        for slot in self._lacking:
            self._states[slot.partition].pop(slot.number, None)
        while self._states:
            partition, stored = self._states.popitem()
            yield partition, stored_values.to_carried(stored, self._new)


def _countdowns(old: Mapping[int, int], lags: list[Match], new: StateMap) -> dict[int, Any]:
    """Those of the new state, which tell a later restart what it may do with these lags."""
    found = dict(old) if lags else {}
    if any(match.has_blanks for match in lags):
        found[BLANK_STEPS] = new.past_steps
    if lags and sum(match.length == match.target.length for match in lags) < len(new.history):
        found[UNEVEN_STEPS] = new.past_steps
    return found


def check_elements(old: StateMap, new: StateMap, saved: Signature, is_format_1: bool = False) -> None:
    """Raises a LookupError if the old state, which has the signature `saved`, lacks what is needed now."""
    now = new.signature
    if now and now.is_held_in(set(saved.kept) - {UNKNOWN_CHUNKS}):
        return
    if is_format_1 or not (now and now.is_sure_to_need_the_same_as(saved)):
        check_overlap(old, new)


def check_overlap(old: StateMap, new: StateMap) -> None:
    """For a state that may have served an analysis which needed other elements of it."""
    ordered = _in_order_of(new, old)
    for target, sources in overlaps.overlapping(ordered.slots, new.slots):
        # The scheduler compares chunks by their arrays' numbers, which says nothing if those have changed.
        is_held = sources if ordered is old else overlaps.covers(sources, target)
        if target.array in old.arrays and all(target.shape) and not is_held:
            raise LookupError("only a part of it was kept, and other parts are needed now")


def _in_order_of(new: StateMap, old: StateMap) -> StateMap:
    """The old map, in which a scan's arrays have the new one's numbers if its state has the same keys."""
    by_key = {key: name for name, key in new.keys.items()}
    names = {name: by_key[key] for name, key in old.keys.items() if key in by_key}
    # Under a version= a key may be renamed, and then that scan's arrays go by their order.
    renamed = {name.partition(".")[0] for name in old.keys.keys() - names.keys()}
    moved = {name: now for name, now in names.items() if name != now}
    if len(by_key) < len(new.keys) or not moved:
        return old
    for name, now in moved.items():
        if name.partition(".")[0] in renamed or in_double(old.arrays[name]) != in_double(new.arrays[now]):
            raise LookupError("its items have changed places, and some were also renamed or reshaped")
    return replace(
        old,
        arrays={names.get(name, name): kind for name, kind in old.arrays.items()},
        slots=[replace(slot, array=names.get(slot.array, slot.array)) for slot in old.slots],
    )


def _type_of(slot: StateSlot, states: StateMap) -> str:
    """The type of its elements, if that is a float. A lag's or an optional array's is in its name."""
    found = re.search(r"(float|complex)\d+", states.arrays.get(slot.array, slot.array))
    return found[0] if found else ""
