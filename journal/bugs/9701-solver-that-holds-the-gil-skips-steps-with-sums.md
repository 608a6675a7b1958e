# 9701: A solver that holds the GIL skips steps that have sums

State: fixed. Harm: promise. Found by the tester of the ranks' fixes, a model. No release had it.

## How it showed
A rank put 50 MB for a job with three weighted sums, and then held the GIL for 20 or 40 ms, as a solver under pybind11 or f2py does. It skipped 15 to 25 of 60 steps. With the GIL released it skipped none, and neither did 0.8.0.

## Cause
The bridge's Python thread [now makes the sums](../sums-after-put.md), so the native thread cannot send such a step. Each time that the Python thread let go of the GIL, it lost a whole step. `put` gave it a turn only once it was a tick late, which no short step makes it.

## Fix
At first `put` gave the thread its turn, and so waited for the sums. The median stall was 8 to 12 ms, against 2 in 0.8.0.
Now [a native thread](../sums-in-a-thread.md) makes them. `put` gives the Python thread a turn only in steps that are shorter than the switch interval, so that it can vote.

## Test
`test_a_put_with_sums_runs_in_c_...` and `test_put_lets_the_thread_vote_...` in `tests/cluster/bridge/test_sums_in_the_simulation.py`, and `test_a_short_step_is_waited_for_only_if_...` in `tests/unit/bridge/test_catch_up.py`.

## Cost
With 4 MiB every 2 ms, a rank that sums still skips 13 to 15% of the steps on a busy machine. 0.8.0 skipped 3%, since it kept no copies and so could promise far more steps.

## What did not work
At first, puts within Python's switch interval of each other counted as a burst, and did not wait. Steps of 2 and 4 ms then skipped 70% and 30%.
