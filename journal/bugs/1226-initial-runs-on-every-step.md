# 1226: A scan's initial function runs on every step

State: fixed. Harm: wrong. Found by the interfaces tester.

## How it showed

`initial=lambda first: delayed(fit)(first)` called `fit` on every step. Where it raised, the step failed and was missing from the state: 2, 4, failed, 6, 8 for 2, 4, 6, 8, 10.

## Cause

An initial value that needs data was an ordinary input of the task that recalls the state.

## Fix

If it has an analyst's own function, the scan carries one more flag, and that function waits for a gate which is open only until a step has been taken in.
The flag is no part of a saved state, so the function is also called on the first step after a restart. Its value is not used there.

## Test

`test_an_analysts_initial_function_sees_only_the_first_step_that_it_can_take` in `tests/unit/graph/test_graph_history.py`.

## Cost

On each step of such a scan, the gate travels from the coordinator to the workers. That was not timed.

## What did not work

Evaluating the whole initial value where the state is recalled was rejected on paper. It would send the field there on every step, and call the function once for each chunk of the state.
