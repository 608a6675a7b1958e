# 9701: A solver that holds the GIL skips steps that have sums

State: fixed. Harm: promise. Found by the tester of the ranks' fixes, a model. No release had it.

## How it showed
A rank put 50 MB for a job with three weighted sums, and then held the GIL for 20 or 40 ms, as a solver under pybind11 or f2py does. It skipped 15 to 25 of 60 steps. With the GIL released it skipped none, and neither did 0.8.0.

## Cause
The bridge's Python thread [now makes the sums](../sums-after-put.md), so the native thread cannot send such a step. Each time that the Python thread let go of the GIL, it lost a whole step. `put` gave it a turn only once it was a tick late, which no short step makes it.

## Fix
After a step with sums, `put` gives the thread its turn if that has lacked the GIL for most of the time since the last put returned.

## Test
`test_a_short_step_is_waited_for_only_if_its_sums_lack_the_gil` in `tests/unit/bridge/test_catch_up.py`, and `test_put_lets_the_thread_sum_if_...` in `tests/cluster/bridge/test_sums_in_the_simulation.py`. The first case now skips 0 of 60 steps.

## Cost
Such a solver waits for its sums in `put`, within the documented 50 ms. In that case the median stall was 8 to 12 ms, against 2 in 0.8.0. With the GIL released it is still 3 ms.

With 4 MiB every 2 ms, a rank that sums still skipped 8 to 15% of the steps on a busy machine, and 1 to 8% with the GIL released. 0.8.0, which made such a put in C, skipped 3% and none.

## What did not work
At first, puts within Python's switch interval of each other counted as a burst, and did not wait. Steps of 2 and 4 ms then skipped 70% and 30%.
