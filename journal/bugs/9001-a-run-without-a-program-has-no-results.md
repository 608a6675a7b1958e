# 9001: A run that ends during its recipe's backlog gets no result at all

State: fixed. Harm: promise. Found by the tester who checks the record of clients' requests, a model.

## How it showed

A recipe was still working off its first run when a second came and went. Its readers went from the first run straight to the third, with no result and no error for the steps between.

## Cause

The scheduler had a span for that run, which owed its steps. But the feed asked a program of the same run which steps an analysis wants, and the run never had one.

## Fix

Once such a run has ended, the feed takes the analysis' steps from the job's latest program in any run, and gives them as `skipped`. A job that has never had a program gives them once it gets its first. A run for which the job was refused still gives the refusal alone.

This does not cure [4139](4139-skipped-steps-after-the-last-redistribution-vanish.md), where no span exists.

## Test

`test_a_run_that_ends_before_it_has_a_program_is_skipped_by_the_steps_of_another_runs` in `tests/unit/client/test_feed.py`.

## Cost

None.
