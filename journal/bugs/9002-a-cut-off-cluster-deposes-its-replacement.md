# 9002: A cluster that is cut off takes the lead back from its replacement

State: partly fixed. Harm: stops. Found by the tester of the clients' record, a model.

## How it showed

A whole cluster was cut off from everything but the file system. The operator started a new scheduler and workers, which the ranks reached. About 4 s later an old stand-in claimed the log, although it heard no rank.
Every step was then skipped, and `give-up` reached no scheduler. Nothing was lost. Ending the old processes is the way out.

## Cause

`WorkersStandIn._claim_after` preferred any side that has most of the old workers, with ranks or without.

## Fix

A side whose run is open, and which hears no rank, does not depose a scheduler that somebody has started and that it has never heard. It could serve nobody, and it claims as soon as ranks reach it again.

Between two runs it still does, since a healthy cluster hears no rank then either. It must replace a scheduler that was started on a cut-off machine, or that is lost before its first heartbeat.

## Test

The last tests of `tests/simulated/recovery/test_stand_ins.py`, from `test_a_cluster_that_reaches_only_the_log_leaves_the_lead_to_its_replacement` on. Its case between two runs is an expected failure.

## Cost

If all ranks are silent, and a scheduler that somebody has started is lost before its first heartbeat, no stand-in replaces it until ranks come.

## What did not work

These were weighed on paper.

- The new scheduler notes in the log that a whole simulation has come to it, and a side without ranks then leaves it alone. But the stand-in usually claims before the new workers and the ranks have come.
- A side without ranks never deposes a scheduler that somebody has started. Then a scheduler that is started on a cut-off machine between two runs stops a healthy cluster until the next run.
