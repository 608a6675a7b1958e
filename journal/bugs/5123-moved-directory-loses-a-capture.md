# 5123: A directory that is moved by a copy still loses captures and rows in silence

State: fixed. Harm: lost. Found by the tester `campaigns`, a model.

## How it showed

As in 5065: `cp -a kept large` after step 9, and `mv kept old; ln -s large kept` after step 19. The rows of an analysis of every step were read again. But the capture of step 12, which had been called saved, was gone. So were the row 15 of `u[::15, 0]` and the rows 10 to 14 of `u[:15, 0]`, which are not even `missed`. The recorder named none of these, said "Saved the states after step 29" and exited 0 (K1, K3). The control without the move passes.

## Cause

`Recorder.record` looks for its last row only as it appends another, so an analysis with no later row is never checked. The `Announcer` trusts the readers' positions in memory. `CaptureSaver` never looks at a saved capture again (recording/captures.py, `next_steps`).

## Fix

One rule: each save ends with a check that the directory still has what was written to it, before a checkpoint is called saved and before the command exits. An analysis whose last row has gone is read again, whether its reader waits or has finished. A capture that has gone is named, and saved again if the cluster still holds it.

## Test

`test_rare_rows_and_captures_that_an_older_copy_lacks_are_fetched_again` in `tests/cluster/campaign/test_recorder_backlogs.py`.

## Cost

For each save, one small read for each analysis, and a `stat` for each capture. A capture that the user moves away during the run comes back while the cluster holds it. What the cluster has dropped cannot come back, and is only in the directory that was replaced.

## What else was tried or weighed

A counter in the lock's folder would tell a copy of the whole directory at once, but not one store that is put back, nor a purge.
