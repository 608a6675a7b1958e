# 9108: Lower readers of particles get the top job's analyses suspended for a leg

State: fixed. Harm: lost. Found by the tester of clients and connectors, a model.

## How it showed

Three priorities read particles, and the ranks redistributed to the very same blocks. In some legs the top job's analyses were suspended for lack of memory, while both lower jobs ran.

## Cause

There were two. The cost of the rooms for particles depended on the order of the programs' ids, which each leg draws anew ([9105](9105-rooms-for-particles-exceed-the-worker.md)). So jobs that had fitted stopped fitting.
And a leg's memory went to the jobs in the order in which they were compiled, so the last one was cut down, whatever its priority.

## Fix

The rooms now cost the same in each leg. A compiled job waits for the higher ones that are on their way, as it already did where a rank may lack time. So the lowest is judged last. It does not wait if all that the jobs have reserved would fit on the smallest worker, since uneven blocks then cannot matter.

That test goes by the reservations of the leg before. Jobs that pass it, and yet do not fit on all the workers together, would still be taken in the order of their compilation. We have not seen that.

## Test

`test_a_leg_that_lacks_room_leaves_out_the_lowest_job_although_that_is_compiled_first` in `tests/simulated/jobs/test_borders.py`.

## Cost

Where the jobs need more than one worker's memory, a lower job is loaded only once the higher ones are compiled. If the ranks do not wait for analysis after a redistribution or a restart, it may skip the steps of that time.

## What did not work

The tester blamed the number of workers that a standby serves. That did change the cost, but it is 1 in the case's cluster of three equal workers.
Taking a lower job's program back when a higher one lacks room would need no wait. But by then the lower one has started, and has taken its states over.
