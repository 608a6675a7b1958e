# 3421: A dict's state lacks steps after its first redistribution

State: fixed. Harm: wrong. Found by the physicist tester.

## How it showed

`time_average(derivative(x))`, submitted as a dict, had one `warmup` after the first redistribution. Its later values were `ok`, and lacked that accepted step.

## Cause

Only a recipe was compiled to carry its lags as state, with a map by which another job can cut them anew. A dict became a recipe at its first redistribution, which was too late for that leg's lags.

## Fix

A dict is compiled as a recipe is, from its first leg on (`compile_dict` in `campaign/transcripts.py`).

## Test

`test_a_dict_goes_on_as_it_was_written_without_its_analyst`, and the dict seeds of `tests/simulated/redistribution.py`, which no longer leave out the lagged analysis.

## Cost

A dict pays what a recipe does, even if its run never redistributes. A lag or window that feeds a scan is state, whatever its size.
A small lag is state too, so it shares no transform with other analyses, and is `warmup` after a `failed` step.

These are the limits that `submit` asks of each of 3 workers, for a dict on a field of 1.07 GB and 8 ranks. The first row shows what the new reservations cost without this fix.

| Reduced over space | 0.6.0 | Now |
|---|---|---|
| A derivative that feeds no scan | 2.3 GB | 5.5 GB |
| The `time_average` of that | 2.3 GB | 8.6 GB |
| The `time_average` of `x * x.lag(8)` | 11.7 GB | 30.6 GB |
| The `time_average` of `x.window(8).std(axis=1)` | 10.8 GB | 43.1 GB |

## What did not work

At first a dict was compiled exactly as a recipe is. A window of float32 products then held whole float64 fields, a form that only the saved states of earlier releases need.
The `time_average` of the mean of eight such steps asked for 45.3 GB. A dict now carries one number for each of them, and asks for 2.1 GB.
The unit tests had missed it, since their harness compiles as `evaluate` does. Running them once with a dict's compile showed it.
