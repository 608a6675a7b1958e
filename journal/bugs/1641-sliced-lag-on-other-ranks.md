# 1641: A restart on other ranks drops a step behind a sliced `map` of a lag

State: fixed. Harm: lost. Found by the third tester of the operator's tools. 0.5.0 has it too, and says nothing.

## How it showed

`scan(add, 0, (u - u.lag(1)).map_blocks(np.abs)[:, 1])` gave 342 for 361 after a restart from 3 ranks to 2. The first `reason` said that a step was left out.

## Cause

Only the lag's chunks under the slice are carried, and they did not cover the larger new chunk. A lag was padded only if the scan itself was partial.

## Fix

The analysis [keeps its old blocks](../partial-states.md), on which it needs just the lags that it has.

## Test

`test_a_scan_misses_no_step_on_larger_blocks_behind_an_analysts_function` and its neighbours in `tests/unit/campaign/test_partial_states.py`.

## Cost

The recipe is compiled twice, and some input is joined across workers.

## What did not work

Version 0.6.0 padded the lag with zeros, and counted down the steps until they were gone. That could not serve an analyst's function of blocks,
since one like `lambda b: b - b.mean()` needs all of the new block at the step before the restart.
Carrying the lag of the whole field was rejected on paper. Every rank would have to send all of its block for the sake of one row.
A mark in the signature was rejected too. It could never be cleared, since the scheduler does not know how many steps a lag has taken in.
