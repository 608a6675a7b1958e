"""What a plan takes from a pool."""

from pathlib import Path

from click import UsageError

from tailrace.bridge.names import stated_names
from tailrace.cli.plan.rehearsal import Cluster
from tailrace.pool.folder import PoolFolder
from tailrace.pool.seating import SeatingPlan, next_plan
from tailrace.protocol.wire.messages import SIMULATION_VARIABLE
from tailrace.recording.members import MemberRecordings


def member_cluster(folder: Path, limit_bytes: int | None) -> Cluster:
    """The cluster that a member gets in an empty pool, with the least memory limit of any machine."""
    (pool := PoolFolder(folder)).require()
    machines = {machine.name: machine for machine in pool.machines()}
    seats = next_plan(SeatingPlan(), [*machines.values()], ["planned"], {}, str).seats if machines else {}
    if not seats:
        raise ValueError(f"the machines that run `tailrace pool {folder}` have no room for a member")
    workers = seats["planned"].workers
    racks = {machines[name].group for name in workers if machines[name].rack}
    limit_bytes = limit_bytes or min(machine.memory_limit_bytes for machine in machines.values())
    return Cluster(len(workers), len(set(workers)), limit_bytes, max(1, len(racks)))


def member_recording(kept: Path | None) -> Path | None:
    if kept is None:
        return None
    if not (member := stated_names(None, None, None).simulation):
        raise UsageError(f"with a pool, --keep needs the member's name in {SIMULATION_VARIABLE}")
    return MemberRecordings(kept).recording(member)
