# 9940: Large results take a worker past its limit while their copies wait for grants

State: open. Harm: promise. Found by the checker of the tests, a model, who repeated a test.

## How it showed

Twelve analyses return 18 MB each, of no declared size, on two workers of 500 MB. Four such tests ran at a time on four cores of a busy machine, and the rows were not all measured at the same time.

| The code | Runs | Over the limit | Peaks that were noted (MB) |
|---|---|---|---|
| `3622ce58` | 14 | 0 | 453 to 484 |
| `72787018` | 29 | 4 | 460 to 520 |
| That, without the fix of 8038 | 6 | 2 | 452 to 513 |
| That, with the fix of 8038 and without grants between workers | 8 | 0 | 452 to 484 |

One of the four failures is known only as a failure of that test, without its peak.

## Cause

It is not traced. The table points to `1bc08287`, since which copies between workers wait for grants. The first guess, the fix of 8038, was wrong.

## Fix

None. The last row had the two calls of `use_grants` in `worker/process.py` removed, and no other test ran on it.

## Test

`test_a_worker_stays_within_its_limit_beside_many_results_of_no_declared_size[12]` in `tests/cluster/worker/test_large_results.py` fails by chance.
