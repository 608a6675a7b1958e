# 1682: A dying machine's last placement forfeits what the other still holds

State: open. Harm: lost. Found by the lead, in the simulator. It has not been shown on real processes.

## How it showed

The workers were on two machines. One worker got SIGTERM, and a quarter of a second later the other machine, with the scheduler, was cut off. That scheduler began an epoch on its own machine alone, and then the machine died.
Its `Install` still reached the leaving worker, which was benched in it. The next scheduler forfeited every state and the published results, although the workers of the first machine held them all.

## Cause

A new scheduler builds on the newest placement that any worker reports (`newest_of`). Both coordinators of that one are dead, so `resumed` finds nobody who knows what was published.
A benched worker passes the placement on, but its results count for nothing. If that epoch never begins, nothing is lost.

## Fix

None. It was found in the last half hour, and no fix was tried. Do not stop workers while the scheduler's machine is in trouble.

A fix would go back to the placement before, once the ranks have shown that none of them came to the newer one. The benched worker would have to keep and report that older placement, with its watermarks.

## Test

`test_the_last_placement_of_a_machine_that_is_cut_off_and_dies_forfeits_nothing` in `tests/simulated/recovery/test_lost_workers.py` is expected to fail if that machine goes on to a new placement, and passes if it dies before.

## What did not work

Simply ignoring a placement that only benched workers report was rejected on paper. Its machine may really have gone on with the ranks, and published.
