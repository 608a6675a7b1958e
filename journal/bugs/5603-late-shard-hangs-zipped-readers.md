# 5603: Zipped shards get no step if the ranks redistribute before the last reader has come

State: fixed. Harm: stops. Found by the tester `record`, a model.

## How it showed

T2, X4. No fault. One program opens shards 0 and 1 of 3, and zips them as streams.md does. The rank redistributes, and a second program then opens shard 2. All readers are there, but none gets any of the next 194 steps. When the run ends, both programs get `JobRefused`: "its arrays belong to a run that has ended". It is what is left of 4127.
It showed in 2 of 2 runs. The control, without the redistribution, gives both 194 steps.

## Cause

From reading: `Gatherings.due` (scheduler/jobs/gatherings.py) refuses the waiting readers when their leg ends. Each submits again only inside its own `next` (`Stream._leg_may_end`, client/captures/stream.py), and not in the background. Shard 0 then waits there for shard 1 for ever.
By the same cause, a reader with one shard that is still setting up should keep the stream from starting until its first `next`.

## Fix

The reading was right. A reader whose first job is refused now submits again at once, on a thread of its own. If that fails, its next read tries once more and raises the error.

## Test

`test_zipped_shards_start_although_the_ranks_redistribute_before_the_last_reader_comes` in `tests/cluster/client/test_legs.py`.

## Cost

A reader that waits for others compiles its stream in each leg, while its program goes on.
