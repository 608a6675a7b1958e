# 1088: Results wait after one of two nodes is lost with a rank

State: fixed. Harm: stops. Found by the tester of the schedulers' fixes.

## How it showed

Two nodes each had a rank and a worker. The one without the scheduler lost power, and the launcher killed the other rank. None of the 8 accepted steps was published until the next simulation came. 0.5.0 published them all.

## Cause

The fix of 906 had a machine that serves alone publish nothing until every rank had come to it or left. A rank on the lost machine does neither.

## Fix

Under [the leadership log](../leadership.md) only one side of a cut can go on, whatever the ranks do. A half that reaches no rank leaves the other 10 s to take the log, and then takes it.

## Test

`test_accepted_steps_are_published_after_one_of_two_machines_is_lost_with_a_rank` in `tests/simulated/recovery/test_evidence.py`, also with all ranks lost. `test_stand_ins.py` loses the scheduler with them.

## Cost

Those results come 10 s late, or 23 s if the scheduler was lost too. If the other half lives but has no stand-in that reaches the log, it waits until the cut heals.

## What did not work

The first fix let one rank that had come or died decide. With every rank on the lost machine the results still waited, and we wrote that this had no fix.
That was true only while a successor that started at any later time was promised to go on. A stand-in starts within seconds.
