# 2922: Ranks that are cut off from a worker are kept from another one

State: fixed. Harm: stops. Found by the night tester.

## How it showed

One machine's ranks could not send to one worker for 20 s. All results stopped for that long, and the alert skipped 14 steps. A cut from all ranks to one machine did the same.
The scheduler began epoch after epoch "because some ranks do not reach their primary", and took ranks from a healthy worker. Nothing was lost.
On a fresh cluster the same cuts cost 3 to 4 s.

## Cause

`Detours.apply` named the workers to avoid by their places in the list of those that serve. Since placements travel as differences, `JobRegistry.place` then reorders that list, so that workers keep their places.
The two orders agree only until a worker leaves. The tests of such cuts all began with a fresh cluster.

The bug was never released.

## Fix

Detours name workers by their ids, and `place` looks their places up after it has ordered them.

## Test

`test_ranks_leave_a_worker_that_they_cannot_reach_after_it_has_taken_a_lost_ones_place` in `tests/simulated/recovery/test_links.py`.
