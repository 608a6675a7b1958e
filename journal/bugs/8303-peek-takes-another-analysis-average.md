# 8303: A peek takes another analysis' average

State: partly fixed. Harm: wrong. Found by the tester of values, a model.

## How it showed

A replacement added an analysis with `time_average(phi)` inside, beside one that had published that average since step 0. A peek gave the younger one: 108 for 62.

## Cause

The peek borrowed from the first analysis of the job that fitted.

## Fix

It finds all that fit, and is refused, with their names, unless they have the same first step, the same gaps and the same failed or lost steps. For the last, a state's coverage has a checksum in memory.

A state's steps are known only once its first commit has reached the run state, so a peek that fits several waits for that. Two earlier versions worked them out from the placement, and CI met a wrong answer with each. `tests/unit/client/test_peek_lenders.py` shows the rule.

Two differences are not seen: steps that failed before the state was last read from a directory, and steps that one analysis skipped while it was suspended.

## Test

`test_a_peek_is_refused_if_two_analyses_of_a_job_have_its_state_over_other_steps` in `tests/cluster/client/test_captures.py`. `test_a_peek_tells_two_averages_apart_by_a_step_that_failed_before_a_save` there is an expected failure.

## Cost

One more question to the scheduler, if several analyses fit. A peek may be refused for a moment while one of two analyses has reported a failed step and the other has yet to.

## What did not work

Refusing whenever two analyses fit was rejected on paper. The manual's own mean and fluctuation are two such, and `job=` cannot choose between them.
