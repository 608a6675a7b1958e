# 3224: Frequent saves never free their states

State: fixed. Harm: stops. Found by the record tester. The same code is in 0.6.0.

## How it showed

A recipe took the `time_average` of a 6 MB field under `--keep`, with a checkpoint every 2.3 s. Workers with a limit of 400 MiB grew to about 900 MiB in 100 s.

## Cause

A save has the workers keep each analysis' present state for 5 s. There was one timer for each analysis, and every save renewed it. So with saves less than 5 s apart, no such state was ever freed.

## Fix

Each state has its own timer (`scheduler/jobs/pins.py`). The fix was taken back once, because it moved a seed onto [3162](3162-a-campaigns-seed-shows-a-wrong-value.md).

With that field and a checkpoint every second, both workers' stores stayed at 183 MiB for 70 s. Those of 0.6.0 grew to 858 MiB. Each saved all 70 checkpoints.

The memory plan does not count these states. A worker may hold those of all saves in the last 5 s, and one more for an analysis that is [behind](3401-no-checkpoint-becomes-whole.md).

## Test

`test_saves_in_quick_succession_let_go_of_the_earlier_ones_states` in `tests/simulated/jobs/test_recorders.py`.
