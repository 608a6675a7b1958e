# 1642: Ranks that were given up take the campaign back

State: fixed. Harm: wrong. Found by the third tester of the operator's tools.

## How it showed

Paused ranks were given up, and the simulation was restarted from step 20 and ran to 59. The old ranks woke, and formed a run at step 28. That hid the good rows from 28 on, and the next restart at 60 went on from their state, as `ok` and with no reason. Version 0.5.0 does the same.

## Cause

Ranks whose run has ended form a new one, a sequel, so that a simulation outlives its cluster. The campaign took every sequel for its latest run, and so this one for a rollback.

## Fix

A recipe is refused for a sequel if another launch with the same arrays has run since that sequel's last run, and the sequel is not entered in the history. The reason tells the operator to stop those ranks.
A run that left no time and no state does not count, nor does one from step 0 if the old ranks had begun later. A sequel is no longer noted before its recipe is compiled, since only then are the saved runs known.

## Test

`test_ranks_that_were_given_up_go_on_only_if_the_simulation_was_not_restarted` in `tests/simulated/jobs/test_unserved_runs.py`.

## Cost

If the restart was the mistake and the old ranks are the true simulation, the recipe serves them no more. Jobs that are not recipes still do.

## What did not work

Serving the old ranks as a side branch was rejected on paper. Both launches mark the same checkpoints at the same times, so the next restart could not tell them apart.
Ending the old ranks in the bridge was rejected too: ranks that were given up by mistake, with no restart since, should go on.
