# 1324: The status is healthy while pending steps have one copy

State: open. Harm: promise. Found by the tester of the fixes to votes, copies and memory. 0.5.0 has it too.

## How it showed

An analysis hung as its run ended on three workers of 300 MB, and left two steps `pending`. Only one had room for a backup.
8 s later the status was `healthy`, with no `degradation`. One worker then crashed, and the other step was `lost`, in two runs of two.

The loss is what remains of [114](114-suspended-analysis-loses-steps.md). More workers would prevent it, but the status does not call for them.

## Cause

`degradation_of` in `client/cluster_status.py` does not look at the cursors' `single` steps.

## Fix

None yet.

## Test

`test_the_status_is_degraded_while_they_have_one_copy` in `tests/simulated/jobs/test_stranded_steps.py` is expected to fail.

## Cost

None yet.

## What did not work

Nothing was tried.
