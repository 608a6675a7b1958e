# 5643: A run that puts no step turns recorded rows into `missed` ones, and `--adopt` does not bring them back

State: fixed. Harm: hole. Found by the tester `operator`, a model.

## How it showed

Production puts steps 0 to 29. A run opens with `first_step=10`, and closes before its first put. Production restarts at 30, and adopts its own state of step 29, as the reason advises. The state is then whole. But `open_results` has the steps 10 to 29 as `missed`, since "the run before the restart ended before this result was recorded". They were recorded, and no run has repeated them (K1, K3). Their rows stay superseded.

It showed in 3 of 3 runs. The control, without the empty run, passes. Without `--adopt` the state also leaves those steps out, and says so, as the fix of 5563 intends. After an empty run at step 0, 30 or 50, the restart at 30 had all rows and the whole state.

## Cause

From reading: `parents.candidates` keeps an empty run if it has a parent, so the restart follows it. `lineage.adopting` makes the adopted state's run the parent only of an orphan, and since the fix of 5563 this restart is none. `Recorder._gap` then gives the empty run `missed` rows.

## Fix

An adopted state's run also becomes the parent if that state was superseded, and only by runs that put no step (`lineage.adopting`). Its rows then come back.

## Test

[A restart now names its parent, or has only one candidate](../stated-parents.md).
`test_a_run_that_has_put_no_step_displaces_nothing` in `tests/unit/campaign/test_parents.py`, and `test_a_run_without_a_step_displaces_nothing` in `tests/cluster/campaign/test_trials.py`.

Up to 0.7.0: `test_adopting_a_state_undoes_a_rollback_that_has_put_no_step` in `tests/unit/campaign/test_lineage.py`, and the case `operator/run_without_a_step_hides_rows_for_good.py`.

## Cost

The recipe's other analyses then follow that run too.

## What did not work

Two ways were rejected on paper. Ignoring every empty run revives a blow-up if the rollback went on unrecorded, as in 5121.
Letting every adoption choose the parent would bring the blown-up rows back, when one analysis takes a state from the abandoned run.
