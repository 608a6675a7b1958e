# Kept traces, pinned imports, lazy arrays and Pint

The tester of analysts' code, a model, had written none of it. It used real clusters of two to four workers, with the ranks' bridges in the analyst's process.

## What it found

All four gave wrong values that were `ok`, and all are fixed.

| Bug | Story |
|---|---|
| [6340](../bugs/6340-a-leg-starts-before-the-pins-of-the-last.md) | A leg starts before the one before has committed its first step, and imports an edited file. |
| [6341](../bugs/6341-a-recipes-lazy-array-reads-another-file.md) | A recipe's lazy array meets a file with another header, or a Zarr store that the workers do not find. |
| [6342](../bugs/6342-an-operand-is-read-again-in-each-leg.md) | An operand reads its file again in each leg. |
| [6343](../bugs/6343-an-edit-shows-through-an-open-file.md) | An edit shows through a memory map that an import has made. |

A function that reads a lazy array, or uses a Pint quantity, fills a cache of that library's. So it is said to change its variables, and has that `reason` after each fault or redistribution. Its values are right, and the manual allows this.

## What held

- **Legs.** Sets of 25 and 38 analyses ran through four redistributions onto random blocks, as dicts and as recipes: `map`, `map_blocks`, `scan`, `apply`, lags, hopping windows, a PCA and a table of 3 MB.
  Most runs also lost a worker or the scheduler at a border, or restarted on fewer ranks. Every value and status was that of `evaluate`, of which two analyses were checked against NumPy.
- **Static arrays.** Seven uses of a static array under kept tasks followed its new values in each leg.
- **A large transcript.** A job with a table of 12 MB began in a later leg, and lost two workers and the scheduler over nine more. Its scan and its hopping window agreed with NumPy.
- **Peeks and a stream.** Peeks at a `scan` and at an average behind `map_blocks`, from old and new arrays, and a stream of `map_blocks` agreed with NumPy in three legs.
- **Pins.** After an edit, no value had the new contents through `concurrent=`, `state=`, an average, a lag or a window, whether executors, a worker or the scheduler was killed. Each healed once the file was back.
  Eighteen imports with logs, caches, temporary files, Numba, Matplotlib, SQLite and the like failed no step.
- **Lazy arrays.** About twenty uses of netCDF and Zarr kept their values through a rewrite and a redistribution. After a restart each state began afresh, and said why.
- **Pint.** The default registry and a module's own worked in constants, states and results. A change that the script makes to such a module's registry does not reach the workers, as the manual says.
- **Release 0.7.0.** Eleven states that it had saved after a redistribution, behind lazy arrays, Pint, an imported table and a hopping window, went on through two more batch jobs.

## What it did not try

Particles and shifts under kept tasks, C and Fortran, paused processes, the loss of both copies of a transcript, and remote Zarr stores.
