# 2923: A second machine that hangs soon after the first gets the analysis blamed

State: open. Harm: stops. Found by the night tester.

## How it showed

An analysis' tasks hung on one machine of four, and 5 or 16 s later on a second. The first machine was relieved, and the second was not.
The analysis was suspended, and stayed so until the mounts were mended 150 s later, although two machines were healthy. Nothing was lost, and the other analyses skipped nothing.

## Cause

A move is a trial ([stragglers.md](../stragglers.md)), which lasts until every worker has timed some steps. Any hang on another machine meanwhile counts as having come with the work.
That verdict is not revisited while the hang lasts.

## Test

`test_a_second_worker_that_hangs_at_a_later_step_is_relieved_too` in `tests/simulated/placement/test_capacity.py`, an expected failure.

## What did not work

3009c991 ended a trial once the step that had hung got its result, and did not count a hang that began before the move. It passed in the simulator.
On real processes the analysis was still suspended, with gaps of 5, 11 and 16 s. At 5 s both machines were relieved. But the second was tried again in the very epoch in which the first relapsed,
so the hang did go with the work. The other two runs were not traced.

No single trial can tell two sick machines from a sick analysis. The verdict should probably expire after a growing term, as a worker's does. That was not tried.
