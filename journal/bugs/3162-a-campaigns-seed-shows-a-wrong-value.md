# 3162: A recipe that joins a run may leave out steps without saying so

State: fixed. Harm: wrong. Found by the simulator.

## How it showed

With the fix of [3224](3224-frequent-saves-never-free-their-states.md), seed 7053 of the campaigns gave `ok` at step 50, with no reason and `since` 0. The value lacked steps 32 to 49.
That fix had only moved the seed's timing. It was taken back until this was known.

## Cause

A replacement had widened a slice, so the running job's state did not serve it. It took the earlier run's state instead, which was good up to step 36.
Whether a state lacks steps was judged when the job was made, against an estimate of its first step. The estimate was 36. A worker then crashed, and the job began at 50.

Any recipe that joins a running simulation from a stored state could meet this, most easily with a stride: it needs only one of its steps to pass while it loads.

## Fix

Whether a state lacks steps is judged at the pipeline's true first step. One that joins a run awaits that step (`FIRST_STEP`), as one that takes over from a running job always did.
The workers still read the state before the job starts.

Judging it in the coordinator would have needed no wait. But lags and windows are restored before that, and must not reach over a gap.

The wait for a job of the run before now uses the true first step too. It had asserted that the recipe came before the run's first put.

That left a second cause, which the testers `leads` and `record` showed on real processes: 51 steps for 91. The earlier run's steps 31 to 35 had failed, so its state read "after step 30, unchanged until 36". The next run had gone back to 32, and analysed them.
`snapshots.usable` now counts such a claim only up to the step from which the state's run was superseded.

## Test

`test_a_state_stays_the_same_only_up_to_where_its_run_was_superseded` in `tests/unit/campaign/test_lineage.py`.

`test_a_replacement_says_which_steps_its_origin_lacks_where_it_really_begins` in `tests/simulated/jobs/test_campaigns.py`.
