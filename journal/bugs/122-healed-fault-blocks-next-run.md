# 122: A healed fault makes a second one block the next run

State: fixed. Harm: stops. Found by the core tester.

## How it showed

One of four workers fell silent for good, and the cluster recovered. Ten seconds later the scheduler's machine crashed, with the silent worker's former primary.
The new scheduler finished the run, and then waited for the silent worker for good, so the next run was never analysed.

## Cause

A placement lists `former_holders`: the pairs that may hold the only copies of something. The scheduler forgets them once the copies have moved, but a placement never changes within
its epoch. So the next scheduler inherited the list as it was when the epoch began.

## Fix

A run state is `complete` only once no former pair matters. A scheduler that inherits such a run state therefore inherits no pairs.

## Test

`test_a_worker_whose_data_was_copied_again_is_not_waited_for_by_the_next_scheduler` in `tests/simulated/placement/test_machines.py`.

## Cost

None.

## What did not work

Nothing else was tried.
