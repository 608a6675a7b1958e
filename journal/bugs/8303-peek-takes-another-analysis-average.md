# 8303: A peek takes another analysis' average

State: partly fixed. Harm: wrong. Found by the tester of values, a model.

## How it showed

A replacement added an analysis with `time_average(phi)` inside, beside one that had published that average since step 0. A peek gave the younger one: 108 for 62.

## Cause

The peek borrowed from the first analysis of the job that fitted.

## Fix

It finds all that fit, and is refused, with their names, unless they have the same first step, the same gaps and the same steps. For the last, a state's coverage has a checksum of the steps that it has taken in, which is saved with it. An analysis that is behind counts with the steps that it holds.

A state's steps are known only once its first commit has reached the run state, so a peek that fits several waits for that. Two earlier versions worked them out from the placement, and CI met a wrong answer with each. `tests/unit/client/test_peek_lenders.py` shows the rule.

At first the checksum was of the failed and lost steps, and was not saved. That missed a failure before a save, and the steps that one analysis skipped while it was suspended.

## What stays open

A state that 0.8.0 or an earlier release has saved does not say which steps it lacks, so nothing shows that two of them differ. Only refusing every peek at two such states would be safe, and that would refuse the manual's mean and fluctuation for the rest of a campaign.

## Test

`test_a_peek_is_refused_if_two_analyses_of_a_job_have_its_state_over_other_steps` in `tests/cluster/client/test_captures.py`. `test_a_peek_tells_two_averages_apart_by_a_step_that_failed_before_a_save` there passes, but for its case of an old save, which is an expected failure.
`test_a_state_that_is_behind_must_hold_the_steps_that_the_other_has_taken_in` in `tests/unit/client/test_peek_lenders.py` has the suspension. On real processes, peeks were refused after a suspension, and none of 57 was refused for its steps amid overload, redistributions and a restart.

## Cost

One more question to the scheduler, if several analyses fit. The watermark of an analysis with state has four more bytes, and `states.json` one more key. A peek may be refused for a moment while one of two analyses has reported a failed step and the other has yet to.

## What did not work

Refusing whenever two analyses fit was rejected on paper. The manual's own mean and fluctuation are two such, and `job=` cannot choose between them.
Adding the suspended steps to the first checksum was rejected too. One analysis may be suspended for a step that the other skips for overload, and the peek would then be refused for good.
