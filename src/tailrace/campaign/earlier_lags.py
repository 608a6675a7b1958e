"""Which of an earlier state's lags and windows a job takes up.

Those that feed its scans are part of their state, and go on whenever that does. They go all together or not
at all: a gate that had its past beside a value that lacked it would make a scan count a step that it never
took in. The others only spare the results a warm-up, and each goes on if it is known to be the same.
"""

import re
from collections import Counter, defaultdict
from collections.abc import Callable, Mapping
from functools import partial
from typing import Any, NamedTuple

from msgspec.structs import replace

from tailrace.campaign import overlaps, stored_values
from tailrace.executor.kernels.histories import LagState
from tailrace.executor.program import ABSENT
from tailrace.protocol.control.jobs import IN_RANGE, NO_ROLE, StateMap, StateSlot, in_double


class Match(NamedTuple):
    target: StateSlot
    sources: list[StateSlot]
    length: int = 0
    """How many steps of a lag or a window they give it."""
    has_blanks: bool = False
    """Whether they lack some of its elements, or some of those steps."""


def matches(
    old: StateMap, new: StateMap, is_unchanged: bool, needs_the_same: bool = False, is_uneven: bool = False
) -> list[Match] | None:
    """The sources of each new slot that has any, or None if a scan's input would lack its earlier steps.

    `is_unchanged` says that both states are those of the very same analysis, and `needs_the_same` that an
    edit has left alone what it needs of its lags. `is_uneven` says that some old ones have yet to fill.
    """
    has_roles = any(slot.role for slot in old.history)
    has_same_names = {*map(_name, new.history)} <= {*map(_name, old.history)}
    name: Callable[[StateSlot], str]
    if has_same_names and is_unchanged:
        targets, name = new.history, _name
    elif has_same_names and not has_roles:
        targets, name = [slot for slot in new.history if slot.feeds], _name
    else:
        targets = [slot for slot in new.history if slot.role != NO_ROLE]
        name = partial(_role, _outlines(old) & _outlines(new))
    # Such an analysis needs no element that the old state lacks, though it may compute whole chunks.
    # An earlier release may have carried other lags for it, and then a longer one cannot be padded.
    has_same_lags = _longest(old) == _longest(new)
    is_trusted = new.sheds_blanks or old.coverage not in ("", new.coverage)
    is_harmless = (is_trusted or has_same_lags) and not new.lags_meet_own_code
    may_pad = (is_unchanged and is_trusted) or ((is_unchanged or needs_the_same) and is_harmless)
    are_all_full = not has_roles or (is_unchanged and not is_uneven)
    by_name = {
        (name(slot), _precision(slot), slot.length): slot
        for slot in old.history
        if slot.feeds or not has_roles
    }
    found = []
    for target, near in overlaps.overlapping(old.history, targets, name):
        sources = [slot for slot in near if slot.feeds] if target.feeds and not are_all_full else near
        if may_pad and not near and (alike := by_name.get((name(target), _precision(target), target.length))):
            sources = [alike]  # It shares no element, and tells only which steps there were.
        match = _match(target, sources, near if may_pad else None)
        may_merge = may_pad and are_all_full and has_same_lags and target.feeds and target.kind == "lag"
        if may_merge and near and not (match and match.length == target.length):
            match = _merged(target, near)
        if match:
            found.append(match)
        elif target.feeds:
            return None
    return found if new.history or not new.lags_feed_scans else None


def may_be_exchanged(old: StateMap, new: StateMap) -> bool:
    """Whether two of the scans' lags are known by their order alone, which an edit can change."""
    known = _outlines(old) & _outlines(new)
    fields = {in_double(slot.role).partition(" of ")[2] for slot in new.history if slot.feeds}
    unknown = [each for each in fields if " #" in each and each.partition(" #")[2] not in known]
    kinds = Counter(each.partition(": ")[2].partition(" #")[0] for each in unknown)
    return any(count > 1 for count in kinds.values())


def _name(slot: StateSlot) -> str:
    """A field and its float64 twins have one name, since earlier versions kept only the field."""
    return in_double(slot.array).removesuffix(IN_RANGE)


def _longest(states: StateMap) -> dict[str, int]:
    """By name: the most steps that any of its chunks holds."""
    return {_name(slot): slot.length for slot in sorted(states.history, key=lambda slot: slot.length)}


def _role(known: set[str], slot: StateSlot) -> str:
    """A past goes by its outline if both states have that, and otherwise by its place among the others."""
    place, _, outline = in_double(slot.role).partition(" #")
    return re.sub(r"input \d+", outline, place) if outline in known else place


def _outlines(states: StateMap) -> set[str]:
    """Those that belong to just one field."""
    fields = {role.partition(" of ")[2] for role in {in_double(slot.role) for slot in states.history}}
    counts = Counter(each.partition(" #")[2] for each in fields if " #" in each)
    return {outline for outline, count in counts.items() if count == 1}


def _precision(slot: StateSlot) -> str:
    """The end of its name, which tells a field from its twins."""
    return slot.array.split(" ", 4)[-1]


def _match(target: StateSlot, near: list[StateSlot], needed: list[StateSlot] | None) -> Match | None:
    """As many steps as the target holds if the sources have them, and otherwise those that the scans need.

    Where they hold all of the `needed` slots, the rest of a scan's input may stay blank.
    """
    for length in filter(None, (target.length, target.feeds)):
        sources = [slot for slot in near if slot.length >= length]
        alike = [slot for slot in sources if _precision(slot) == _precision(target)]
        for chosen in filter(None, (alike, sources)):
            chosen = [slot for slot in chosen if slot.has_elements_of(target)][:1] or chosen
            may_pad = needed is not None and target.feeds and all(overlaps.covers(chosen, x) for x in needed)
            if (is_covered := overlaps.covers(chosen, target)) or may_pad:
                return Match(target, chosen, length, not is_covered)
    return None


def _merged(target: StateSlot, near: list[StateSlot]) -> Match:
    """From lags of several lengths. No element is needed for more steps than its own lag has held."""
    alike = [slot for slot in near if _precision(slot) == _precision(target)]
    others = [x for x in near if not overlaps.covers([y for y in alike if y.length >= x.length], x)]
    return Match(target, alike + others, target.length, True)


class SingleSteps:
    """Tailrace 0.5.0 saved the lag of a scan's output as a slot for each step. This joins those into lags."""

    def __init__(self, saved: StateMap) -> None:
        chains: dict[tuple[str, Any, int], dict[int, int]] = defaultdict(dict)
        for slot in saved.history:
            if slot.kind == "value":
                _, age, name = slot.array.split(" ", 2)
                chains[name, slot.box, slot.partition][int(age)] = slot.number
        self._numbers = {
            StateSlot(by_age[1], partition, f"lag 0 {name}", box, "lag", len(by_age)): [
                by_age[age] for age in sorted(by_age, reverse=True)
            ]
            for (name, box, partition), by_age in chains.items()
            if max(by_age) == len(by_age)
        }
        """For each lag: the numbers of its steps' slots, oldest first."""
        others = [slot for slot in saved.history if slot.kind != "value"]
        self.map = replace(saved, history=[*others, *self._numbers])

    def numbers_behind(self, wanted: set[int]) -> set[int]:
        return wanted.union(*(own for lag, own in self._numbers.items() if lag.number in wanted))

    def joined(self, stored: Mapping[int, Any]) -> dict[int, Any]:
        slots = dict(stored)
        for lag, numbers in self._numbers.items():
            if lag.number in stored:
                values = tuple(slots.pop(number, ABSENT) for number in numbers)
                if (record := stored_values.to_record(LagState(-1, (values,)), lag)) is not None:
                    slots[lag.number] = record
        return slots
