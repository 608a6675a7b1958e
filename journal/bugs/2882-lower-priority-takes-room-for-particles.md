# 2882: A lower priority's particles fail an alert's steps

State: partly fixed. Harm: promise. Found by the particle tester, before any release.

## How it showed

Sixteen ranks fed two workers of 500 MB, each with room for 52.7 MB of particles. An alert at priority 5 read 25.6 MB on each, and got every step.
Then a job at priority 0 joined, which read 102 MB on each and so could never fit. Of the alert's next 20 steps, all accepted, 19 were `failed`.

## Cause

Any step that a pipeline needed next could take all the room. The first ranks' tiles for the lower priority filled it. A later rank's tile for the alert was refused,
because a tile waits only for earlier steps, and these were of the same step.

## Fix

Lower priorities get only half of the room. An alert that reads 12.8 MB on each worker now gets 30 of 30 steps, whether or not the other job shares its column.

## What is left

An alert that needs more than half of one worker's room still fails while a lower priority holds the other half. A move of ranks can bring that about.
The first case lies just under half, and in three runs on a very busy machine its alert failed 2, 4 and 10 of 20 steps. The first of those runs shared the alert's column.
In the last, whose placement was watched, the failures came while the ranks were placed 6 and 10. A worker cannot yet take back room that it has given.

## Test

`test_a_lower_priority_that_overflows_the_room_leaves_half_to_a_higher_one`, in `tests/simulated/jobs/test_excess.py`. No test covers what is left.

## Cost

Beside a higher priority that reads particles, a job has half as much room for them.
