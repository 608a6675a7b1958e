# 1226: A scan's initial function runs on every step

State: fixed. Harm: wrong. Found by the interfaces tester.

## How it showed

`initial=lambda first: delayed(fit)(first)` called `fit` on every step. Where it raised, the step failed and was missing from the state: 2, 4, failed, 6, 8 for 2, 4, 6, 8, 10.

## Cause

An initial value that needs data was an ordinary input of the task that recalls the state.

## Fix

If it has an analyst's own function, that function waits for a gate which is open only while the scan has no state.

## Test

`test_an_analysts_initial_function_sees_only_the_first_step_that_it_can_take` in `tests/unit/graph/test_graph_history.py`.

## Cost

On each step of such a scan, the gate travels from one worker to the others. That was not timed.

## What did not work

Evaluating the whole initial value where the state is recalled was rejected on paper. It would send the field there on every step, and call the function once for each chunk of the state.

At first the gate was a flag in a slot of its own, which no checkpoint held: see [1231](1231-initial-fails-after-a-restart.md).
