# 338: A directory that is renamed is made anew, unreadable

State: fixed. Harm: stops. Found by the operator tester.

## How it showed

After a rename during a run, the recorder wrote stores under the old name. No reader or later batch job could use them.

## Cause

It took its lock again in a new directory, but wrote `recording.json` only when a run was added.

## Fix

Taking a directory writes its manifest if there is none, and warns of the move. The new directory is a recording of its own, with the states that the cluster holds.

## Test

`test_a_directory_that_is_moved_away_is_begun_again_as_a_recording` in `tests/unit/campaign/test_recording.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
