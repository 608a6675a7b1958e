# 5205: A redistribution during a failover fails accepted steps of particles, if an alert has a higher priority

State: fixed. Harm: lost. Found by the tester `record`, a model.

## How it showed

In a run of half an hour with faults, two analyses of particles failed 12 steps in a row that every rank was told were `accepted`, and a scan lacks them for good.
The reason was "TooManyParticles: rank 6 has redistributed, and a higher priority could not wait until there was room". The rank sent under 1 MB a step, and the workers used a fifth of their 2 GB.
It takes one paused worker, an alert of a higher priority, and a `redistribute` and next `put` before the failover ends. The case loses 2 of 2 such steps, in 2 of 2 runs, and none with the alert at the same priority.
That is against B1, G1 and Q5: none of the three limits on particles is reached, and the manual calls `wait_for_analysis` optional, at the price of skipped steps. No page names this failure.
With no fault, a slow analysis with a backlog of 16 MB a rank and step lost three accepted steps in the same way, against B4 (one run). A paused scheduler did not set it off.

## Cause

`RunSession._give_way` (`bridge/run/run_session.py`) gives up every tile of a lower priority that the primary has yet to ask for, as soon as the solver has put a step of the next leg. It takes such a tile to lack room. A primary that is paused, cut off or in a failover has not asked either.
Giving them up gains the alert nothing then, since the leg cannot end before the failover does.

## Fix

Since [5341](5341-step-without-room-is-accepted-and-failed.md), a step is provisional for a priority until its particles have room. The tiles that a rank gives up therefore make the lower priority skip those steps, as a redistribution without a wait may.
No step fails, and a scan's coverage is that of any skip.

## Test

`test_the_backlog_of_a_lower_priority_does_not_hold_up_a_redistribution` in `tests/simulated/jobs/test_excess.py`. It fails without the fix.

## Cost

A rank still gives those tiles up during a failover, although the higher priority gains little then. It cannot tell whether the new primary will have room.
