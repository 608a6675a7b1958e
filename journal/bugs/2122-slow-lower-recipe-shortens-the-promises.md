# 2122: While a lower recipe is compiled, an alert has only two steps promised

State: fixed. Harm: promise. Found by the tester of the fixes to admission. The fix of [1608](1608-lower-recipe-omits-a-runs-first-steps.md) caused it.

## How it showed

Ranks declared 24 MB, an alert read a little of that, and a lower recipe took over 2 s to compile. After `wait_for_analysis`, a burst of puts with `wait=False` skipped steps 2 to 5 in eight runs of nine, and in none of nine before that fix.
Steps of 3 ms skipped in one run of four, and steps of 0.1 s in none.

## Cause

Until the first put, the offers went only as far ahead as they would beside a recipe that reads everything. With large arrays that is two steps.

## Fix

Nothing is presumed of a recipe that is being compiled. It gets [offers of its own](../offers.md) for the steps that the alert was promised.

## Test

`test_the_alert_has_all_its_promises_at_once` in `tests/simulated/jobs/test_late_recipes.py`.
