# 3202: A stream fails or hangs if a leg ends while it rejoins

State: fixed. Harm: stops. Found by the physicist tester.

## How it showed

Under a solver that redistributed every five steps, both readers of a stream got `JobRefused`. A reader that waited for another to rejoin went on waiting after the leg or the run had ended.

## Cause

A reader submitted its job once for each leg, and took a refusal as final. The scheduler gathered readers by the stream's name alone, so one that waited in an old leg kept the others out of the new one.
A reader that could not reach the scheduler just then took that for the run's end. We found this last case in the code, and did not provoke it.

## Fix

The scheduler gathers readers by leg and name, and refuses those whose leg is over. A refused reader follows the run to its present leg, and waits for the scheduler as other calls do.

## Test

The tests with `reader` in their names in `tests/cluster/bridge/test_redistribute.py`. Since [3422](3422-a-streams-state-starts-afresh.md), readers submit only a stream's first job.

## Cost

None that was measured.
