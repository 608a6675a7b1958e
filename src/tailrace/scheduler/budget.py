"""How many steps the workers and the ranks have room for."""

from collections import Counter
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from tailrace.protocol import memory
from tailrace.protocol.documents import COPY_BYTES_PER_S, Run, buffer_slots
from tailrace.protocol.jobs import KEEPER, AnalysisSpec, Steps
from tailrace.protocol.placement import Placement

MAX_CREDITS = 64
RUN_AHEAD_SHARE = 1 / 32
"""Of the room for data. Each step under way makes a version of the state, so only small ones run ahead."""
MAX_LAG = 512


@dataclass(frozen=True)
class Budget:
    credits: int = MAX_CREDITS
    """Steps that may be offered or in progress at once. Lagged steps and state are reserved apart."""
    ahead: int = 1
    """Future steps that may be offered at once."""
    room: int = 1
    """Steps that both the ranks and the workers could hold."""
    shortfall: str = ""
    """Why these analyses should not be taken on, with the figures."""


def plan(
    placement: Placement, run: Run, piece_bytes: Sequence[int], analyses: Sequence[AnalysisSpec]
) -> Budget:
    limit_bytes = _limit_bytes(placement)
    shares = memory.divide(limit_bytes)
    step_bytes = _worst_load(placement, dict(enumerate(piece_bytes)), copies=2)
    state_bytes = sum(
        (1 + steps_at_once(placement, each, len(analyses)))
        * _worst_load(placement, each.state_bytes, copies=2)
        for each in analyses
    )
    scratch_bytes = max(
        (_worst_load(placement, each.scratch_bytes, copies=1) for each in analyses), default=0
    )
    task_bytes = scratch_bytes + sum(_executor_bytes(placement, each) for each in analyses)
    depths: dict[Steps, int] = {}
    for analysis in analyses:
        depths[analysis.steps] = max(analysis.depth, depths.get(analysis.steps, 0))
    lagged = sum(depths.values())
    room_bytes = shares.data_bytes - state_bytes
    credits = max(0, min(MAX_CREDITS, room_bytes // max(1, step_bytes) - lagged))
    slots, tightest = min(
        (buffer_slots(size, run.buffer_bytes[rank]), rank) for rank, size in enumerate(piece_bytes)
    )

    shortfall = ""
    way_out = "Add workers, raise their --memory-limit, or read less."
    if credits < 1:
        needed_bytes = memory.BASE_BYTES + ((lagged + 1) * step_bytes + state_bytes) / memory.DATA_SHARE
        shortfall = (
            f"a worker would need a memory limit of {_mb(needed_bytes)} and has {_mb(limit_bytes)}: "
            f"{lagged + 1} steps of {_mb(step_bytes)} each (with second copies and cover for a lost worker) "
            f"and {_mb(state_bytes)} of state must fit in {_mb(shares.data_bytes)} of it. {way_out}"
        )
    elif task_bytes > shares.task_bytes:
        shortfall = (
            f"a worker's {len(analyses)} executors would need {_mb(task_bytes)}, and its memory limit "
            f"of {_mb(limit_bytes)} leaves them {_mb(shares.task_bytes)}. {way_out}"
        )
    elif max(depths.values(), default=0) > MAX_LAG:
        shortfall = f"it lags by {max(depths.values())} steps, and the limit is {MAX_LAG}. Use a scan."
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
    return Budget(credits, max(1, min(slots // 2, (credits + 1) // 2)), min(slots, credits), shortfall)


def steps_at_once(placement: Placement, analysis: AnalysisSpec, analyses: int) -> int:
    """A value that waits is held three times: by the store, in transit, and by the executor."""
    shares = memory.divide(_limit_bytes(placement))
    scratch_bytes = _worst_load(placement, analysis.scratch_bytes, copies=1)
    state_bytes = _worst_load(placement, analysis.state_bytes, copies=2)
    by_scratch = shares.task_bytes // analyses // (3 * scratch_bytes + 1)
    by_state = int(RUN_AHEAD_SHARE * shares.data_bytes) // analyses // (state_bytes + 1)
    return max(1, min(MAX_CREDITS, by_scratch, by_state))


def _executor_bytes(placement: Placement, analysis: AnalysisSpec) -> int:
    """It keeps its homes' state between steps, and has two more versions of the one that it is updating."""
    kept_bytes = _worst_load(placement, analysis.state_bytes, copies=1)
    return memory.EXECUTOR_BASE_BYTES + kept_bytes + 2 * max(analysis.state_bytes.values(), default=0)


def _limit_bytes(placement: Placement) -> int:
    return min(member.memory_limit_bytes or 0 for member in placement.members)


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
