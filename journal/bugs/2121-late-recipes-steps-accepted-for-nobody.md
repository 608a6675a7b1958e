# 2121: Steps that only a late recipe asks for are accepted for nobody

State: fixed. Harm: promise. Found by the tester of the fixes to admission. It is a rest of [1608](1608-lower-recipe-omits-a-runs-first-steps.md), before whose fix the same steps had no rows.

## How it showed

An alert of a higher priority read every tenth step, and a recipe was ready just after the first put. Steps 1 to 8 were `accepted`, and `wait_for_analysis` returned True, but no analysis got them. The recipe has them as `skipped`.

## Cause

The steps were promised while no job asked for them, and the recipe cannot join more promised steps than it has room for. A recall looks only at the steps in `Schedule.withheld`, which these are not.

## Fix

While a recipe that owes a result for every step is not ready, no step is offered to nobody. Once it is ready, it is [offered](../offers.md) the coming steps, even those that others were promised.
A step that was offered before the recipe was submitted stays admitted, since no analysis asked for it then.

## Test

`test_no_step_that_it_asks_for_is_accepted_for_nobody` in `tests/simulated/jobs/test_late_recipes.py`.

## What did not work

Recalling these steps was rejected on paper. The ranks cut for the recipe only from `Pipeline.since` on, so they could not be offered to it again, and `wait_for_analysis` would wait out its timeout at each.
