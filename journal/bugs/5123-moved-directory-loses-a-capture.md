# 5123: A directory that is moved by a copy still loses captures and rows in silence

State: open. Harm: lost. Found by the tester `campaigns`, a model.

## How it showed

As in 5065: `cp -a kept large` after step 9, and `mv kept old; ln -s large kept` after step 19. The rows of an analysis of every step were read again. But the capture of step 12, which had been called saved, was gone. So were the row 15 of `u[::15, 0]` and the rows 10 to 14 of `u[:15, 0]`, which are not even `missed`. The recorder named none of these, said "Saved the states after step 29" and exited 0 (K1, K3). The control without the move passes.

## Cause

`Recorder.record` looks for its last row only as it appends another, so an analysis with no later row is never checked. The `Announcer` trusts the readers' positions in memory. `CaptureSaver` never looks at a saved capture again (recording/captures.py, `next_steps`).

## Fix

None has landed.

## Test

`tests/known/cases/operator/moved_directory_loses_a_capture.py`, as an expected failure.
