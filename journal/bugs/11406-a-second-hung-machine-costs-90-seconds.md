# 11406: A second machine on which tasks hang costs 90 s

State: open. Harm: stops. Found by a model that read the manual of 0.8.0.

## How it showed

The manual of 0.7.0 admitted it, and that of 0.8.0 dropped the sentence without a fix. In the simulator, work left a hung worker for another on which it hung too. The next result came 92.5 s later, where a first hang costs about 10 s. Nothing was lost.

## Cause

A task that hangs again after a move may only be long, so it gets nine times the patience. For the same reason, a task that really takes over 90 s is started a third time. See [the decision](../hung-or-long.md).

## Fix

None was tried beyond that decision. Nothing tells a second sick machine from a long task, so a shorter wait starts long tasks more often.

## Test

`test_a_second_sick_worker_is_relieved_as_soon_as_the_first` in `tests/simulated/placement/test_capacity.py` is an expected failure.
