"""Whether a rank makes its sums: only where that costs it less than sending the elements that they replace.

`put` copies those elements either way, so its bound depends on nothing here. Costs are shares of the time
that sending takes. They come from counts alone, so the scheduler and every rank find the same.

The sums that have one lead share a pass over memory, and are made either all or not at all. Fewer pipelines
never turn a sum into elements, which the plan of memory relies on.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.sums import SumSpec
from tailrace.protocol.control.jobs import Read

INSTRUCTION_BYTES = 0.25
"""One of the interpreter's instructions takes as long for an element as sending this many bytes."""
PARTIAL_SENDS = 4
"""Folding and sending a partial result takes as long as only sending it so many times."""
START_BYTES = 1 << 20
"""A step with sums needs Python in `put` and after it. That takes as long as sending this much."""
LEAST_SHRINKAGE = 8
"""A partial result must be this many times smaller than its elements."""


class Verdict(NamedTuple):
    """It is about all the sums that have one lead."""

    sums: int
    cost: float
    """As a share of sending their elements."""
    replaced: float
    """The share of those elements that nothing else needs."""

    @property
    def is_made(self) -> bool:
        return self.cost <= self.replaced


class _Place(NamedTuple):
    array: str
    box: Box


class _Pass(NamedTuple):
    """The sums that have one lead."""

    sums: list[Read]
    cost: float
    operands: list[dict[_Place, int]]
    """For each sum: its changing operands that are not broadcast, with the size of one element."""


class _Places:
    """Some boxes of some arrays."""

    def __init__(self, places: Iterable[_Place]) -> None:
        found = defaultdict(set)
        for array, box in places:
            found[array].add(box)
        self._indexes = {array: boxes.Index(own) for array, own in found.items()}

    def shared_with(self, place: _Place) -> Iterable[tuple[_Place, int]]:
        """Each of them that meets the place, with the number of elements that the two have in common."""
        index = self._indexes.get(place.array)
        for box in index.near(place.box) if index else ():
            if (shared := boxes.intersect(box, place.box)) is not None:
                yield _Place(place.array, box), boxes.size(shared)


def percents(instructions: int, elements: int, element_bytes: int, partial_bytes: int) -> tuple[int, int]:
    """As in `SumSpec`. `element_bytes` is for all the changing operands that are not broadcast."""
    work_bytes = INSTRUCTION_BYTES * instructions * elements + PARTIAL_SENDS * partial_bytes
    sent_bytes = elements * element_bytes
    return round(100 * work_bytes / sent_bytes), round(100 * START_BYTES / sent_bytes)


def elements_for(read: Read) -> list[Read]:
    """The reads from which a worker can make this sum."""
    assert isinstance(read.summary, SumSpec)
    return [Read(x.array, box, x.narrowed) for x, box in read.summary.arrays(read.box) if x.is_changing]


def judge(reads: Iterable[Read]) -> dict[Read, Verdict]:
    """Takes all the different reads of changing arrays on one rank. Returns a verdict for each sum."""
    by_lead: dict[_Place, dict[Read, SumSpec]] = defaultdict(dict)
    elements = set[_Place]()
    for read in reads:
        place = _Place(read.array, read.box)
        if isinstance(read.summary, SumSpec):
            by_lead[place][read] = read.summary
        elif not read.summary:
            elements.add(place)
    leads = sorted(by_lead, key=lambda lead: (boxes.size(lead.box), lead))
    passes = [_pass(lead.box, by_lead[lead]) for lead in leads]
    # Where passes overlap, the copy counts as replaced by the smallest alone.
    owners = {
        place: n for n, own in reversed([*enumerate(passes)]) for sizes in own.operands for place in sizes
    }
    claimed, verdicts, known = _Places(owners), dict[Read, Verdict](), -1
    while known < len(elements):  # A sum that is not made sends its elements, which others may have replaced.
        sent, known = _Places(elements), len(elements)
        for number, (sums, cost, operands) in enumerate(passes):
            if sums[0] in verdicts and not verdicts[sums[0]].is_made:
                continue
            taken = {
                place: sum(count for other, count in claimed.shared_with(place) if owners[other] < number)
                + sum(count for _, count in sent.shared_with(place))
                for sizes in operands
                for place in sizes
            }
            verdict = Verdict(len(sums), cost, min(_share_left(sizes, taken) for sizes in operands))
            verdicts |= dict.fromkeys(sums, verdict)
            if not verdict.is_made:
                elements.update(_Place(x.array, x.box) for read in sums for x in elements_for(read))
    return verdicts


def _pass(box: Box, specs: Mapping[Read, SumSpec]) -> _Pass:
    """The lead has this box."""
    operands = [
        {
            _Place(x.array, own): x.item_bytes
            for x, own in spec.arrays(box)
            if x.is_changing and boxes.size(own) == boxes.size(box)
        }
        for spec in specs.values()
    ]
    work = sum(spec.work_percent for spec in specs.values())
    return _Pass(list(specs), (work + max(spec.start_percent for spec in specs.values())) / 100, operands)


def _share_left(item_bytes: Mapping[_Place, int], taken: Mapping[_Place, int]) -> float:
    """The share of some equally large places' bytes that is left once so many elements of each are taken."""
    left = (size * max(0, 1 - taken[place] / boxes.size(place.box)) for place, size in item_bytes.items())
    return sum(left) / sum(item_bytes.values())
