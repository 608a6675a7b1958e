# 4221: Spent adopt refuses the job

State: open. Harm: stops. Found by the tester `operator`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

An `--adopt` from another directory that is long over ("does nothing at a later checkpoint, even once that state is gone") has the whole recipe refused in every later batch job, once a scratch purge has removed that directory's files and left its folders. The helper reads that directory before it knows whether the adoption is due (campaign/helper_tasks.py:113).

## Fix

None has landed.

## Test

`tests/known/cases/operator/spent_adopt_refuses_the_job.py`, as an expected failure.
