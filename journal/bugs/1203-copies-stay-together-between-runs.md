# 1203: Both copies stay on one machine between runs

State: fixed. Harm: lost. Found by the record tester.

## How it showed

Two 3 GB workers shared a machine, and a 300 MB one was on a second. A large job brought the copies of a recipe's small sum together on the first, and ended with its run.
15 s later that machine crashed. The recipe's state and results were gone, although they fitted on the second. They survived if the large job was cancelled before the run ended.

## Cause

The fix of [1044](1044-copies-stay-together.md) looked for room only while a run was open.

## Fix

It looks between runs too, since [1050](1050-small-machine-gets-waiting-states.md) made the plan count those states. It waits only until an ended job's states have passed to their recipe.

## Test

`test_copies_that_a_large_job_brought_together_move_apart_once_it_has_ended_with_its_run` in `tests/simulated/placement/test_machines.py`.

## Cost

One more epoch at the end of such a run.

## What did not work

Nothing else was tried.
