# 11551: A replacement's firing is not told until the replaced alert has caught up

State: fixed. Harm: untold. Found by the tester of the last fixes, a model. The bug was never released.

## How it showed

An alert took 4 s a step, so the analyst replaced it by a quick one. That one fired, but `--notify` and `--on-alert` said nothing until the old one had worked off its 40 steps.

## Cause

The fix of [11002](11002-watch-reorders-across-a-replacement.md) made `watch` keep the order of steps across jobs. We had weighed that only for the printed lines, but the notices come from the same feed.

## Fix

That fix is undone.

## Test

`test_a_replacement_fires_at_once_though_the_old_alert_is_behind` in `tests/cluster/cli/test_notify.py`.

## Cost

11002 is open again.
