# 2611: Large values on their way between workers can take a worker past its limit

State: fixed. Harm: stops. Found by the tester of [the ledger](../ledger.md).

## How it showed

One job had `u * 2`, `fftn`, `sort` and `apply(np.median)` on a field of 39 MB, from six ranks on three workers. With the limit of 504 MB that its refusal had named, a worker peaked at 605 MB.
No step failed, but a control group of that size would have killed a process.

## Cause

A second run sampled each process' proportional set size. One worker passed the limit on four of its first seven steps, with no overload.

| That worker's memory, in MB | At rest | At the highest peak | At the next highest |
|---|---|---|---|
| The store's heap, with results and values in transit | 51 | 122 | 192 |
| Shared memory for pieces | 35 | 89 | 36 |
| Four executors, for which the plan has 113 | 98 | 296 | 247 |
| Other processes | 60 | 59 | 60 |
| All | 244 | 566 | 535 |

Alone, `u * 2` peaked at 448 MB, and the transform at 333. The code shows three things that no plan or loan covers. Their parts were not measured one by one.

- A job reserves the waiting values of its largest analysis only. Executors take turns by the batch, but these values stay between batches, so all analyses hold theirs at once.
- A value from another worker needs no loan. It is received into the store's heap, and copied to its executor at once.
- A declared result is reserved twice in the store, but not in the executor that pickles it. That of `u * 2` took up to 143 MB.

## Fix

Large steps [take turns until they are committed](../ledger.md#whole-steps-in-turn), and a job reserves what is gathered on its coordinators.

## What did not work

Reserving the waiting values of all analyses is one line, but raises this job's least limit to 1.12 GB, since executors get at most 30% of a limit. That would refuse many jobs that fit.

## Test

`test_analyses_that_each_move_a_whole_field_keep_to_the_limit_that_their_refusal_names` in `tests/cluster/worker/test_large_results.py`.
