"""Which workers compile a recipe for a run. Each works that out from the placement alone.

One begins at once. In case its machine hangs, workers on other machines follow it in turn, and the scheduler
takes the first job that it is offered.
"""

from itertools import compress
from typing import NamedTuple

from tailrace.protocol.control import memory
from tailrace.protocol.control.placement import Campaign, Member
from tailrace.protocol.control.step_timings import HUNG_S
from tailrace.protocol.state_machine import TICK_S
from tailrace.worker.view import View

COMPILING_MACHINES = 3


class Duty(NamedTuple):
    """A recipe that this worker is to compile."""

    campaign: Campaign
    room_bytes: int
    """The room for its checkpoints."""
    delay_ticks: int
    """For how long it is left to the workers before this one."""


def duties(view: View) -> list[Duty]:
    placement = view.placement
    awaiting = [campaign for campaign in placement.campaigns if campaign.awaits(placement.run)]
    # A replacement is compiled to fit the states of its incumbent, whose program for this leg it has to see.
    incumbents = {
        campaign.name
        for campaign in awaiting
        if not campaign.is_active and campaign.goes_on_in(placement.run)
    }
    awaiting = [campaign for campaign in awaiting if not (campaign.is_active and campaign.name in incumbents)]
    if not (awaiting and view.serving):
        return []
    limits = [member.memory_limit_bytes or 0 for member in placement.members]
    roomy = list(compress(placement.members, memory.may_compile(limits)))
    return [
        Duty(campaign, memory.checkpoint_room(limits), round(turn * HUNG_S / TICK_S))
        for campaign in awaiting
        for turn, worker in enumerate(_compilers(campaign, roomy))
        if worker == placement.members[view.me].id
    ]


def _compilers(campaign: Campaign, workers: list[Member]) -> list[str]:
    """Recipes are spread over the workers, but each then stays with the latest that could load it.

    Without that one, the longest-serving worker that has not failed is the likeliest to have its modules.
    """
    start = 0 if campaign.attempts else campaign.id % len(workers)
    loaded_in = {
        attempt.compiler: number
        for number, attempt in enumerate(campaign.attempts, 1)
        if not attempt.error or attempt.refused_at_bytes
    }
    tried = {attempt.compiler for attempt in campaign.attempts}
    in_turn = workers[start:] + workers[:start]
    by_machine: dict[str, str] = {}
    for worker in sorted(in_turn, key=lambda worker: (-loaded_in.get(worker.id, 0), worker.id in tried)):
        by_machine.setdefault(worker.machine, worker.id)
    return list(by_machine.values())[:COMPILING_MACHINES]
