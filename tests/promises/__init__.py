"""The promises, tried on real processes and judged by `tests.checker`. The suite runs those in `short`."""
