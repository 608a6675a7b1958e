# 503: Working out a cut blocks the rank's thread

State: partly fixed. Harm: stops. Found by the clients' tester.

## How it showed

Two jobs of 3,000 probes each made an alert of a higher priority skip for over 80 s.

## Cause

Three steps compared every box with every other: dividing the piece, counting each byte once for the receipt, and finding the blocks that are wholly read.

## Fix

The first two have the budget of [502](502-jobs-cut-each-other-up.md), and the third adds up sizes. The work is now linear, and admission limits the boxes.

A job's static arrays have the same budget, and beyond it their boxes overlap.

A cut with over 500 reads is worked out in a thread of its own, while the rank goes on voting under its old contract.

What remains: with thousands of probes, steps are also skipped for about half a second before the rank begins that work. In a profile with 8,000 probes, the scheduler's loop took 0.13 s to plan the job, a worker's 0.12 s to take its document in, and the rank 0.19 s for the cut. No fix for that was built.

## Test

The test of 502. In the case the alert now skips none of 87 steps.

`test_a_rank_goes_on_voting_while_another_thread_works_out_thousands_of_probes` in `tests/unit/bridge/test_rank.py` shows the votes.

With a step every 10 ms and the work drawn out to 1.5 s, an alert skipped 22 to 39 steps in ten runs before, and none in ten after.
With a step every 4 ms and 8,000 real probes, it skipped 155 and 178 steps before, and 103 and 104 after. In one more run, all 95 skips came before the work began.

`tests/known/cases/many_probes_cost_an_alert_steps.py` shows what remains, by chance. The alert skipped 33 and 37 steps in 2 of 6 runs, and none in 4 runs of the control.

## Cost

Beyond the budget, a receipt's `nbytes` counts second copies too. A lent block that only several pipelines together read wholly is cut in `put`, not after it.

The new job starts about 0.1 s later, since the alert's coming steps are now promised and it must be invited to them. The work still takes turns at the GIL with a solver in Python.

## A later look

With a step every 6.5 ms, five runs with 8,000 probes skipped 0, 0, 0, 1 and 1 steps of the alert, on a busy machine. A profile put the scheduler's longest stop at 0.24 s, all in `Demand`, against 0.4 s of promised steps. The worker's was 0.03 s.
A quicker `Demand` would only move the number of probes at which it shows. The cure is to plan outside the scheduler's loop, which was not tried.
