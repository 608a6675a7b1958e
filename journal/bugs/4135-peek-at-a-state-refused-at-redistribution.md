# 4135: Peek at a state refused at redistribution

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`client.peek(mean)` raises `JobRefused("no running job carries all of its state")` if the ranks redistribute while it waits, although the job and its state go on. It looks for the lender at once, before the job is compiled for the new leg (client/client.py:139, client/peeks.py:48). The tester `record` found it too.

## Cause

A peek looked for its lender among the running programs, of which a new leg at first has none.

## Fix

Rule 3 of [one record for each job](../one-record-for-each-job.md): it waits while a job's chain says that a program is coming.

## Test

`test_a_peek_at_a_state_waits_for_its_job_in_the_next_leg` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
