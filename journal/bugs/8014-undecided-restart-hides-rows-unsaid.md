# 8014: An undecided restart of a recipe without states hides rows, and no result says why

State: open. Harm: promise. Found by [a tester of the rules](../testers/last-checks-of-the-rules.md), a model.

## How it showed

A run forgot its `first_step`, and the next restarted correctly without `follows`. The recording then showed only that last run's rows, each with an empty `reason`. Only the recorder's log said why. The hidden rows stay on disk, under `superseded=True`.

## Cause

The restart has two candidates, so it [follows neither](../stated-parents.md). That is told in the `reason` of a state that starts afresh, and this recipe has none. This is from reading.

## Fix

None was tried. The first row of such a run could carry the remark.

## Test

`test_a_result_says_that_an_undecided_restart_without_states_has_hidden_rows` in `tests/cluster/campaign/test_batch_jobs.py` is an expected failure.
