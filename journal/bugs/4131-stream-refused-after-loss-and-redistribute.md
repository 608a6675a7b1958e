# 4131: Stream refused after loss and redistribute

State: open. Harm: stops. Found by the tester `record`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One fault. A stream runs on four workers with little memory to spare, and survives the crash of one. At the next redistribution, to the very same blocks, its reader gets `JobRefused` ("would need 284.9 MB and has 265.0 MB", with cover for one more lost worker), and the stream is over. It rejoins as a new job, and only a recipe keeps its reservation after a loss (scheduler/jobs/submission.py:129).

## Fix

None has landed.

## Test

`tests/known/cases/record/stream_refused_after_loss_and_redistribute.py`, as an expected failure.
