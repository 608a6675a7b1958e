# 5166: A lost step costs a small lag one step more than it should

State: fixed. Harm: lost. Found by the tester `redistribution`, a model.

## How it showed

One of two ranks gives up step 3. There is no redistribution. `x - x.lag(1)` of a probe is then `lost` at 3, `lost` at 4 and `warmup` at 5, although steps 4 and 5 arrived whole, and an analysis of `x` alone is `ok` on both.
reference.md#lags-and-windows allows step 4 to be `lost` or `warmup`, and step 5 then has its value. A scan of the difference lacks step 5 for good, and an alert on it is blind there.
It repeated in 3 of 3 runs of the case, and for 5 of 5 lost steps in another script. The control, whose step 3 fails in a function, passes.

## Cause

From reading: `_inputs` in worker/execution/task_driver.py asks for the pieces of all steps in a step's window, even if the lag is carried and reads none of them. So step 4 ends as `lost`, makes no state, and leaves the carried lag empty for step 5.

## Fix

The reading was right. The compiler now lists the lags at which the tasks read pieces and timestamps, and a step is lost only for those inputs.
That also spares the steps between a lost one and a long lag that is leased. The lists are not by rank, so a lag that reads only some ranks is lost if any rank that the analysis reads lacks that step.

## Test

`test_a_lost_step_costs_a_small_lag_only_the_value_that_needs_it` in `tests/cluster/campaign/test_lags_at_borders.py`, for rank 0, which has the time, and for another.
