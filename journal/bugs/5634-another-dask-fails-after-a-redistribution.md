# 5634: With another release of Dask on the analyst's side, a dict's plainest scan fails after a redistribution

State: fixed. Harm: lost. Found by the tester `clients`, a model.

## How it showed

The analyst has Dask 2027.1.0, which a fresh install brings, and the workers have the locked 2026.11.0. A dict's `scan(lambda total, now: (total + now,) * 2, 0.0, u)` is right in the first leg. After `redistribute` its accepted steps are `failed` with "has built something else than at first" (B1, X4, U1). So are those of `u.map(lambda a: a.std())`. operations.md asks only for the same Tailrace and the same minor version of Python.
It showed on each of five tries. The control, with equal releases, passes, and so does b4ebbfcf. The fix of 4116 caused this. The case installs the other release with uv, so it needs a package index.

## Cause

The client's digest of Dask's tasks is compared with one that a worker makes with its own Dask (campaign/transcripts.py, `_make_call`). Which part of the tasks differs was not looked into. 5621 comes from the same comparison.

## Fix

The digest had the line on which each of Dask's functions begins. A library's function now counts without it, and the case passes.

We then ran the tester's 82 functions with the two releases. Eight were in jobs that were refused at the submit, and one draws unseeded random numbers.
Of the other 73, four still failed: two weighted means of xarray and one other function built other tasks, and a rolling mean raised under the workers' Dask.

## Test

[An analyst's code is now traced once for each run](../traced-once.md).
`test_a_worker_may_have_a_release_of_dask_that_builds_other_tasks` in `tests/unit/campaign/test_transcripts.py`.

Up to 0.7.0: `test_a_worker_may_have_a_release_of_dask_whose_functions_lie_on_other_lines` in `tests/unit/campaign/test_transcripts.py`. The rest is an expected failure there, in which another `std` stands in for the second release.

## What did not work

Under another release we could accept any function that reads nothing and builds the same twice. We did not build that: as [5621](5621-einsum-fails-after-a-redistribution.md) says, it would turn some failures into wrong values.

## The fix in 0.8.0

The sections above describe 0.7.0. A worker no longer traces the function, so its Dask builds nothing. Another `std` stands in for the second release in the test, and we did not install one. See [traced once](../traced-once.md).
The test is `test_a_worker_may_have_a_release_of_dask_that_builds_other_tasks` in `tests/unit/campaign/test_transcripts.py`.
