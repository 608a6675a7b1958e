"""The names of a run's legs.

A run whose ranks redistribute their blocks has one leg for each decomposition. To the cluster each leg is a
run of its own, which goes on from the one before it as a restart would. To users they are all one run.
"""


def leg_id(run: str, redistributions: int) -> str:
    return f"{whole_run(run)}+{redistributions}"


def whole_run(leg: str) -> str:
    """The id of the run that a leg belongs to, which is also that of its first leg."""
    return leg.partition("+")[0]


def is_later_leg(leg: str) -> bool:
    return leg != whole_run(leg)


def is_same_run(first: str, second: str) -> bool:
    return whole_run(first) == whole_run(second)


def is_other_leg(first: str, second: str) -> bool:
    """Whether they are two legs of one run."""
    return first != second and is_same_run(first, second)
