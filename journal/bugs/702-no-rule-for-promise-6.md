# 702: The judge has no rule for promise 6

State: fixed. Harm: promise. Found by the review of the checks.

## How it showed

No record could break promise 6, and `tests.promises.hanging` passed though the hung analysis lost its steps.

## Cause

The judge was written before that promise.

## Fix

A skip breaks it if its reason names an analysis of a lower priority, or a suspended one. `hanging` demands that the hung analysis loses no step, and in the end uses all that it was given.

## Test

`test_a_skip_for_the_sake_of_a_lower_priority_or_a_suspended_analysis_breaks_promise_6` in `tests/unit/test_checker.py`.

## Cost

None.

## What did not work

A record alone cannot say why a step was skipped, so this rule believes the reason. It would not have found bug 504, whose skips were called a late offer. That takes the simulator's property, in which a top alert must get every step.
