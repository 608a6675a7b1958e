# 9002: A cluster that is cut off takes the lead back from its replacement

State: open. Harm: stops. Found by the tester of the clients' record, a model.

## How it showed

A whole cluster was cut off from everything but the file system. The operator started a new scheduler and workers, which the ranks reached. About 4 s later an old stand-in claimed the log, although it heard no rank.
Every step was then skipped, and `give-up` reached no scheduler. Nothing was lost. Ending the old processes is the way out.

## Cause

`WorkersStandIn._claim_after` prefers any side that has most of the old workers, with ranks or without.

## Fix

None was built. Two rules were weighed.

- The new scheduler notes in the log that a whole simulation has come to it, and a side without ranks then leaves it alone. But the stand-in usually claims before the new workers and the ranks have come.
- A side without ranks never deposes a scheduler that somebody has started. Then a scheduler that is started on a cut-off machine between two runs stops a healthy cluster for good.

A cure probably needs both the note and a wait before such a claim.

## Test

`test_a_cluster_that_reaches_only_the_log_leaves_the_lead_to_its_replacement` in `tests/simulated/recovery/test_stand_ins.py`, as an expected failure.
