# 6340: An analysis without state gives values from two versions of an imported file

State: fixed. Harm: wrong. Foreseen by the author of the pins, and shown by the tester of analysts' code.

## How it showed

A module of `import_on_workers` reads a gain as it is imported. The first step of an `apply` is slow. Meanwhile the file is edited from 1 to 100, and the ranks redistribute.
The values were 1, 1, 100, 100, all `ok` and with no `reason`.

## Cause

A leg took the pins that the legs before had committed as it started. It waits only for their analyses with state, so the others might have committed none yet.

## Fix

A coordinator does not pin a file while an earlier leg of the same analysis still has steps to commit. It takes that leg's pins as they come, and judges its own step by them.
See `import_pins.to_judge_by`. The values are now 1, 1, `failed`, `failed`, and 1 again once the file is back.

## Test

`test_a_leg_that_has_yet_to_commit_a_step_pins_its_imports_for_the_next` in `tests/cluster/own_code/test_pinned_imports.py`.

## Cost

Such a step's result waits for the first result of the leg before, as it would within one leg. If that one hangs, the analysis is suspended, as it was before.

## What did not work

We did not build two other ways. If the scheduler waited for every analysis before it starts a leg, all jobs would pay for those that import, and an import inside a function can come at any step.
If each leg checked the other's pins without waiting, both could commit at the same moment.
