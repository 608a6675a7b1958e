# 1641: A restart on other ranks drops a step behind a sliced `map` of a lag

State: partly fixed. Harm: lost. Found by the third tester of the operator's tools. 0.5.0 has it too, and says nothing.

## How it showed

`scan(add, 0, (u - u.lag(1)).map_blocks(np.abs)[:, 1])` gave 342 for 361 after a restart from 3 ranks to 2. The first `reason` said that a step was left out.

## Cause

Only the lag's chunks under the slice are carried, and they did not cover the larger new chunk. A lag was padded only if the scan itself was partial.

## Fix

The lag of an unchanged analysis is padded with zeros, by the rule of [1651](1651-halo-of-a-partial-state.md). That needs every old chunk that touches the new one, or a result beside the scan would read a zero. The tester's four analyses go on.

That holds for an analysis that looks back by one step ([1778](1778-padded-lag-is-saved.md)), even if it is sliced elsewhere too ([1783](1783-lag-sliced-beside-its-scan.md)). Otherwise steps are still left out, and the `reason` says so.

What also remains is a lag that passes through the analyst's own function of whole blocks before the slice. That step is still left out, and the `reason` says so.
Nothing tells `lambda b: b**3` from `lambda b: b - b.mean()`. The second needs all of the new block at the step before the restart, which no worker ever had, and zeros would put a wrong value into the state.

## Test

`test_a_scan_misses_no_step_on_larger_blocks_though_only_a_part_was_kept` and `test_no_blank_reaches_a_result_beside_a_scan` in `tests/unit/campaign/test_earlier_lags.py`.
`test_a_scan_misses_no_step_on_larger_blocks_behind_an_analysts_function_of_blocks` is expected to fail.

## Cost

NumPy's own functions are trusted. One that mixes a block, as in `map_blocks(np.sort)`, meets the zeros for a step. Its results depend on the blocks anyway.

## What did not work

Carrying the lag of the whole field was rejected on paper. Every rank would have to send all of its block for the sake of one row.
