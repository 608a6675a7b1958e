# 4142: Cancel forgets earlier legs

State: fixed. Harm: promise. Found by the tester `clients`, a model.

## How it showed

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`cancel()` returns None ("no step was sent") for a job that has had 10 steps, if the present leg has had none (scheduler/jobs/requests.py:173-176).

## Cause

The answer came from the present leg's program alone.

## Fix

Rule 1 of [one record for each job](../one-record-for-each-job.md): without a step there, it comes from the earlier spans.

## Test

`test_cancel_counts_the_steps_of_earlier_legs` in `tests/cluster/client/test_legs.py`.

## Cost

See the design's entry.
