# 851: A new job with large pieces can cost an alert one step

State: fixed. Harm: promise. Found by the property test of priorities (seeds 3000374, 3000703 and 3002009), in the simulator only.

## How it showed

The ranks held ten small steps of a job that was behind. A job for the whole field came, and an alert of a higher priority skipped one step as a "late offer". It took a solver that holds the GIL.

## Cause

A vote is for the whole step, so the alert loses any step for which a rank has no slot. A new job took the slot of a step that was already on offer, in two ways.

1. Its pieces left the rank fewer slots than it already used. A vote that had been cast kept its buffer, but one that waited for the GIL did not.
2. It joined a step that had been offered for summaries alone, while hung jobs filled every slot (seed 3000703). A new lower job kept out only of steps that were withheld from some job, and nobody else had asked for this one.

## Fix

1. An offer keeps the slot that the rank has once found for it, as a vote does.
2. While slots are short, a new lower job also keeps out of the promised steps that have no elements so far.

## Test

`test_a_job_with_large_pieces_costs_the_alert_no_step_beside_a_backlog_of_small_ones` and seed 3000703, in `tests/simulated/jobs/test_priorities.py`.

## Cost

A rank that holds the GIL may briefly have as many buffers beyond its slots as one that does not. A lower job may start a few steps later.

## What did not work

A vote for the summaries alone would mend all relatives of this at once. It changes the tallies, the verdicts and takeovers, so it was not tried.
