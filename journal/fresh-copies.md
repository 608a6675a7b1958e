# State in plain Python, and functions that begin again

## The problem

A physicist writes a tracker as an object with a counter, and gives it to `apply`. After a worker's crash it counted 5, 6, 1, 2, and every result was `ok` ([6008](bugs/6008-a-function-silently-begins-again.md)).
The only kept state was that of `scan`, whose function must be Dask code.

## `apply(state=)`

It is a scan with one slot, which holds a Python object. So copying to the standby, saving, `version` and `evaluate` needed no new code. The call runs beside the coordinator, where that slot is.

The state is unpacked for each step, so the function may overwrite it, and a step that fails leaves the committed one alone. One thing does not survive a pickle: arrays that share their memory.
Copies of functions keep such views, but saved states are written by plain pickling, so the views would have lasted until the first restart. They are refused instead.

## Saying that a function began again

Each executor takes a digest of every copy's variables when it loads them, and again after each batch of calls until one differs. That fact and the executor's first step travel with the step's values to the coordinator.
The watermark remembers that variables have changed, because the fresh copy of a function that counts rare events may stay unchanged for long. A later leg or run of the same submission reads that from the earlier job's last watermark.

| The function holds | One digest, on a busy machine |
|---|---|
| Only code, also of Numba | 0.02 ms |
| An interpolator of SciPy | 0.07 ms |
| A dict of 100,000 numbers | 4 ms |
| An array of 100 MB | 5 ms, or 0.05 ms if it is read-only |

A cache or a work array gets the same remark as a tally, once for each fresh copy, and its results stay `ok`. So does a `DataArray` after `interp`, which fills in its own attributes.

## What else was weighed

All of these were rejected on paper.

| Option | Why not |
|---|---|
| Carry every function's variables as state. | Each `apply` would become a scan: no concurrent steps, and caches copied on every step. Some variables have no pickle. |
| Fail a function that changes its variables. | Caches and work arrays are common. |
| Tell caches apart by a second call on a new copy. | That is the guess which [noise](noise-from-facts.md) has just lost. |
| Look only after the first call. | It misses a function that changes on few steps. |
| Take the digest with the pickler that makes copies. | It reads bytecode on each step, and what it writes depends on which modules have been imported. |
| Always remark on a fresh copy. | Every `apply` would have a `reason` at every restart, and the manual tells users to check that there is none. |

## What is left

A recipe that is submitted anew, as on a new cluster, does not know that its function changed its variables before. It says so only from its first change on ([6200](bugs/6200-new-submission-learns-late-of-changes.md)).
