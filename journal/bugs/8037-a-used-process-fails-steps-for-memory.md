# 8037: A used process fails accepted steps that a new one would finish

State: fixed. Harm: lost. Found by the tester of the engines, a model. 0.7.0 has it too.

## How it showed

A large sort failed about every other step with `MemoryError`, on workers with more than its planned limit. That story was not kept, and three later tries did not bring it back.
The same pattern is easy to make: a function that leaves 150 MB, or a hundred open files, in its process on each step gave `ok` and `failed` in turn.

## Cause

An executor that had run out of memory, threads or files first reported the step as `failed`, and then made way for a new process, in which the next step worked.
So whatever earlier steps had left behind, be it a leak or a fragmented heap, cost an accepted step.

## Fix

A step fails for a shortage only in a process that has yet to get through a step. Any other ends before it reports the failure, as an engine already did, and the step runs again from the pieces that the store still holds.
That cannot go round for ever: the store does not repeat steps that have finished, so each further process has finished at least one more.

## Test

`test_no_step_fails_for_what_earlier_steps_have_left_in_the_process` in `tests/cluster/worker/test_ordinary_process.py`. The sort itself was not seen again, so its cure is inferred from its pattern.

## Cost

A step that is too large for any process is now tried twice, and its function is called twice, as after a crash.
