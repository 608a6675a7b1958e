# 7410: A recipe that ranks no longer wait for is `running`, and then begins with a skip

State: fixed. Harm: promise. Found by the release tester, a model, while it made a weakened test strict again.

## How it showed

A recipe below an alert took over 30 s to compile, so `wait_for_analysis` had given it up. Once the status called it `running`, the simulation put a step, and the recipe's first result was `skipped`.
No data was lost, since the alert had that step. A real test had met this race, and had been given a wait that hid it.

## Cause

The scheduler started the recipe first, and offered it the step afterwards. Ranks normally wait through that moment, but not for a recipe that they have given up.
Such a recipe had been invited since the fix of [6240](6240-open.md), and the fix of [7200](7200-late-alert-skips-accepted-steps.md) replaced that condition with another.

## Fix

A recipe is started without an invitation only while the ranks wait for it (`Newcomers.may_invite`). An invited one is `running` only once the ranks have agreed to its first step.

## Test

`test_a_late_recipe_gets_a_step_that_is_put_as_soon_as_it_runs` in `tests/simulated/jobs/test_borders.py`. Its case with 40 s fails without the fix.

## Cost

Such a recipe begins as a new dict does, so it is invited again from a later step if the ranks get there first.
