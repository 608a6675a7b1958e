# 4207: Restart fills a lag from its twin

State: open. Harm: wrong. Found by the tester `leads`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

Worse than admitted (bugs/3223 says "float32's rounding"). After a plain restart from a checkpoint, or a `redistribute`, a time average goes from 2.7e39 to `ok` inf for good, with no `reason`. Its input is a window of `n * n * volume`, with float32 densities of 3e19, which is both compared and summed. The window and its float64 twin are saved under one name, so both are filled from the float32 one, which has overflowed (campaign/earlier_lags.py:69, :87). With the two factors in the other order it is right.

## Fix

None has landed.

## Test

`tests/known/cases/leads/restart_fills_a_lag_from_its_twin.py`, as an expected failure.
