# 5107: A step without chosen particles again leaves a time average NaN for good

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

## How it showed

`time_average(uz.mean(where=uz > 2))` and `time_average((ez * uz[uz > 2].mean()).sum(axis=1).lag(1))` stayed `ok` NaN after one step without fast particles (A2, Q3). That is bug 4618. Both were right before `6df9d931`. It showed in every run, and the control passes.

## Cause

`count_rows` counts the selection, and knows nothing of `where=`, of weights of 0 or of `nanmean`. And `_is_of_earlier_rows` passes over a lag that has a field behind it too (`graph/ir/samples/empty_steps.py`).

## Fix

See bug 5106. A mean under `where=` is 0/0 of finite sums. A lagged number with particles behind it counts as a statistic, whatever else is behind it.

## Test

`test_a_step_without_chosen_rows_spoils_no_time_average` in `tests/unit/graph/test_particles.py`.

## Cost

If a field blows up behind such a lagged number, the average's steps are `failed`, and not NaN.
