# 1088: Results wait after one of two nodes is lost with a rank

State: open. Harm: stops. Found by the tester of the schedulers' fixes.

## How it showed

Two nodes each had a rank and a worker. The one without the scheduler lost power, and the launcher killed the other rank. None of the 8 accepted steps was published until the next simulation came. 0.5.0 published them all.

## Cause

The fix of 906 has a machine that serves alone publish nothing until every rank has come to it or left. A rank on the lost machine does neither.

## Fix

None. The fix of 906 stays, because results that change are worse than results that wait. The steps are kept, and giving up the silent worker ends the wait.

## Test

`test_accepted_steps_are_published_after_one_of_two_machines_is_lost_with_a_rank` in `tests/simulated/recovery/test_evidence.py`, which is expected to fail.

## What did not work

Ending the doubt once any one rank has come was thought through, and not built. A successor goes on if every rank has either stayed with it or closed. A rank that came here and then died can count as closed there, so both sides could publish. A fix must change both rules together.
