# 8617: `replay` lets an analysis of the highest priority skip steps

State: fixed. Harm: lost. Found by the tester of clients and connectors, a model.

## How it showed

Beside an alert, an analysis needed 30 s for one of 200 steps. It was suspended, 134 steps were skipped, and the command exited with 0.

## Cause

The scheduler suspends a long task so that its equals get steps. It did not know that this run waits for them all.

## Fix

The ranks of `replay` say that they are paced, and the scheduler then suspends nothing of the highest priority.

## Test

`test_a_run_that_waits_for_its_highest_priority_suspends_only_lower_ones` in `tests/unit/scheduler/test_admission.py`.

## Cost

An analysis of that priority that hangs for good holds the replay until its job is cancelled. `Join` and `Run` have a further field.
