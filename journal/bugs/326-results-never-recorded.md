# 326: Results of accepted steps never reach the recording

State: partly fixed. Harm: lost. Found by the operator tester.

## How it showed

Rows were `missed` if the batch job was killed after "Saved the states", or if the recorder was away while the cluster dropped results. Captures beyond 16 were lost the same way. A field's 17th shape was left out.

## Cause

The message did not wait for the rows. The workers keep results in a bounded room, and drop the oldest. A field had at most 16 variables.

## Fix

The command says that a checkpoint is saved only once the rows up to it are on disk too. A field's further shapes go to one more variable, as text.

Results that the cluster drops while the recorder is away are still lost, and marked as `missed`. The workers' memory is bounded, they write nothing to disk, and the simulation does not wait. So if the recorder stays away, some steps cannot have a row under any design.

## Test

`test_a_backup_leaves_out_a_lost_folder_and_does_not_take_the_directorys_place` in `tests/cluster/campaign/test_batch_jobs.py` checks the rows at each message. `test_a_value_that_changes_its_shape_type_or_coordinates_gets_another_variable` in `tests/unit/campaign/test_recording.py` has the shapes.
`test_no_capture_is_dropped_while_the_recorder_is_away` is expected to fail.

## Cost

None that was measured.

## What did not work

- Holding the save back until the rows are written was rejected on paper. The simulation restarts from its checkpoint regardless, so a kill would lose the states as well.
- Refusing steps while results are unrecorded was rejected on paper. Those steps have no row either, and the job's states and alerts would lose them too.
- The first check of the rows took a job that had already ended for one that had not begun, and announced at once. The tester's case caught that.
