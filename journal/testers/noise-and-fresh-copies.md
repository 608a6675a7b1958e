# The tester of noise and fresh copies

A model tested `tailrace.noise`, the refusal of copied generators, `apply(state=)`, fresh copies, scans' `initial`, and `evaluate` on a file's group. It had written none of that code.

## What it tried

- About 65 spellings in `evaluate`: generators as variables, arguments and bound methods, in SciPy's distributions and in states; states that fail, hold views or have no pickle; functions in `initial`.
- Seven random stories of 40 steps on three workers and three ranks, with killed executors, a killed worker, redistributions, restarts and replacements. Each had twelve analyses. Seeded noise was compared with NumPy's own numbers, and each count with the steps from its `since` on.
- Chains of batch jobs under `--keep`, a directory of 0.7.0, a simulation that outlives its cluster, a cancelled job that resumes, and peeks.
- One file's groups through h5py, netCDF4, Zarr and xarray, with the times in five places.

## What held

No fault changed a seeded draw, two analyses of one noisy array always agreed, and no unseeded number came twice. Every `state=` counted each step once, and its generator kept NumPy's sequence.
The functions of `apply` and `map_blocks` were called once for each step and block of real data.

## What it found

| Bug | What went wrong |
|---|---|
| [6300](../bugs/6300-trial-fills-a-memo-that-is-an-argument.md) | Dask's trial call filled a memo that was an argument. |
| [6301](../bugs/6301-elementwise-noise-that-no-trial-shows.md) | Elementwise noise on large values was drawn again for a lag. |
| [6302](../bugs/6302-tally-inside-a-cache.md) | A generator or a tally in a `functools.cache` was not watched. |
| [6303](../bugs/6303-node-of-a-datatree-takes-step-numbers.md) | A node of a DataTree took step numbers for times. |

It also fixed [6200](../bugs/6200-new-submission-learns-late-of-changes.md). The random stories ran on that fix.

In two stories a worker's death made a fresh copy take two steps in the wrong order, so a tally read 2 and then 1. Its `reason` had named `state=`, which keeps the order. The manual now says so.

Some functions are still called to see what they do. An elementwise one had 70 calls on made-up numbers, and two on single elements for each real call. Dask tries a function of `map_blocks` twice, and a scan is traced until its state's type settles.
These calls shift no draw of `tailrace.noise`, but what they write to a file stays. The manual now names the trials.

## What it did not try

Paused processes, a killed scheduler or recorder in the midst of a story, C and Fortran ranks, particles, streams, captures, and states of many megabytes.
