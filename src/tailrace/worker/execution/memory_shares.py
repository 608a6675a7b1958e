"""Which executors are killed when a worker runs short of memory: the lowest priorities, largest first."""

from collections.abc import Mapping
from typing import NamedTuple, TypeVar

from tailrace.protocol.control.placement import Placement
from tailrace.protocol.wire import campaign_messages as cm

Process = TypeVar("Process")


class Usage(NamedTuple):
    priority: int
    size_bytes: int


def victims(usages: Mapping[Process, Usage], room_bytes: int) -> list[Process]:
    """The processes to kill, so that the rest fit. Each priority has the room that the higher ones leave."""
    killed = []
    for process in sorted(usages, key=lambda user: (-usages[user].priority, usages[user].size_bytes)):
        if usages[process].size_bytes <= room_bytes:
            room_bytes -= usages[process].size_bytes
        else:
            killed.append(process)
    return killed


def priority_of(order: cm.Order, placement: Placement) -> int:
    """A helper process has the priority of the recipe that it works for."""
    priorities = {job.id: job.priority for job in placement.jobs}
    priorities |= {version.id: version.priority for version in placement.job_versions()}
    match order:
        case cm.Compile():
            owners = [order.campaign]
        case cm.Resume() | cm.Recall():
            owners = [order.job]
        case cm.Dump():
            owners = [snapshot.job for snapshot in order.snapshots]
    return max((priorities[owner] for owner in owners if owner in priorities), default=0)
