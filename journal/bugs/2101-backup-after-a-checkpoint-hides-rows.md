# 2101: Restored states still hide rows if their run went past its checkpoint

State: fixed. Harm: lost. Found by the tester of the second fixes. The first fix of [1944](1944-restored-states-hide-later-rows.md) missed it.

## How it showed

A batch job ran steps 0 to 24, with a checkpoint at 19, and its states were copied. The next ran steps 20 to 39. With the copy put back, a third began at 40, and steps 25 to 39 read as `missed`.

## Cause

Only a run that began after the end of the known one could fill the gap.

## Fix

If a run begins beyond the end of the run that it is said to follow, it follows the recording's latest run that descends from that one and began before it. What the recording has once noted of this stays. The tester's case and those of 1944 pass.

## Test

The last case in `tests/unit/campaign/test_backups.py`. It had asserted the opposite for such a run, which we then took for a trial.

## Cost

States from the middle of a run, put back alone, no longer undo a later rollback in the rows. A copy of the whole directory still does, as the manual says.

## What did not work

Deciding only when a run is first noted failed both real cases, while the unit tests passed. A run is probably noted before its predecessor is known.
