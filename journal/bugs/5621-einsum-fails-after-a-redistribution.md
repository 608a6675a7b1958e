# 5621: A dict's map or scan with einsum, tensordot or a weighted mean fails after a redistribution

State: fixed. Harm: lost. Found by the tester `clients`, a model.

## How it showed

On two ranks, a dict's `u.map(lambda a: np.einsum('ijk,ijk->', a, weights))` is right in the first leg. After `redistribute`, even with the same blocks, its accepted steps are `failed` with "has built something else than at first" (B1, X4, U1). The function reads nothing and draws nothing. It is the same for `np.tensordot(a, a, 2)`, for xarray's `weighted(w).mean()`, for a dict of results that is built from a set of names, and for a helper under a decorator that notes its running time. In the case, 7 and at least 3 of 9 analyses failed in two runs, and each passes only by chance. A survey of 82 functions showed it too.
The control passes. So do b4ebbfcf and the same functions in a recipe. The contractions also pass with `PYTHONHASHSEED=0` in the client and the cluster. The fix of 4116 caused this.

## Cause

`Trace._outline` digests the tasks in the order in which it meets them, and the client's digest is compared with a worker's (graph/dask/tracing.py, campaign/transcripts.py). Dask orders the contracted axes by a set of letters, which differs between processes.

## Fix

There were three causes, and each is removed without weakening the comparison.

- While a function is traced, Dask's `einsum` gets its letters and its contracted axes in a fixed order (`adapter.ordering_contractions`). `tensordot` and xarray's weighted mean use it.
- The results of a `map` are digested by their keys. A replay then gives each dict the order that it had in the client, since lags and later functions may go by that order.
- A dict or a list in which a task's function only stores items does not count for that function. It still counts for any other that reads it.

A `scan` with such dicts followed as 5758. From reading, a sum or a stack over a set of names still fails, since its tasks do differ.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_the_order_of_sets_in_the_analysts_process_changes_no_meaning` in `tests/unit/campaign/test_transcripts.py`.

Up to 0.7.0: `test_the_order_of_sets_in_the_analysts_process_changes_no_meaning` and `test_running_times_count_only_if_a_task_reads_them` in `tests/unit/campaign/test_transcripts.py`. The first builds its transcript in another process, which the probe of 4116 never did.

## Cost

The last digits of a contraction may differ from before, since its chunks are added in another order.

## What did not work

We thought of accepting any other digest if the function reads nothing on the worker, and builds the same twice there. But a stack over a set of names passes both checks with its rows exchanged.
