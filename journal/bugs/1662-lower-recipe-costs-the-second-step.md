# 1662: A lower recipe that is being compiled costs an alert a run's second step

State: open. Harm: promise. Found by the [review of the changed fault tests](../changed-fault-tests.md). The fix of [1608](1608-lower-recipe-omits-a-runs-first-steps.md) caused it.

## How it showed

An alert ran at priority 1, beside a recipe that took 3 s to compile. One rank opened its bridge, slept for a second, and put four steps with `wait=False`, without `wait_for_analysis`.
If it held the GIL for 0.1 s between puts, it skipped the second step in three of four runs. With no pause at all it skipped all but the first, also in three of four.
Without the recipe, it skipped nothing in eight runs. The machine was overloaded. A default `put`, which waits briefly in so small a run, skipped nothing in five.

## Cause

For up to 2 s, while a recipe is compiled, only the first step is offered. The next offers need a round trip after the first `put`.

## Fix

None. A simulation that calls `wait_for_analysis` before its first step waits until that time is over.

## Test

`test_the_second_step_waits_for_no_recipe_of_a_lower_priority` in `tests/unit/scheduler/test_admission.py` has what 0.5.0's test demanded, and is expected to fail.

## What did not work

Offering two steps was rejected on paper. A recipe with room for one would then omit the first step of every run, though its simulation waits. A missing row is worse than a skip.

The scheduler could offer one step only while a rank is in `wait_for_analysis`, if ranks told it so. There was no time to build that.
