# 5094: After the upgrade, a time average of lagged particles leaves out steps

State: fixed. Harm: lost. Found by the tester `clients`, a model.

## How it showed

`time_average(e["w"].sum().lag(3))` was resumed from a state of `b4ebbfcf`. Three steps were `warmup`, "since its earlier state lacks the lags or windows that it needs", and stay out of the average (U2, K4). `time_average((u * w.max()).window(2))` does the same. The changelog names neither. It showed in every run, and the control passes.

## Cause

Probably the test for NaN that the fix of 4618 adds (`_times_of_values` in `analyses/averages.py`). It would be a further lag that feeds the scan, which old states lack, and `campaign/earlier_lags.py` takes all such lags or none. The same lag under `scan` goes on.

## Fix

The check uses only the lags that the value has anyway. See bug 5092.

## Test

`test_the_check_for_empty_steps_adds_no_lag_to_a_state` in `tests/unit/graph/test_particles.py`. The tester's case, which resumes a state of `b4ebbfcf`, passes too.

## Cost

None.
