# 1662: A lower recipe that is being compiled costs an alert a run's second step

State: fixed. Harm: promise. Found by the [review of the changed fault tests](../changed-fault-tests.md). The first fix of [1608](1608-lower-recipe-omits-a-runs-first-steps.md) caused it.

## How it showed

An alert ran at priority 1, beside a recipe that took 3 s to compile. One rank opened its bridge, slept for a second, and put four steps with `wait=False`, without `wait_for_analysis`.
If it held the GIL for 0.1 s between puts, it skipped the second step in three of four runs. With no pause at all it skipped all but the first, also in three of four.
Without the recipe, it skipped nothing in eight runs. The machine was overloaded. A default `put`, which waits briefly in so small a run, skipped nothing in five.

## Cause

For up to 2 s, while a recipe was compiled, only the first step was offered. The next offers needed a round trip after the first `put`.

## Fix

The alert is offered its steps as if there were no recipe. The recipe gets [offers of its own](../offers.md) for the same steps once it is ready.

## Test

`test_the_alert_has_all_its_promises_at_once` in `tests/simulated/jobs/test_late_recipes.py`.

## What did not work

0.6.0 offered as many steps as would fit beside a job that reads everything. On small workers that was still one.

Always offering two steps was rejected. A recipe on lean memory can join only one promised step, so it would skip the first of every run, though its simulation waits.

Offering one step only while a rank is in `wait_for_analysis` was rejected on paper. A simulation opens its bridge some time before it calls that, and the offers are out by then.
