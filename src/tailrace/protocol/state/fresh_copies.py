"""What results say once a function that may have changed its own variables has been given a fresh copy.

Each load of a program opens new copies of the analyst's functions. With a step's values, every executor that
has called some says since which step it has had them, and whether their variables have changed. The
coordinator keeps that in its watermark, and a campaign keeps it with each run, also in its saved states.

A fresh copy loses nothing only if the copy before it is known to have stayed unchanged. Otherwise `since`
moves to the fresh copy's first step. See journal/fresh-copies.md.
"""

from typing import NamedTuple

REMARK = (
    "a function that changes its own variables began again at step {step}, with those that it was submitted "
    "with. That does no harm to a cache or a work array. To keep anything else, use "
    "x.apply(f, ..., state=initial)"
)


class Copies(NamedTuple):
    """The copies of the analyst's functions that are behind a step. Executors give the first two fields."""

    first_step: int
    """The first step of the newest one."""
    have_changed: bool
    """Whether the variables of one of them have changed."""
    since: int | None = None
    """The last step at which changed variables began again, or may have."""
    is_in_doubt: bool = False
    """Whether it is not known that any had changed before that step."""
    was_announced: bool = False

    @property
    def remark(self) -> str:
        """What the next value has to say. Most functions change nothing, so a doubt shows only in `since`."""
        is_known = self.since is not None and (self.have_changed or not self.is_in_doubt)
        return REMARK.format(step=self.since) if is_known and not self.was_announced else ""


class Watched(NamedTuple):
    """How an analysis' copies stood in one run, as far as that is known."""

    analysis: str
    end: int
    """It covers the steps before this one."""
    copies: Copies


def together(one: Copies | None, other: Copies | None) -> Copies | None:
    """What two executors say of one step."""
    if one is None or other is None:
        return one or other
    return Copies(max(one.first_step, other.first_step), one.have_changed or other.have_changed)


def following(earlier: Copies, fresh: Copies, are_all_steps_known: bool = True) -> Copies:
    """The fresh copies, once they have taken the place of the earlier ones."""
    is_rolled_back = earlier.since is not None and earlier.since > fresh.first_step
    if earlier.have_changed or (is_rolled_back and not earlier.is_in_doubt):
        return Copies(fresh.first_step, fresh.have_changed, since=fresh.first_step)
    if is_rolled_back or not are_all_steps_known:
        return in_doubt(fresh)
    return earlier._replace(first_step=fresh.first_step, have_changed=fresh.have_changed)


def in_doubt(fresh: Copies) -> Copies:
    """The fresh copies, if nothing shows what became of earlier ones."""
    return Copies(fresh.first_step, fresh.have_changed, since=fresh.first_step, is_in_doubt=True)


def after_step(known: Copies, behind_step: Copies, forfeited: int = 0) -> Copies:
    """The watermark's `copies` after a step. `forfeited` is as in `Pipeline`."""
    if behind_step.first_step > known.first_step:
        return following(known, behind_step, are_all_steps_known=forfeited <= known.first_step)
    return known._replace(have_changed=known.have_changed or behind_step.have_changed)


def merged(older: tuple[Watched, ...], newer: tuple[Watched, ...]) -> tuple[Watched, ...]:
    """For each analysis of a run: the account that reaches furthest."""
    by_end = sorted([*older, *newer], key=lambda watched: watched.end)
    return tuple(sorted({watched.analysis: watched for watched in by_end}.values(), key=lambda w: w.analysis))
