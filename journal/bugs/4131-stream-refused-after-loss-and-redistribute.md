# 4131: Stream refused after loss and redistribute

State: fixed. Harm: stops. Found by the tester `record`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

One fault. A stream runs on four workers with little memory to spare, and survives the crash of one. At the next redistribution, to the very same blocks, its reader gets `JobRefused` ("would need 284.9 MB and has 265.0 MB", with cover for one more lost worker), and the stream is over. It rejoins as a new job, and only a recipe keeps its reservation after a loss (scheduler/jobs/submission.py:129).

## Fix

The tester did not have the work that followed `b4ebbfcf`. With that work the case passed, in one run. The cure is probably that of [3422](3422-a-streams-state-starts-afresh.md), but that was not traced, and the case's relatives have not been tried.

## Test

See 3422. It has none of its own yet.
