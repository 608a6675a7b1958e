# 4410: A POD passes the limit at a redistribution

State: fixed. Harm: lost. Found by the tester `stress`, a model.

## How it showed

One redistribution of 48 ranks took a POD with `spare=60` to about 2,000 MB, on workers with the planned 1,630. Its executor was killed, and accepted steps failed.

## Cause

The tester suspected the helper process that cuts the state anew. A timeline of each process showed that the worker was near 1,070 MB then, and that the peak came later.
A count of the store's messages gave two causes.

- **The whole basis went to one worker on every step.** With 60 spare directions the POD's record has 1.3 MB, which is too large to count as small state, so it lay on rank 0.
  A chunk's basis is an object, which the compiler takes for 8 bytes. So the record drew the tasks that read both. That moved 109 MiB a step with slabs, and twice as much with pencils, where the plan had 3 MB.
- **The first step after a restart holds the state once more**, in the executor. The plan gave the executor only the share that a step renews, a fourteenth here.

## Fix

State that is a single record lies at the coordinator, whatever its size, and draws no task from there. The plan counts the executor's copy of a restored state.
A helper process now also gives freed memory back at once. That was not measured alone.

The case peaks at 1,268 MB.

## Test

`test_no_chunk_of_the_basis_travels_although_many_spare_directions_make_the_record_large` in `tests/unit/analyses/test_analyses_pca.py`, and the slow
`test_a_full_pod_through_a_redistribution` in `tests/cluster/worker/test_planned_limit.py`. Both fail without the fix.

## Cost

The case's planned limit rises to 2,150 MB, since one worker may have to restore everything after the loss of the other. A state that every step renews in full needs no more than before.

## What did not work

The case passed once before this fix, at 1,571 MB, since it samples only five times a second. The test's sampler then found 2,086 MB.
