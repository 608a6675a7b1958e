# 1662: A lower recipe that is being compiled costs an alert a run's second step

State: partly fixed. Harm: promise. Found by the [review of the changed fault tests](../changed-fault-tests.md). The first fix of [1608](1608-lower-recipe-omits-a-runs-first-steps.md) caused it.

## How it showed

An alert ran at priority 1, beside a recipe that took 3 s to compile. One rank opened its bridge, slept for a second, and put four steps with `wait=False`, without `wait_for_analysis`.
If it held the GIL for 0.1 s between puts, it skipped the second step in three of four runs. With no pause at all it skipped all but the first, also in three of four.
Without the recipe, it skipped nothing in eight runs. The machine was overloaded. A default `put`, which waits briefly in so small a run, skipped nothing in five.

## Cause

For up to 2 s, while a recipe was compiled, only the first step was offered. The next offers needed a round trip after the first `put`.

## Fix

The offers go as far ahead as they would beside a job that reads all of every step, as 1608 tells. That is 8 steps in a small run, and at least 2.

**What remains.** If the workers or the ranks could not hold four whole steps, with their second copies, one step is still offered for those 2 s.
A simulation that calls `wait_for_analysis` before its first step waits until that time is over. It may then still have only two steps promised: see [2122](2122-slow-lower-recipe-shortens-the-promises.md).

## Test

`test_the_alert_is_promised_as_many_steps_as_it_would_be_beside_the_recipe` in `tests/simulated/jobs/test_late_recipes.py`.
`test_the_second_step_waits_for_no_recipe_of_a_lower_priority` in `tests/unit/scheduler/test_admission.py` is expected to fail with room for two steps.

## What did not work

Always offering two steps was rejected. A recipe on lean memory can join only one promised step, so it would skip the first of every run, though its simulation waits.

Offering one step only while a rank is in `wait_for_analysis` was rejected on paper. A simulation opens its bridge some time before it calls that, and the offers are out by then.
