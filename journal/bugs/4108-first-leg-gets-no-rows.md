# 4108: A slow analysis' first leg gets no rows

State: fixed. Harm: lost. Found by the tester of the part `operator`, a model.

## How it showed

The first result took over 10 s, and the ranks redistributed meanwhile. The published steps 0 and 1 got no row, and the recorder exited 0.

## Cause

The cause of [4309](4309-thinned-replacement-drops-rows.md). Here no `missed` rows were made because no earlier run had a row.

## Fix

As there. An earlier run or leg also gets `missed` rows if the recorder has followed the analysis in it, so one that never wakes has them too.

## Test

`test_a_leg_whose_first_result_comes_after_the_next_legs_gets_its_rows` and `test_an_analysis_that_hangs_at_its_first_step_has_missed_rows` in `tests/unit/campaign/test_recording.py`.

## Cost

None.

## What did not work

Nothing else was tried.
