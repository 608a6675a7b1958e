# 5445: A rank that outlives its aborted run is spliced with the restart, even under a name

State: fixed. Harm: wrong. Found by the tester `cluster`, a model.

## How it showed

A simulation of two ranks ran before any job was submitted. Rank 1 was killed, the run was aborted, and rank 0 went on. The simulation was started again, with its rank 0 4 s late, and a job was submitted. All 20 `ok` results were [1, 2], from the old rank 0 and the new rank 1, and the restart got none of its own (S11, G2). It showed in 3 of 3 runs: one with the same `TAILRACE_SIMULATION` on both starts, and two without a name. Nothing was aborted or refused when the new rank 0 came. The control, whose first run has admitted a step, passes. So does the case on b4ebbfcf.

## Cause

From reading. A rank keeps `earlier_cohort` until it hears of an admitted step, also after it has been told that its run was aborted (`_start_over` in bridge/state_machine.py). `_undo_false_starts` (scheduler/membership/rendezvous.py, from 7ed20f10) then takes the survivor for a false start, and puts it among the new ranks, as long as its own number has not yet come.

## Fix

A rank forgets its earlier cohort once it hears that its run was aborted, or has gone on without it. Either shows that the run was no false start.

## Test

`test_a_rank_that_outlives_a_run_without_a_job_joins_no_rank_of_the_restart` in `tests/simulated/recovery/test_launch_ids.py`.

## Limit

A survivor that never had a run, or whose whole cluster was lost before any step was admitted, still looks like a rank of the restart. That is the limit of [4508](4508-ensemble-members-are-spliced.md), and a name that both starts share does not lift it.
