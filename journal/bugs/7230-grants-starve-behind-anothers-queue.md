# 7230: Grants starve a worker whose path has another's queue

State: fixed. Harm: promise. Found by the lead, a model, on separate machines.

## How it showed

With 256 ranks on each machine, a lower job got about half of 0.7.0's bytes through flooded links. At a third of that load it fell 6.3 s behind through a rack's loss, against 0.7.0's 3.0 s, and 15 s behind in a run with no fault.

With 30 ms added to one machine's packets after its links had opened, and 20 ms to another's, it got **43 MB/s in place of 896**. A step took 25 to 30 s, and `close` 276 s. Nothing was lost.
That probably also explains [a flood that was ended too early](../grants-on-real-links.md#the-answers).

## Cause

A budget was the measured rate times 20 ms and two least round trips. If others' traffic makes the real round trip longer than that, each budget yields a lower rate than the one before, down to the floor.
Some workers stood at 3 MB/s. Meanwhile busy neighbours had budgets of gigabytes, since time in which their pump works did not count.
TCP's windows followed the same rule, and starved such a path by themselves.

## Fix

A budget follows [the round trip that the worker measures](../budget.md), and a granted link's window holds all of it.

## Test

`test_a_path_whose_round_trip_has_grown_is_still_kept_full` in `tests/unit/worker/test_grants.py` allows 4 s to notice the change, and then demands 90% of the link with up to 100 ms. The test before it is the former expected failure, which allows 1.5 s for the first step.
`test_path_budget.py` has several workers on one hop.

## Cost

A full link queues 40 to 90 ms in place of 20 to 60, so the bound in `test_grants.py` rose from 40 ms to 70. An alert beside a flood is 0.05 to 0.2 s later, and more on a very slow link or if the workers' clocks disagree.

## What did not work

[A longer queue, a base for each budget, and a cap](../grants-on-real-links.md#trying-to-get-the-bytes-back). Each bought bytes with late alerts, or gained too little to tell from the links' own changes.
