"""Epoch numbers, which order the schedulers of a cluster without a clock.

From its high bits to its low ones, an epoch has a term, the mark of the scheduler that made it, and a count.
A scheduler takes the term after the latest that it knows of, from the contact file or from a worker. Its
epochs then exceed all of its predecessor's, however long that one goes on counting. The mark is random, so
two schedulers that take the same term still share no epoch.
"""

MARK_BITS = 20
COUNT_BITS = 24
_TERM_SHIFT = MARK_BITS + COUNT_BITS


def mark_of(epoch: int) -> int:
    return (epoch >> COUNT_BITS) % (1 << MARK_BITS)


def new_term(latest: int, mark: int) -> int:
    """Returns the first epoch of a scheduler that follows whichever one made the epoch `latest`."""
    return ((latest >> _TERM_SHIFT) + 1) << _TERM_SHIFT | mark << COUNT_BITS


def after(own: int) -> int:
    """Returns a scheduler's next epoch. One whose count has run out takes a new term."""
    return own + 1 if mark_of(own + 1) == mark_of(own) else new_term(own, mark_of(own))


def have_one_maker(epoch: int, other: int) -> bool:
    return bool(epoch and other) and mark_of(epoch) == mark_of(other)
