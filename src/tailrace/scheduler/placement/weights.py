"""How much of an ordinary worker's share each worker has the memory for."""

from collections.abc import Sequence

import numpy as np

from tailrace.protocol.arrays.integers import Integers
from tailrace.protocol.control import memory
from tailrace.protocol.control.failure_groups import failure_groups
from tailrace.protocol.control.placement import Member, Placement
from tailrace.scheduler.placement.demand import Bytes, Demand, coordinated_bytes, document_bytes
from tailrace.scheduler.placement.loads import results_beyond, shares_after_loss, shares_of

AMPLE_CREDITS = 8
"""A worker with room for this many steps of an equal share gets an equal share, whatever the others have."""
ALIKE = 0.95
"""Machines of one kind differ a little in their memory. A worker with this share of the usual is ordinary."""
STANDBY_WEIGHT = 0.25
"""A worker with a lower weight would limit its primary, so it stands by only for want of another group."""
SURE_DATA_PART = (1 - memory.RESULT_SHARE - memory.TASK_SHARE) / (
    1 - memory.RESULT_SHARE - memory.MARGIN_SHARE
)
"""The part of its usual share that is left for data while the executors use all of theirs."""


def memory_weights(members: Sequence[Member], demand: Demand) -> list[float]:
    """By worker: how much of an ordinary worker's share it has the memory for, from 0 to 1."""
    shares = shares_of([member.memory_limit_bytes or 0 for member in members])
    data, _, results, _ = shares.T
    data -= (_held_without_ranks(members, results, demand) / SURE_DATA_PART).astype(int)
    return _weights(shares, demand)


def _weights(shares: Integers, demand: Demand) -> list[float]:
    """`shares` has a row of `memory.Shares` for each worker."""
    others, (data, tasks, _, common) = max(1, len(shares) - 1), shares.T
    if not len(roomy := shares[data >= 0]):
        # The jobs may just fit on the largest workers, but on none that is much smaller.
        return [*map(float, common >= SURE_DATA_PART * common.max())]
    ordinary = memory.Shares(*roomy[np.lexsort(roomy.T[::-1])[len(roomy) // 2]])
    states = [demand.by_rank(claim.spec.state_bytes) for claim in demand.claims]
    scratch = max((demand.by_rank(claim.spec.scratch_bytes).sum() for claim in demand.claims), default=0)
    held = 2 * (AMPLE_CREDITS * demand.whole + demand.earlier_bytes() + 2 * sum(states))
    held += 2 * sum(demand.static.values())
    base_bytes = len(demand.claims) * memory.EXECUTOR_BASE_BYTES
    base_bytes += max((claim.spec.working_bytes for claim in demand.claims), default=0)
    data_bytes = min(ordinary.data_bytes, held.sum() / others + 2 * held.max())
    task_bytes = min(ordinary.task_bytes, base_bytes + 3 * (sum(map(np.sum, states)) + scratch) / others)
    # Ranks come whole, so a worker may end up with one more than its share.
    one_rank = held.max() * others / max(1, held.sum())
    by_tasks = (tasks - base_bytes) / max(1, task_bytes - base_bytes)
    reduced = np.minimum(data / max(1, data_bytes), by_tasks).clip(max=1) - one_rank / 2
    is_ordinary = (data >= ALIKE * data_bytes) & (tasks >= ALIKE * task_bytes)
    return [*np.where(is_ordinary, 1.0, reduced.clip(min=0)).tolist()]


def _held_without_ranks(members: Sequence[Member], result_shares: Bytes, demand: Demand) -> Bytes:
    """By worker: the data that it would hold however few ranks it had."""
    after_loss = 2 * shares_after_loss(np.ones(len(members)), failure_groups(members))
    results = [coordinated_bytes(claim.spec) for claim in demand.claims]
    documents = sum(document_bytes(claim.spec) for claim in demand.claims)
    return results_beyond(result_shares, results, after_loss.max()) + documents + stand_in_bytes(members)


def stand_in_bytes(members: Sequence[Member]) -> Integers:
    """By worker: the room for a stand-in, unless it cannot keep one."""
    return np.array([memory.STAND_IN_BYTES * bool(member.stand_in) for member in members], int)


def crowds_out_second_copies(placement: Placement, demand: Demand) -> bool:
    """Whether a worker is its own standby only because no other has room for the results and documents."""
    members = placement.members
    if len(members) < 2 or all(worker != standby for worker, standby in enumerate(placement.standbys)):
        return False
    without = _weights(shares_of([member.memory_limit_bytes or 0 for member in members]), demand)
    return sorted(memory_weights(members, demand))[-2] < STANDBY_WEIGHT <= sorted(without)[-2]
