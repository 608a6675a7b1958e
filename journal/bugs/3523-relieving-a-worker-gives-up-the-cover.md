# 3523: On the least memory, relieving a slow worker gives up the cover for a loss

State: open. Harm: promise. Found by `tests.promises.hanging --carry`, with the seed 710017.

## How it showed

Three workers had the least memory with which their two jobs are accepted. On a busy machine one was taken for slow and lost its ranks, and later another lost half of its share.
The status then said `degraded`, with "cover for a lost worker is gone", for the minute that the check waits. No step was put in that minute.
Two of four runs of that seed failed so, and they were the two that relieved a worker. So did a story of the seed 760019, which relieved one. A further fault in that state was not tried.

## Cause

It was not traced. Ranks seem to be moved off a slow worker as long as the reservations fit on the present workers, whether or not they would fit after a loss.

## Test

`test_relieving_a_slow_worker_keeps_the_cover_for_a_loss` in `tests/simulated/placement/test_capacity.py`, as an expected failure. It passes with more memory.
It showed with four and six workers, but not with three and one job. `Balance._affordable` spends the reserve on purpose once a worker cannot keep up.
