# 503: Working out a cut blocks the rank's thread

State: partly fixed. Harm: stops. Found by the clients' tester.

## How it showed

Two jobs of 3,000 probes each made an alert of a higher priority skip for over 80 s.

## Cause

Three steps compared every box with every other: dividing the piece, counting each byte once for the receipt, and finding the blocks that are wholly read.

## Fix

The first two have the budget of [502](502-jobs-cut-each-other-up.md), and the third adds up sizes. The work is now linear, and admission limits the boxes.

A job's static arrays have the same budget, and beyond it their boxes overlap.

What remains: the thread does not vote while it works a cut out, which took 0.3 to 0.5 s for 10,000 probes on a crowded machine. A simulation with much shorter steps can skip some as such a job starts.

## Test

The test of 502. In the case the alert now skips none of 87 steps.

The rank now votes under its old contract before it begins, and an alert's [offers](../offers.md) reach 6.5 s or 32 steps ahead. So what remains needs steps of under 15 ms.
`test_a_rank_votes_for_an_alerts_steps_before_it_works_out_the_cut_of_a_job_that_starts_later` in `tests/unit/bridge/test_rank.py` shows the vote.

## Cost

Beyond the budget, a receipt's `nbytes` counts second copies too. A lent block that only several pipelines together read wholly is cut in `put`, not after it.

## What did not work

Working the cut out in another thread was not built. A rank promises two threads, and a step that includes the new job would still wait for its cut.
