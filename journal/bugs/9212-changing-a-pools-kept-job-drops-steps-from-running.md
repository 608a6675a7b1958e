# 9212: Changing a pool's kept job drops steps from running members' states

State: fixed. Harm: lost. Found by the tester of the operator's tools, a model.

## How it showed

A job was cancelled and submitted again with one more analysis, as the manual says. The unchanged sum went on from step 1, and lacked steps 2 to 62, which had been `ok`.

## Cause

A cancel drops a job's states, and the last save was that of the last checkpoint.

## Fix

A member's home first halts the job (`Cancel.keeps_states`). Its programs stop as in any cancel, and it gets no program for a later leg or run. But its version lives on, and so do its states.
The home then saves those, and cancels the job. Each of the three steps can be repeated, so a home that dies between them loses nothing.

## Test

- `test_no_step_is_analysed_behind_the_last_save_of_a_job_that_is_changed` in `tests/cluster/pool/test_troubles.py` has a member that puts as fast as it can, with and without redistributions. It replaces the known case, whose sum had lacked 23 steps of 307. That case passed three times of three with the fix.
- `test_a_job_that_is_changed_goes_on_from_its_state_at_the_cancel` is beside it.
- `test_a_halted_recipe_gets_no_further_step_and_keeps_its_last_states_for_a_save` is in `tests/simulated/jobs/test_records.py`.

## Cost

`Cancel` and a job's version each have one more field. The steps that come during the last save are no longer analysed, so the pause between the two jobs is one save longer.
If that save fails, the job is cancelled all the same, and the next one goes on from the save before and names the gap.

## What did not work

- **Saving and then cancelling** was the first fix. A step that was analysed during the save had a row, and was in no state.
- **Cancelling only the present program** needs no new field. But the next leg would compile the job again, perhaps during the save.
- **Keeping the states after every cancel of a kept job, until its recorder has saved them,** was rejected on paper. A cancel is how users free memory, and a recorder that was killed may never come back. Outside a pool, `--replace` changes a job without a gap, and the manual says to save before a cancel.
- **Handing a job over between two steps** would leave no pause, but a pool's `submit` has no `--replace`, and that is a feature.
