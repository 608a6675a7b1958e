# 11007: After a worker has gone silent, every later redistribution takes 1 to 3 s more

State: fixed. Harm: promise. Found by the tester of the record, a model. 0.8.0 has it too.

## How it showed

A worker was paused for good, and the ranks redistributed 12 s later. Each leg took 1.4 s to begin in place of 0.4, or 3.3 s with two silent workers. Ranks that did not wait skipped those steps. It showed in 8 of 8 runs.

## Cause

A rank keeps its first list of workers until a link closes or two answers are overdue. It also asked its own holders last, which is right only when it has lost them.

## Fix

A rank that hears its primary asks that one for its next leg first. The tester's legs then took 0.4 s, as before the fault.

## Test

`test_ranks_do_not_ask_a_worker_for_their_next_leg_that_has_long_been_silent` in `tests/simulated/jobs/test_redistribution.py`.

## Cost

The questions are spread over the workers as the ranks are, and no longer evenly. That was not measured at the full width.
