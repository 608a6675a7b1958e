# 6780: A slow lower job takes a higher one's room for particles

State: open. Harm: promise. Found by the reviewer of changed tests, a model.

## How it showed

In the simulator, a job's particles need 85% of its room, and two lower jobs read a third as much. One of those is slow. The top job then skipped steps, as
"worker0 has room for 2,559 at this priority, and holds 3,280 in all". Nothing was lost. It has not been tried on real processes.

It is older than the single engine: at `1336f1c7`, 1 of 42 network seeds showed it. With the engine, none of 44 did, and 1 of 8 with the slow job's former pace.

## Cause

Not found. The reason shows that the worker held more than the top job's room, so the lower jobs' tiles probably counted against it.
A later search found it in none of over 50 network seeds, and a reading of `worker/ingest/excess.py` found no way for that.

## Test

`test_nor_does_it_lose_one_if_the_slow_job_below_it_has_another_pace` in `tests/simulated/jobs/test_excess.py` is an expected failure. It depends on its draws, so it is not strict.
