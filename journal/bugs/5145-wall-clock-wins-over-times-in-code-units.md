# 5145: A timer is taken for the steps' times if `t` has the code's own unit

State: fixed. Harm: wrong. Found by the tester `connectors`, a model.

## How it showed

An HDF5 file has `t = [0.5, 1, 2]` with the unit `1/omega_p`, and `timers/time`. `replay` gives the steps the timer's 31, 64 and 95 (Y1). It names its choice, but does not refuse. The last release refused the file as ambiguous, so this is new. It showed in every run, and the control passes.

## Cause

Since 4806, `are_times` rejects a `t` with any unit that is not in `_UNITS`. The other candidate is then the only evident one, in whichever group it lies. See also 5152.

## Fix

`t` counts as times unless its unit is a temperature's or an angle's. So this file has two candidates, and is refused.

## Test

`test_a_timer_does_not_win_over_times_in_a_codes_own_unit` in `tests/unit/client/test_saved_formats.py`.

## Cost

None.
