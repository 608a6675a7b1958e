"""What results say once a function that changes its own variables has been given a fresh copy.

Each load of a program opens new copies of the analyst's functions. With a step's values, every executor that
has called some says since which step it has had them, and whether their variables have changed. The
coordinator keeps both in its watermark. See journal/fresh-copies.md.
"""

from typing import NamedTuple

REMARK = (
    "a function that changes its own variables began again at step {step}, with those that it was submitted "
    "with. That does no harm to a cache or a work array. To keep anything else, use "
    "x.apply(f, ..., state=initial)"
)


class Copies(NamedTuple):
    """The copies of the analyst's functions that are behind a step."""

    first_step: int
    """The first step of the newest one."""
    have_changed: bool
    """Whether the variables of one of them have changed. In a watermark, earlier copies count too."""
    follow_others: bool = False
    """Whether earlier steps had other copies. Only a watermark knows this and the next."""
    were_announced: bool = False

    @property
    def since(self) -> int | None:
        """The step at which variables that had changed may have begun again."""
        return self.first_step if self.have_changed and self.follow_others else None

    @property
    def remark(self) -> str:
        """What the next value has to say."""
        return "" if self.since is None or self.were_announced else REMARK.format(step=self.since)


def together(one: Copies | None, other: Copies | None) -> Copies | None:
    """What two executors say of one step."""
    if one is None or other is None:
        return one or other
    return Copies(max(one.first_step, other.first_step), one.have_changed or other.have_changed)


def after_step(known: Copies, behind_step: Copies) -> Copies:
    """Those of the watermark after a step."""
    have_changed = known.have_changed or behind_step.have_changed
    if behind_step.first_step > known.first_step:
        return Copies(behind_step.first_step, have_changed, follow_others=True)
    return known._replace(have_changed=have_changed)
