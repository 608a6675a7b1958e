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
The watermark remembers that variables have changed, because the fresh copy of a function that counts rare events may stay unchanged for long.

| The function holds | One digest, on a busy machine |
|---|---|
| Only code, also of Numba | 0.02 ms |
| An interpolator of SciPy | 0.07 ms |
| A dict of 100,000 numbers | 4 ms |
| An array of 100 MB | 5 ms, or 0.05 ms if it is read-only |

A cache or a work array gets the same remark as a tally, once for each fresh copy, and its results stay `ok`.
Objects of xarray are compared by their values, labels and attributes. Their pickles changed with every first read, and even with the digest's own look at them, since xarray fills in caches.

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

## What earlier jobs knew

At first a job learnt of earlier changes only from the ended jobs of its own submission. So a rare count began again silently on a new cluster ([6200](bugs/6200-new-submission-learns-late-of-changes.md)).
By reading, it also did so after a replacement, and while the leg before was still at work.

The rule is now that a fresh copy is whole only if its forerunner is known to have stayed unchanged. Each run of a campaign has an account of each analysis' copies, with the step that it reaches to.
The accounts pass to replacements and into `states.json` along with the runs, and a job's coordinator looks for the nearest one among its run's ancestors.

| The account | The fresh copy |
|---|---|
| Shows a change | `since` moves, and the first value has the `reason`. |
| Shows none, up to the fresh copy's start | It is what its forerunner was, so it inherits `since` and says nothing. |
| Is missing, or stops short | `since` moves. The `reason` comes if a late account or the copy itself shows a change. |

An analysis with a state has no `since` to move. But its next job waits for the state, and the account is saved with that state, so it is in doubt only if it starts afresh or has a gap, or after 0.7.0.

These were rejected on paper.

| Option | Why not |
|---|---|
| Save only the names of the analyses that have changed. | It is silent wherever the knowledge is late or lost, and a name would stay listed after its function was mended. |
| Give a `reason` in doubt too. | Most functions change nothing, and every slow one would have it at each redistribution. |
| Have the fresh copy wait for its forerunner. | A function that hangs would hold up the next run. |
