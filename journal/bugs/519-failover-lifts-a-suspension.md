# 519: A failover lifts a suspension

State: fixed. Harm: promise. Found by the record tester.

## How it showed

The worker that ran a suspended analysis' hung task crashed. An alert of the same priority then skipped for 19.5 s.

## Cause

A suspension lasted while some worker reported the task as stuck. The new worker ran it afresh, and so reported nothing for 20 s.

## Fix

A suspension ends when the pipeline commits a step, or has none left to commit. Everything that asks whether a pipeline hangs now asks `Admission.hung`, which includes the suspended ones.

## Test

`test_a_failover_does_not_end_a_suspension` in `tests/simulated/jobs/test_draining.py`. The unit test of suspension now demands a commit too.

## Cost

After a long task, a pipeline skips until its step has committed, which is normally a few milliseconds more.

## What did not work

Nothing else was tried.
