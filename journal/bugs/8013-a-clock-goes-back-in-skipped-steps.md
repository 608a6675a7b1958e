# 8013: A clock that goes back only in steps that an average is not given

State: open. Harm: wrong. Found by the reader of the journal, a model.

## How it showed

With the times 3, 4, 5, 0 and 10, an average of every second step weighs the last value from 5 to 10, and says nothing. And one mistaken time resets an average.

## Cause

A step that is skipped, or that no analysis asks for, sends no time. So the cluster gets the very same messages as from a clock that ran 3, 4, 5, 7 and 10, and no rule there can tell them apart.
One mistaken time and a new clock make the same calls too: see [new-clocks.md](../new-clocks.md).

## Fix

None was built. Rank 0 sees every time, so it could send with each timestamp the last step at which the time went back. That changes the bridge, the timestamp's message, and `clocks.has_gone_back` for the coordinator and every task driver.

## Test

`test_an_average_sees_a_clock_that_goes_back_in_a_step_that_it_is_not_given` in `tests/cluster/campaign/test_between_runs.py`, as an expected failure.
