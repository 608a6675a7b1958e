"""The ranges of the numbers in messages. The decoder refuses any other."""

from typing import Annotated, TypeAlias

from msgspec import Meta

MAX_RANKS = 1 << 20
MAX_STEP = 1 << 60
SIMULATION_VARIABLE = "TAILRACE_SIMULATION"
LAUNCH_VARIABLE = "TAILRACE_LAUNCH"
FOLLOWS_VARIABLE = "TAILRACE_FOLLOWS"
"""These environment variables stand in for the `simulation`, `launch` and `follows` of a bridge."""

Step: TypeAlias = Annotated[int, Meta(ge=0, le=MAX_STEP)]
RankNumber: TypeAlias = Annotated[int, Meta(ge=0, lt=MAX_RANKS)]
JobId: TypeAlias = Annotated[int, Meta(gt=0, le=1 << 61)]
