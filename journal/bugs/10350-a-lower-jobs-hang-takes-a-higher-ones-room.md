# 10350: A lower job's hang moves ranks to where a higher job's particles have no room

State: fixed. Harm: promise. Found by the developer who traced [6780](6780-a-slow-lower-job-takes-the-room-for-particles.md), a model, by reading.

## How it showed

In the simulator, a job's particles take 80% of the room on each of two workers. A lower job hangs on one of them. All ranks then moved to the other, which cannot hold the higher job's steps. It has not been tried on real processes.

## Cause

Work moves off a worker on which any analysis is slow or hangs. That move had to fit the reservations, but the rooms for particles cost the same under any placement, so nothing looked at them.

## Fix

A move for an analysis' sake may not take the room of a higher priority (`_affordable` in `scheduler/rebalance.py`). The ranks' particles are known only from the reports on a seal, so the move is planned again once those are in.
A slow link, a missing module and an overrun deadline move ranks as before. The first holds up every job, and the others would fail accepted steps.

## Test

`test_a_hung_job_is_not_tried_elsewhere_if_a_higher_one_would_lack_room_there` in `tests/simulated/jobs/test_excess.py`.

## Cost

The lower job stays on a worker that may be sick, and is suspended as any hung one is. Learning that takes one epoch in which nothing moves. If the particles shrink later, the move waits for the next epoch.
