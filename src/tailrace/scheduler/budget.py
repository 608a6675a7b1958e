"""How many steps the workers and the ranks have room for."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from tailrace.protocol.documents import Run, buffer_slots
from tailrace.protocol.jobs import KEEPER, AnalysisSpec, Steps
from tailrace.protocol.placement import DATA_SHARE, Placement, executor_bytes

MAX_CREDITS = 64
STATE_COPIES = 3
"""The committed state, the one being committed, and the one being made."""
COPY_BYTES_PER_S = 1e9
"""A cautious rate for a rank's copy, which has to fit inside `put_timeout`."""


@dataclass(frozen=True)
class Budget:
    credits: int = MAX_CREDITS
    """Steps that may be offered or in progress at once. Lagged steps and state are reserved apart."""
    ahead: int = 1
    """Future steps that may be offered at once."""
    shortfall: str = ""
    """Why these analyses should not be taken on, with the figures."""


def plan(
    placement: Placement, run: Run, piece_bytes: Sequence[int], analyses: Sequence[AnalysisSpec]
) -> Budget:
    limit_bytes = min(member.memory_limit_bytes or 0 for member in placement.members)
    step_bytes = _worst_load(placement, dict(enumerate(piece_bytes)), copies=2)
    state_bytes = STATE_COPIES * sum(_worst_load(placement, each.state_bytes, copies=2) for each in analyses)
    scratch_bytes = max(
        (_worst_load(placement, each.scratch_bytes, copies=1) for each in analyses), default=0
    )
    depths: dict[Steps, int] = {}
    for analysis in analyses:
        depths[analysis.steps] = max(analysis.depth, depths.get(analysis.steps, 0))
    lagged = sum(depths.values())
    room_bytes = int(DATA_SHARE * limit_bytes) - state_bytes
    credits = max(0, min(MAX_CREDITS, room_bytes // max(1, step_bytes) - lagged))
    slots, tightest = min(
        (buffer_slots(size, run.buffer_bytes[rank]), rank) for rank, size in enumerate(piece_bytes)
    )

    shortfall = ""
    way_out = "Add workers, raise their --memory-limit, or read less."
    if credits < 1:
        needed_bytes = ((lagged + 1) * step_bytes + state_bytes) / DATA_SHARE
        shortfall = (
            f"a worker would need a memory limit of {_mb(needed_bytes)} and has {_mb(limit_bytes)}: "
            f"{lagged + 1} steps of {_mb(step_bytes)} each (with second copies and cover for a lost worker) "
            f"and {_mb(state_bytes)} of state must fit in {DATA_SHARE:.0%} of it. {way_out}"
        )
    elif scratch_bytes > executor_bytes(limit_bytes):
        shortfall = (
            f"a worker's tasks would hold {_mb(scratch_bytes)} of intermediate values, and its memory limit "
            f"of {_mb(limit_bytes)} leaves them {_mb(executor_bytes(limit_bytes))}. {way_out}"
        )
    elif slots < 1:
        shortfall = (
            f"rank {tightest} would send {_mb(piece_bytes[tightest])} a step, and its buffer_bytes is "
            f"{run.buffer_bytes[tightest]}. Raise that, or read less."
        )
    elif max(piece_bytes) > COPY_BYTES_PER_S * run.put_timeout_s:
        shortfall = (
            f"a rank would copy {_mb(max(piece_bytes))} a step, which may not fit in its put_timeout of "
            f"{run.put_timeout_s:g} s. Make that {max(piece_bytes) / COPY_BYTES_PER_S:.3g} s, or read less."
        )
    return Budget(credits, max(1, min(slots // 2, (credits + 1) // 2)), shortfall)


def _worst_load(placement: Placement, by_home: Mapping[int, int], copies: int) -> int:
    """The most that one worker holds of these, now or after the loss of another."""
    loads: Counter[int] = Counter()
    for home, size in by_home.items():
        if home != KEEPER:
            loads.update(dict.fromkeys(placement.holders(home)[:copies], size))
    sizes = [size for home, size in by_home.items() if home != KEEPER] or [0]
    survivors = max(1, len(placement.members) - 1)
    after_loss = copies * (sum(sizes) // survivors + max(sizes))
    return min(sum(sizes), max([after_loss, *loads.values()])) + by_home.get(KEEPER, 0)


def _mb(size_bytes: float) -> str:
    return f"{size_bytes / 1e6:,.1f} MB"
