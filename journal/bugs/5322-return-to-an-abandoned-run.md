# 5322: A return to an abandoned run follows the rollback

State: open. Harm: wrong. Found by the lead, a model, among the manual's known issues.

## How it showed

A rollback comes as far as the run that it superseded. The simulation then restarts from a kept checkpoint of the older run, under the same name or none. With uneven time steps the analyses go on from the rollback, with no `reason`.

## Cause

A rollback that has reached the step is taken to have overwritten the checkpoint. With uneven time steps, the restart's first time fits both runs, so its calls are those of an ordinary restart of the rollback. Doubting that would reset the states at each batch job after each blow-up. A fix needs the simulation to say which checkpoint it has read.

## Fix

None has landed.

## Test

`test_a_return_to_an_abandoned_run_with_uneven_times_does_not_follow_the_rollback` in `tests/unit/campaign/test_lineage.py`, as an expected failure. It was not repeated on real processes.
