# 5148: A rank that goes on after a refused put still mixes steps if no time is given

State: open. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

Two ranks call `put(arrays)` with the default `time`. Rank 1's put of step 1 is refused, and it goes on. Steps 1 to 3 are `ok` with [1, 2], [2, 3] and [3, 4]. This is the wrong answer of 4706. Its entry and api.md admit the rule, but the entry says fixed, and the README lists nothing. It showed in every run, and the control passes.

## Cause

`Refusals.move_on` has only the time to tell a second try from the next step.

## Fix

None has been built. Without a time, a rank that tries again and one that goes on make the same calls, so either guess mixes the steps of one of them.
The rank could refuse every put without a time after a refused one. That would end the second try without a time, which the manual allows.

## Test

`tests/known/cases/clients/refused_put_without_a_time_mixes_steps.py`, as an expected failure.
