# 851: A new job with large pieces can cost an alert one step

State: open. Harm: promise. Found by the property test of priorities (seed 3000374), in the simulator only.

## How it showed

The ranks held ten small steps of a job that was behind. A job for the whole field came, and an alert of a higher priority skipped one step as a "late offer". It took a solver that holds the GIL.
It was one of two failures in 250 seeds. The other had ranks with two slots, whose use was not reported, and it is mended.

## Cause

The new job's pieces leave a rank fewer slots than it already uses. A step with elements that had been offered before that, and that the rank has yet to vote for, then finds no slot. The vote is for the whole step, so the alert loses it too.

## What did not work

A vote for the summaries alone would mend this and all its relatives. It changes the tallies, the verdicts and takeovers, so it was not tried in this round.

## Test

`test_a_job_with_large_pieces_costs_the_alert_no_step_beside_a_backlog_of_small_ones` in `tests/simulated/jobs/test_priorities.py` is expected to fail.
