"""Which of a program's outputs are steps, and which numbers they have.

A restart must number its steps as the run before would have, and knows nothing but its own iterations. So
only the regular outputs, which are `Interval` apart, count. Codes add others where they stop, where they are
told to write a checkpoint, and where they restart.
"""

from collections.abc import Sequence


def number_of(iteration: int, interval: int) -> int:
    """The step of a regular output."""
    return -(-iteration // interval)


def first_regular(iterations: Sequence[int], interval: int) -> int | None:
    """The place of the first regular output among a run's first ones. None if those do not tell yet."""
    for place, iteration in enumerate(iterations):
        later = iterations[place + 1 :]
        if iterations[0] % interval == 0 or any((other - iteration) % interval == 0 for other in later):
            return place
    return 0 if len(iterations) > 2 else None


def steps_ahead(iteration: int, regular: int, latest: int, interval: int) -> int:
    """By how many steps an output follows the last regular one. It is 0 for one that is not regular.

    One that keeps the interval to the `latest` output is regular too, since the program has changed its beat.
    """
    if (iteration - regular) % interval and (iteration - latest) % interval:
        return 0
    return number_of(iteration, interval) - number_of(regular, interval)
