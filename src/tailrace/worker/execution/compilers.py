"""Which workers compile a recipe for a run. Each works that out from the placement alone.

One begins at once. In case its machine hangs, workers on other machines follow it in turn, and the scheduler
takes the first job that it is offered.
"""

from itertools import compress
from typing import NamedTuple

from tailrace.protocol.control import memory
from tailrace.protocol.control.job_records import JobRecord, JobVersion
from tailrace.protocol.control.placement import Member
from tailrace.protocol.control.step_timings import HUNG_S
from tailrace.protocol.state.legs import Leg
from tailrace.protocol.state.snapshots import History
from tailrace.protocol.state_machine import TICK_S
from tailrace.worker.view import View

COMPILING_MACHINES = 3


class Duty(NamedTuple):
    """A recipe that this worker is to compile."""

    version: JobVersion
    history: History
    room_bytes: int
    """The room for its checkpoints."""
    delay_ticks: int
    """For how long it is left to the workers before this one."""


def duties(view: View) -> list[Duty]:
    placement = view.placement
    awaiting = [(record, version) for record in placement.records for version in _due(record, placement.run)]
    if not (awaiting and view.serving):
        return []
    limits = [member.memory_limit_bytes or 0 for member in placement.members]
    roomy = list(compress(placement.members, memory.may_compile(limits)))
    return [
        Duty(version, record.history(version), memory.checkpoint_room(limits), round(turn * HUNG_S / TICK_S))
        for record, version in awaiting
        for turn, worker in enumerate(_compilers(version, roomy))
        if worker == placement.members[view.me].id
    ]


def _due(record: JobRecord, leg: Leg) -> list[JobVersion]:
    """A proposal is compiled to fit the states of the version that serves, so it has to see that program."""
    awaiting = record.awaiting(leg)
    return awaiting[:1] if awaiting and awaiting[0].goes_on_in(leg) else awaiting


def _compilers(version: JobVersion, workers: list[Member]) -> list[str]:
    """Recipes are spread over the workers, but each then stays with the latest that could load it.

    Without that one, the longest-serving worker that has not failed is the likeliest to have its modules.
    """
    spans = [span for span in version.spans if span.compiler]
    start = 0 if spans else version.id % len(workers)
    loaded_in = {
        span.compiler: number
        for number, span in enumerate(spans, 1)
        if not span.refusal or span.refused_at_bytes
    }
    tried = {span.compiler for span in spans}
    in_turn = workers[start:] + workers[:start]
    by_machine: dict[str, str] = {}
    for worker in sorted(in_turn, key=lambda worker: (-loaded_in.get(worker.id, 0), worker.id in tried)):
        by_machine.setdefault(worker.machine, worker.id)
    return list(by_machine.values())[:COMPILING_MACHINES]
