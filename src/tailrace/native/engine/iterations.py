"""Which of a program's outputs are steps, and which numbers they have.

A restart must number its steps as the run before would have, and knows nothing but its own iterations. So
only the regular outputs, which are `Interval` apart, count. Codes add others where they stop, where they are
told to write a checkpoint, and where they restart.
"""

from collections import Counter
from collections.abc import Sequence

MOST_HELD = 4
"""How many of a run's first outputs a rank keeps, while they do not show which are regular."""


def number_of(iteration: int, interval: int) -> int:
    """The step of a regular output."""
    return -(-iteration // interval)


def lead_of(iteration: int, interval: int) -> int:
    """By how many iterations `number_of` rounds up."""
    return -iteration % interval


def first_regular(iterations: Sequence[int], interval: int) -> int | None:
    """The place of the first regular output among a run's first ones. None if those do not tell yet.

    A beat off the multiples of the interval needs a lead of two, since irregular outputs may agree by chance.
    """
    beats = Counter(iteration % interval for iteration in iterations)
    is_clear = iterations[0] % interval == 0 or beats[0] > 1 or max(beats.values()) > beats[0] + 1
    return likeliest_regular(iterations, interval) if is_clear or len(iterations) > MOST_HELD else None


def likeliest_regular(iterations: Sequence[int], interval: int) -> int:
    """The best guess at `first_regular`. A multiple counts double, unless the run may have stopped there.

    A beat comes last if the run has passed one of its iterations without an output.
    """
    beats = [iteration % interval for iteration in iterations]
    votes = Counter(beats)
    votes[0] += beats[:-1].count(0)

    def likelihood(beat: int) -> tuple[bool, int, bool]:
        due = range(iterations[0] + (beat - iterations[0]) % interval, iterations[-1] + 1, interval)
        return len(due) == beats.count(beat), votes[beat], beat == 0 and votes[0] > 1

    return beats.index(max(beats, key=likelihood))


def is_regular(iteration: int, regular: int, extras: Sequence[int], interval: int) -> bool:
    """Whether an output keeps the beat of the last `regular` one, or shows that the program has a new beat.

    It shows that by keeping the beat of the latest of the `extras` in between, or by being the very next on
    that of an earlier one. In a long pause, more distant checkpoints would often agree by chance.
    """
    is_on_beat = any((iteration - earlier) % interval == 0 for earlier in (regular, *extras[-1:]))
    return is_on_beat or iteration - interval in extras


def interrupted_beat(last: int, regular: int, extras: Sequence[int], interval: int) -> int | None:
    """Which of the `extras` seems to have begun a beat, whose second output was due after the run's `last`.

    It has the step that the old beat has failed to fill, so no restart can need that step.
    """
    missed = number_of(regular, interval) + 1
    recent = [extra for extra in extras if last - extra < interval and number_of(extra, interval) == missed]
    return recent[-1] if recent and number_of(last, interval) > missed else None
