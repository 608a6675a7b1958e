# 1010: Two hopping windows never meet again after an edit

State: fixed. Harm: stops. Found by the tester of the language's fixes.

## How it showed

A hopping window less the time average of another had no value after a restart at an odd step, if a later factor had been edited.
No reason was given.

## Cause

Since the fix of 306, the windows that feed a scan go on through an edit, with their count of steps. The others began to count at
the restart.

## Fix

One gate of a window that feeds a scan sets the pace. Any other hopping window that begins a count takes its phase from that
gate's count (`histories.pace_beside`). So it also holds for a window that the edit has added or changed, and for nested ones.

## Test

`test_hopping_windows_meet_after_an_edit_that_keeps_only_those_of_the_scans` in `tests/unit/campaign/test_earlier_lags.py`.

## Cost

One more small input for each such gate. A count that 0.5.0 saved gives the phase only up to its own hop if the window's input is
lagged. The gate with the longest hop is chosen for that reason.

## What did not work

Two designs were rejected on paper. Taking up the other gates' old counts does nothing for a new window. Writing a count into
their state at the restart fails for a nested window, which begins again when its inner one has to refill.
