# 1324: The status is healthy while pending steps have one copy

State: fixed. Harm: promise. Found by the tester of the fixes to votes, copies and memory. 0.5.0 has it too.

## Since [the ledger](../ledger.md)

No step is left with one copy any more, so that reason for `degraded` has gone with its test.

The sections below tell how things stood before that.

## How it showed

An analysis hung as its run ended on three workers of 300 MB, and left two steps `pending`. Only one had room for a backup.
8 s later the status was `healthy`, with no `degradation`. One worker then crashed, and the other step was `lost`, in two runs of two.

The loss is what remains of [114](114-suspended-analysis-loses-steps.md). More workers would prevent it, but the status does not call for them.

## Cause

`degradation_of` in `client/status/survey.py` did not look at the cursors' `single` steps.

## Fix

The status is `degraded` while any cursor has such a step, and `degradation` says so.

## Test

`test_the_status_is_degraded_while_they_have_one_copy` in `tests/simulated/jobs/test_stranded_steps.py`.

## Cost

`tests/promises/hanging.py` waited for a `healthy` cluster after each fault. It now also goes on with this one degradation.

## What did not work

Nothing else was tried.
