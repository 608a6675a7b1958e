# 1783: A restart drops a step if a scan's lag is also sliced elsewhere

State: partly fixed. Harm: lost. Found by the tester of the new fixes to analysts' code. It is a form of [1641](1641-sliced-lag-on-other-ranks.md), and 0.5.0 has it too.

## How it showed

`total((u / u.lag(1)).map(np.abs)[:, 1, 0]) + u.lag(1)[:, 9, 0]` went from 6 ranks to 2, unchanged. A step was left out of the sum, and the `reason` said so.

## Cause

The two old chunks became one. A chunk that feeds a scan was filled only from old ones that did, so row 9 was lacking, and then no lag goes on.

## Fix

An unchanged analysis that looks back by one step takes all the old chunks. Each is full in any saved state. The tester's case with `lag(1)` now gives the values of one continuous run.

With `lag(3)` beside the scan, the step is still left out, with its reason. The README lists that under 1641.

## Test

`test_a_scan_misses_no_step_on_larger_blocks_beside_another_slice_of_its_lag`, whose longer lag is expected to fail, in `tests/unit/campaign/test_blanks_after_an_edit.py`.

## Cost

None that was measured.

## What did not work

Doing the same for longer lags was rejected on paper. One that an edit has just added holds fewer steps than the scan's own, and its blanks could be saved as in [1778](1778-padded-lag-is-saved.md).
