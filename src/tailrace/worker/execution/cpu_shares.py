"""Which of a worker's executors gets the core: the highest priority, and within it the cheapest analyses.

The answer is a demotion for each, in steps of niceness. Each step leaves a thread a fifth less of a core
that it competes for, and a demoted thread still has all of a core that nobody else wants.
"""

from collections.abc import Sequence
from itertools import pairwise
from math import inf
from typing import NamedTuple

from tailrace.net.activity import MOST_DEMOTION

COSTLY_FACTOR = 1.25
"""An analysis is costly if a step takes this many times the CPU of the cheapest at its priority."""
STILL_COSTLY_FACTOR = 1.05
"""Replaces `COSTLY_FACTOR` for a demoted analysis, so that one near the line does not go back and forth."""
COSTLY_DEMOTION = 10
"""The most by which costly analyses stand behind cheap ones. They keep a tenth of the core."""
LEVEL_GAPS = 3
"""The gap between two priorities is this many times that between cheap and costly."""


class Contender(NamedTuple):
    priority: int
    cost_s: float
    """The CPU time of a step, or 0 until it is known."""
    stuck_s: float
    is_demoted: bool = False
    is_suspended: bool = False
    """Whether its analysis is suspended, or has been moved to other workers."""


def demotions(contenders: Sequence[Contender]) -> list[int]:
    """Returns each executor's demotion.

    A task keeps its priority however long it takes, until its analysis is suspended. Even then it may only be
    long, so it shares the core evenly with the next lower priority, and goes last if there is none.
    """
    moving = [contender for contender in contenders if not contender.is_suspended]
    cheapest_s: dict[int, float] = {}
    for contender in moving:
        cheapest_s[contender.priority] = min(contender.cost_s or inf, cheapest_s.get(contender.priority, inf))

    def class_of(contender: Contender) -> tuple[int, bool]:
        factor = STILL_COSTLY_FACTOR if contender.is_demoted else COSTLY_FACTOR
        return -contender.priority, max(contender.cost_s, contender.stuck_s) > factor * cheapest_s[
            contender.priority
        ]

    classes = {contender: class_of(contender) for contender in moving}
    order = sorted(set(classes.values()))
    gaps_above = dict.fromkeys(order[:1], 0)
    for upper, lower in pairwise(order):
        gaps_above[lower] = gaps_above[upper] + (1 if upper[0] == lower[0] else LEVEL_GAPS)
    gap = min(COSTLY_DEMOTION, MOST_DEMOTION / max([1, *gaps_above.values()]))
    places = (
        classes.get(contender) or next((entry for entry in order if entry[0] > -contender.priority), None)
        for contender in contenders
    )
    return [round(gap * gaps_above[place]) if place else MOST_DEMOTION for place in places]
