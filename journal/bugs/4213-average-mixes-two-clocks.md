# 4213: Average mixes two clocks

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

After a spin-up the clock begins again with a longer time step, and `time_average` mixes both clocks: `ok` 18.3 for 1, `since=0`, with one `failed` step and no later `reason`. With `restart` (220d) the new clock's accepted first step is left out: 1.0 for 0.875, though `since` says so (protocol/control/clocks.py:60, :85).

## Fix

None has landed.

## Test

`tests/known/cases/leads/average_mixes_two_clocks.py`, as an expected failure.
