# 807: A capture leaves out the steps on which its condition is `warmup`

State: fixed. Harm: wrong. Found by the clients' tester.

## How it showed

With a hopping window as the condition, `before=2, after=2` at step 11 gave the steps 3, 7, 11, 15 and 19, though every field had been sent. A condition with a lag lost the first steps.

## Cause

Only an `ok` step entered the capture's index. Warm-up was taken to have no shards, which holds only if the captured array itself is warming up.

## Fix

The executor says whether a `warmup` step has all its shards. Such a step waits for their second copies and enters the index. The condition keeps its last value, so a hop is no new event.

## Test

`test_a_capture_has_the_steps_on_which_its_condition_has_no_value` in `tests/cluster/client/test_captures.py`.

## Cost

Such a step now waits for its shards' copies, like any other.

## What did not work

Taking the missing condition for false would start a new capture at every hop while it stays true.
