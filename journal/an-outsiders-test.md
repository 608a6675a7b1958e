# An outsider's test of sizing, diagnosis, recipes and the ADIOS2 engine

The tester was a model that had read only the manual and the design. It read the source after it had set up the trials in the column "Before". The machine had a load of 30 to 125 on 32 cores.

## Sizing

`tailrace plan` sized ten recipes for the target: 16,384 ranks, and 256 workers in 8 racks. It gave 79.1 GB/s, and a limit of 20.4 GB for a worker.
That took 63 CPU seconds, which is far from the few seconds that were asked for. A first attempt took 58 CPU seconds to refuse a PCA whose result was too large.

## Naming a hidden job and worker

Four jobs ran on four workers and six ranks. A script slowed one job that it drew at random. For `map_blocks` it drew the worker too, and for `apply` that was whichever ran the call.
The times are from the start of the overload until both were named. Those of `status` include the command's own start, which took 2 to 12 s. Each figure is from one run, and no name was wrong.

| Slow call | Period | Slow step | Before | After [3263](bugs/3263-slow-worker-is-named-late.md) |
|---|---|---|---|---|
| `map_blocks` on one worker | 1 s | 2.5 s | The job in 5 s, and the worker never | Page 5 s, status 7 s |
| `apply` | 1 s | 2 s | Page 12 s, status 16 s | Not run |
| `apply` | 5 s | 8 s | Status 55 s | Page 15 s, status 14 s |

In the first case the worker's ranks move after about 11 s. The cluster is then healthy, and only its 0 ranks and the scheduler's log tell which worker was ill.
Three earlier trials overloaded nothing, because the script drew a worker with too few ranks. Slow links were not tried.

## Recipes

Each of 49 averages ran through three batch jobs. In the second nothing that matters had changed, and in the third its input had. None was reset needlessly.

| Kind | Averages | Wrong |
|---|---|---|
| Cells of IPython, with dataclasses, enums, Numba, pandas, xarray and splines | 13 | 0 |
| Files, most of them opened for updating: HDF5, netCDF, memmap, SQLite, shelve, Zarr and text | 11 | 0 |
| The working folder, and a variable | 10 | 1, [3262](bugs/3262-size-or-date-of-an-unread-file.md) |
| Optional imports, and modules that are loaded by their path | 8 | 1, 3262 |
| A file's size or date | 2 | 2, 3262 |
| A group's installed package | 5 | 2, [3261](bugs/3261-table-inside-an-installed-package.md) |

Two of the imports, by `find_spec` and `import_module`, never saw a new module beside the recipe, and kept their defaults. Workers do not look in that folder.

The main job ran as a recipe on 4, 6 and 3 ranks, and went back to a checkpoint twice. Its variances agreed with NumPy to 2e-8, and its average to 1e-15.

## The ADIOS2 engine

Two Python writers ran eleven cases: a job that begins mid-run on unread arrays, blocks that move or swap with and without `RedistributeInterval`, and a variable that disappears on one rank or both.
No value was wrong. Each change that the engine cannot carry aborted the run. One such case ended before it gave any value to compare.
