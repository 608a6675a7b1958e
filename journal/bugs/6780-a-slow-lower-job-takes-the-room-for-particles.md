# 6780: A slow lower job takes a higher one's room for particles

State: fixed. Harm: promise. Found by the reviewer of changed tests, a model.

## How it showed

In the simulator, a job's particles need 85% of its room, and two lower jobs read a third as much. One of those is slow. The top job then skipped steps, as
"worker0 has room for 2,559 at this priority, and holds 3,280 in all". Nothing was lost. It has not been tried on real processes.

It is older than the single engine: at `1336f1c7`, 1 of 42 network seeds showed it. With the engine, none of 44 did, and 1 of 8 with the slow job's former pace.

## Cause

The message misled two searches, which looked for lower tiles in the top job's room. Its figure is 2 x 1,088 + 3 x 368, so the worker had *three* ranks. A run at `db6bd85f` with a trace of the seals showed how.

The lowest job lacked room, so the ranks were placed again, twice in a row. In the short second epoch, three ranks had sent the top job nothing yet, while the slow job still held their older tiles.
The scheduler took each rank that had sent something, and that was not listed for the top priority, as having no particles for it. So it saw no harm in putting three on one worker.

## Fix

A worker lists a rank with zero if it has seen a step of few particles, and leaves it out if it has seen none. The scheduler keeps what it knew of a rank that is left out (`scheduler/hot_ranks.py`).

## Test

`test_nor_do_they_after_an_epoch_in_which_only_the_lower_job_has_held_particles` in `tests/simulated/jobs/test_excess.py` fails without the fix, and needs no luck.
The test that first showed it is no longer marked. It had not failed in over 100 seeds of today's code before the fix, so it proves little.

## Cost

A report on a seal lists the ranks with few particles too.

## What did not work

The first guess was that a small rank's later step takes the room that a large rank's late step needs. 24 stories with uneven ranks did not show that.
