# 326: Results of accepted steps never reach the recording

State: partly fixed. Harm: lost. Found by the operator tester.

## How it showed

Rows were `missed` if the batch job was killed after "Saved the states", or if the recorder was away while the cluster dropped results. Captures beyond 16 were lost the same way. A field's 17th shape was left out.

## Cause

The message did not wait for the rows. The workers keep results in a bounded room, and drop the oldest. A field had at most 16 variables.

## Fix

The command says that a checkpoint is saved only once the rows up to it are on disk too. A field's further shapes go to one more variable, as text.

The Slurm script starts a killed recorder again. Before, nothing more was recorded in that batch job.

An analysis held 16 captures, however small. A recipe's now holds up to 128, if they fit in 32 MiB and 4,096 shards. That moves the limit, and only for small captures: every record and run state lists the captures, and a large one's room is taken from other jobs.

**Still open.** Results and captures that the cluster drops while the recorder is away are lost, and the rows are marked as `missed`. The tester's case `b` still fails: 49 of 60 results of 4 MB were missed, on workers of 1 GB.
The workers' memory is bounded, and the simulation does not wait. So while the disk is down or too slow, some steps cannot have a row under any design. If only the recorder is gone, the workers could write to the directory themselves. That is the fix left to try.

## Test

`test_a_backup_leaves_out_a_lost_folder_and_does_not_take_the_directorys_place` in `tests/cluster/campaign/test_batch_jobs.py` checks the rows at each message. `test_a_value_that_changes_its_shape_type_or_coordinates_gets_another_variable` in `tests/unit/campaign/test_recording.py` has the shapes.
`test_no_capture_is_dropped_while_the_recorder_is_away` passes for small captures, and is expected to fail for large ones.

## Cost

A recipe with small captures reserves up to 32 MiB for each such analysis, and its records list more of them.

## What did not work

- Holding the save back until the rows are written was rejected on paper. The simulation restarts from its checkpoint regardless, so a kill would lose the states as well.
- Refusing steps while results are unread was built as a prototype: the coordinator stopped committing once they filled four fifths of the room. In case `b`, 43 of the 60 steps were then not accepted at all, also for the running sum, which has every step today.
  A recorder that came back for 10 s recorded none of the other 17, for a cause that was not looked for. So it only renames the loss, and spreads it to the job's states and alerts.
- Having the workers write what they drop was designed, and not built. It needs the recorder to confirm rows to the coordinators, a stored format with a quota, and a way to read that without the cluster, for results and for shards.
  A recorder that was stopped on purpose would also leave the workers filling its directory.
- The first check of the rows took a job that had already ended for one that had not begun, and announced at once. The tester's case caught that.
