# 1641: A restart on other ranks drops a step behind a sliced `map` of a lag

State: partly fixed. Harm: lost. Found by the third tester of the operator's tools. 0.5.0 has it too, and says nothing.

## How it showed

`scan(add, 0, (u - u.lag(1)).map_blocks(np.abs)[:, 1])` gave 342 for 361 after a restart from 3 ranks to 2. The first `reason` said that a step was left out.

## Cause

Only the lag's chunks under the slice are carried, and they did not cover the larger new chunk. A lag was padded only if the scan itself was partial.

## Fix

The lag of an unchanged analysis is padded with zeros, by the rule of [1651](1651-halo-of-a-partial-state.md). That needs every old chunk that touches the new one, or a result beside the scan would read a zero. The tester's four analyses go on.

Lags and windows of any length are padded. The state then counts down the steps until the blanks are gone, and that count is saved with it. Meanwhile its lags serve only an analysis that needs the same of them ([1778](1778-padded-lag-is-saved.md)).
An edit that leaves those needs alone, such as a new factor, may come together with other ranks. Lags of several lengths merge into one chunk, as in [1783](1783-lag-sliced-beside-its-scan.md).

**What remains:** a lag that reaches an analyst's function of blocks is not padded, unless the scan itself is partial and the analysis is unchanged. One like `lambda b: b - b.mean()` needs all of the new block at the step before the restart, which no worker ever had.
So that step is left out, and the `reason` says so. The same happens if a lag beside the scan is still warming up at the checkpoint. A trial that told harmless functions apart was undone ([2001](2001-blanks-mixed-into-a-block.md)).

## Test

`test_a_scan_misses_no_step_on_larger_blocks_though_only_a_part_was_kept` and `test_no_blank_reaches_a_result_beside_a_scan` in `tests/unit/campaign/test_earlier_lags.py`.
`test_a_scan_misses_no_step_on_larger_blocks_though_its_lags_were_kept_in_part` and the tests after it are in `tests/unit/campaign/test_partial_states.py`. The one for an analyst's function is expected to fail.

## Cost

Up to two small members in a state's file. Each worker that resumes lags also reads the coordinator's part of the state.

## What did not work

Carrying the lag of the whole field was rejected on paper. Every rank would have to send all of its block for the sake of one row.
A mark in the signature was rejected too. It could never be cleared, since the scheduler does not know how many steps a lag has taken in.
