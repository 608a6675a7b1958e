# 343: A state of format 1 claims steps that its analysis left out

State: fixed. Harm: promise. Found by the operator's tester.

## How it showed

A sum over `u[7:]` that 0.4.0 had saved went on with `since` 0.

## Cause

Format 1 has no `since`, and the estimate was the first step of the run.

## Fix

It is the first step from there on that the analysis asks for.

## Test

`test_a_state_of_format_1_covers_no_step_that_its_analysis_leaves_out` in `tests/unit/campaign/test_identity.py`.

## Cost

None. It is still an estimate, and the first result says so.

## What did not work

Nothing was tried in vain.
