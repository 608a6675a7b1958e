# 8304: `wait_for_analysis` is true for steps that no job gets

State: partly fixed. Harm: promise. Found by the tester of values, a model.

## How it showed

An analyst cancelled one job and submitted a larger one. For some 50 steps `wait_for_analysis` was true and `put` gave `accepted`, but the only job started after them.

## Cause

Steps are promised ahead, and stay admitted when their job is cancelled. A new job takes over only the last few, as many as it has buffers for.

## Fix

The schedule says from which step a running job is served. For an earlier step whose readers are gone, `wait_for_analysis` waits while no job has started, and is false at once when one has started after it.

Such a step is still `accepted`, as in [3222](3222-a-step-is-accepted-for-nobody.md).
If the cancelled job had a stride, `wait_for_analysis` is still true for the promised steps between its own, which had no readers to lose. The tester of the fixes to the answers, a model, found that.

## Test

`tests/cluster/bridge/test_waiting_after_a_cancel.py`, whose expected failures show what is left.

## Cost

After the last job's cancel, `wait_for_analysis` waits out its timeout from the next step on, and no longer only once the promises have run out.

## What did not work

Both of these were rejected on paper. A rank accepts an admitted step without asking anyone, so taking the promise back needs a vote of all ranks, or their verdicts would differ.
Starting the new job at once would have it skip those `accepted` steps for which it has no room, and only a higher priority may get a step without it.
