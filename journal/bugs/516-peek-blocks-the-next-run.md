# 516: A peek at a hung job blocks the next run

State: fixed. Harm: stops. Found by the review tester.

## How it showed

An analyst peeked at the state of a hung analysis. The run ended, and the next one never began.

## Cause

The next run waited until every unfinished pipeline was stuck in a task. The peek was in no task: it waited for its lender's state.

## Fix

A run no longer waits for any pipeline. See [515](515-hung-job-blocks-the-next-run.md). A peek also counts as hung while its lender does (`Admission.hung`), so that it can be suspended, and `close` does not wait for its steps.

## Test

`test_a_peek_hangs_with_the_pipeline_whose_state_it_waits_for` in `tests/unit/scheduler/test_admission.py`, and the tests of 515.

## Cost

A peek that is still at work when the next run opens ends without a value.

## What did not work

Nothing else was tried.
