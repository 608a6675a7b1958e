# 2923: A second machine that hangs soon after the first gets the analysis blamed

State: fixed. Harm: stops. Found by the night tester.

## How it showed

An analysis' tasks hung on one machine of four, and 5 or 16 s later on a second. The first machine was relieved, and the second was not.
The analysis was suspended, and stayed so until the mounts were mended 150 s later, although two machines were healthy. Nothing was lost, and the other analyses skipped nothing.

## Cause

A move is a trial ([stragglers.md](../stragglers.md)), which lasted until every worker had timed some steps. Any hang on another machine meanwhile counted as having come with the work.
That verdict was not revisited while the hang lasted.

## Fix

The verdict concerns one step, and lasts for a term: see [hung or long](../hung-or-long.md). On real processes, gaps of 5 and 16 s now cost no step.
A machine that falls sick just as the work reaches it is left after 90 s, which cost 13 steps of 48.

## Test

Four tests of a second sick worker in `tests/simulated/placement/test_capacity.py`.

## What did not work

3009c991 ended a trial once the step that had hung got its result, and did not count a hang that began before the move. It passed in the simulator.
On real processes the analysis was still suspended, with gaps of 5, 11 and 16 s. At 5 s both machines were relieved. But the second was tried again in the very epoch in which the first relapsed,
so the hang did go with the work. The other two runs were not traced.

No single trial can tell two sick machines from a sick analysis.
