# 520: A lower job shrinks the top job's window

State: fixed. Harm: promise. Found by the record tester.

## How it showed

A job of priority 1 probed a few points, ten times a second, and took 2 s over one step. Alone it skipped nothing. It skipped beside a lower job for the whole field, even one that got no step.

## Cause

The top priority's window was the ranks' slots, and those are sized for the pieces of all jobs together. So it fell from 64 steps to 4.

## Fix

The window is the number of slots that the top priority's own pieces would give it (`Budget.own_slots`). Ranks hand over the steps that they cannot keep. See [504](504-hung-low-job-stops-top-alert.md).

## Test

`test_the_large_pieces_of_a_lower_job_do_not_shrink_the_window_of_a_higher_one` in `tests/simulated/jobs/test_summaries.py`.

## Cost

The top job's late steps cross the network twice. They are the small ones.

## What did not work

Buffers of several sizes on the rank were not built. They would need a budget in bytes on both sides, and the handing over was already there.
