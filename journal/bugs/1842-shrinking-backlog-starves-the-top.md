# 1842: A backlog that has to shrink starves the top priority

State: fixed. Harm: stops. Found by the tester of the scheduler's late fixes.

## How it showed

On two workers of 1 GB, a slow job of a lower priority had a backlog. Then four results of 56 MB appeared, whose size was not declared.
The top priority skipped 78 steps in a row, and all 272 when the lower job took 15 s a step. No release had this.

## Cause

A fix of [406](406-results-outside-the-plan.md) took the results' memory out of the budget's room, which all priorities share. The lower backlog alone then exceeded that room, so nobody got a step until it had drained.
The room came back only beside a hung analysis, and a slow one is not hung.

## Fix

The room stays as planned. The results' part of it, `Budget.result_room`, only shortens each priority's own window, so no priority waits for another's backlog to shrink.
The exception for hung analyses is gone, since a suspended one is in no window.

## Test

`test_a_lower_backlog_that_has_to_shrink_costs_no_higher_priority_a_step` in `tests/simulated/jobs/test_large_results.py` has three priorities, and fails without the fix.
The tester's case skipped 88 of 179 steps before the fix, and none after it. It skips none either with the results at the lower priority, with three results of 40 MB, or at 15 s a step.

## Cost

Each priority's backlog makes way by itself. Those of several slow priorities, or of a slow and a hung one, can together still fill the planned room, as they could before the fix of 406.
Jobs of the slow job's own priority share its window, so they skip with it while its backlog shrinks.

## What did not work

Nothing else was built. Giving the room back whenever the top priority starves would not have helped a priority in the middle.
