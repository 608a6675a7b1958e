# 221: Two hopping windows never meet again after a skip

State: fixed. Harm: stops. Found by the answers tester.

## How it showed

`probe.window(9, hop=4)[:, 1:] * derivative(probe).window(8, hop=4)` gave a value every fourth step until some steps were skipped.
Then it was `warmup` for the rest of the run.

## Cause

Each window counted its hops from its own first value. At the start the derivative's first value comes a step late, and the
compiler had checked that the windows meet with that delay. After a skip the lag reaches across the gap, so the delay is gone.

## Fix

A window's gate counts every step since the latest gap, with or without a value, and alone decides when the window is due
(`histories.pace`). So all windows have the phases that they had at the start. The count begins with an offset that keeps the
meaning of 0.5.0's saved windows.

## Test

`test_windows_that_meet_at_the_start_meet_after_any_gap` in `tests/unit/graph/test_lags.py`.

## Cost

After a gap, a hopping window of a lagged value may come up to `hop - 1` steps later than before.

## What did not work

Letting every gate run on steps without a value broke windows of hopping windows, whose state does not exist between the inner
hops. Those still count from their first value. If the inner window has a lag of a whole hop or more, two such nested windows may
still fall out of step.
