"""Whether a rank makes its sums: only where they cost `put` no more than the copy that they replace.

Costs are shares of the time that copying the same elements takes. They come from counts alone, so the
scheduler and every rank find the same on any processor. Counts cannot know an array's order, or how many
ranks share the memory, so they suit the worst case: a lone rank, whose reduced axes are its slowest.

The sums that have one lead share a pass over memory, and are made either all or not at all. Fewer pipelines
never turn a sum into elements, which the plan of memory relies on.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from tailrace.protocol.arrays import boxes
from tailrace.protocol.arrays.boxes import Box
from tailrace.protocol.arrays.sums import SumSpec
from tailrace.protocol.control.jobs import Read

OPERATION_BYTES = 0.75
"""One addition on each element takes as long as copying this many bytes for each."""
PARTIAL_COPIES = 10
"""Beginning, folding and storing a partial result takes as long as copying it so many times."""
BACKWARD_OPERATIONS = 12
"""A kernel fetches a reversed array's elements one by one, and each takes as long as so many additions."""
START_BYTES = 512 << 10
"""With the cold caches of a put, starting a pass takes as long as copying this much."""
READ_SHARE = 0.5
"""Reading from memory takes this share of a copy. It overlaps with the arithmetic."""
SURVEY_SHARE = 0.6
"""What a summary adds to a pass of sums. Beside a copy it is free, since the two share a loop."""
LEAST_SHRINKAGE = 8
"""A partial result must be this many times smaller than its elements."""


class Verdict(NamedTuple):
    """It is about all the sums that have one lead."""

    sums: int
    cost: float
    """As a share of copying their elements."""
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


def percents(operations: int, elements: int, element_bytes: int, partial_bytes: int) -> tuple[int, int]:
    """As in `SumSpec`. `element_bytes` is for all the changing operands that are not broadcast."""
    work_bytes, copied_bytes = (
        OPERATION_BYTES * operations * elements + PARTIAL_COPIES * partial_bytes,
        elements * element_bytes,
    )
    return round(100 * work_bytes / copied_bytes), round(100 * START_BYTES / copied_bytes)


def elements_for(read: Read) -> list[Read]:
    """The reads from which a worker can make this sum."""
    assert isinstance(read.summary, SumSpec)
    return [Read(x.array, box, x.narrowed) for x, box in read.summary.arrays(read.box) if x.is_changing]


def judge(reads: Iterable[Read]) -> dict[Read, Verdict]:
    """Takes all the different reads of changing arrays on one rank. Returns a verdict for each sum."""
    by_lead: dict[_Place, dict[Read, SumSpec]] = defaultdict(dict)
    elements, surveyed = set[_Place](), Counter[_Place]()
    for read in reads:
        place = _Place(read.array, read.box)
        if isinstance(read.summary, SumSpec):
            by_lead[place][read] = read.summary
        elif read.is_tiny:
            surveyed[place] += 1
        elif not read.summary:
            elements.add(place)
    surveys, passes = _Places(surveyed), []
    for lead in sorted(by_lead, key=lambda lead: (boxes.size(lead.box), lead)):
        surveyed_elements = sum(surveyed[place] * count for place, count in surveys.shared_with(lead))
        passes.append(_pass(lead.box, by_lead[lead], surveyed_elements / boxes.size(lead.box)))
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


def _pass(box: Box, specs: Mapping[Read, SumSpec], surveys: float) -> _Pass:
    """The lead has this box, and summaries go over its elements so many times."""
    operands, static_bytes = [], dict[_Place, int]()
    for spec in specs.values():  # Broadcast operands stay in the cache, and do not count.
        large = [(x, own) for x, own in spec.arrays(box) if boxes.size(own) == boxes.size(box)]
        operands.append({_Place(x.array, own): x.item_bytes for x, own in large if x.is_changing})
        static_bytes |= {_Place(x.array, own): x.item_bytes for x, own in large if not x.is_changing}
    reading = READ_SHARE * (1 + sum(static_bytes.values()) / min(sum(own.values()) for own in operands))
    work = sum(spec.work_percent for spec in specs.values()) / 100
    start = max(spec.start_percent for spec in specs.values()) / 100
    return _Pass(list(specs), start + max(work, reading) + SURVEY_SHARE * surveys, operands)


def _share_left(item_bytes: Mapping[_Place, int], taken: Mapping[_Place, int]) -> float:
    """The share of some equally large places' bytes that is left once so many elements of each are taken."""
    left = (size * max(0, 1 - taken[place] / boxes.size(place.box)) for place, size in item_bytes.items())
    return sum(left) / sum(item_bytes.values())
