# A newcomer's test of 0.7.0

A model that had written none of the code tried the release as a user would. For the sizing, the blind test and the release checks it went by the README, the manual, the changelog and the examples.
For the rest it also read the bugs' entries, and looked into the source to place what it had found.
Everything ran as real processes on one machine, on 20 cores that others shared, at a load of 35 to 160. So the times are rough.

| Find | What happened |
|---|---|
| [3601](bugs/3601-size-taken-through-a-runtime.md) | A state went on after a file had grown whose size a C++ library took. |
| [3602](bugs/3602-listing-inside-the-c-library.md) | A state went on after a C library's `glob` had found more files. |
| [3603](bugs/3603-a-relieved-worker-is-not-named.md) | The status blamed a worker that had taken over the slow one's ranks. |
| [3604](bugs/3604-coordinates-lose-their-axis.md) | After a redistribution, a dict's `phi * phi.coords["r"]` took `r` along the last axis. |
| [3605](bugs/3605-redistribute-takes-other-coordinates.md) | `redistribute` accepted other coordinates, and a dict went on with the old ones. |

## Sizing the target

On `bb251bca`, with ten recipes that read `phi[:, :, :, ::10]`, among them an alert, a derivative, a spectrum and two PCAs:

```sh
tailrace plan j?.py --array phi=float32:16000x12000x1024 --ranks 128x128 --period 1 --workers 256 --machines 32 --racks 8
```

It worked at the first try, in 11 s. A worker needs 22.9 GB, and receives 309 MB/s, or 358 MB/s after the loss of a rack.
On `bddaffea` the plan accepted that limit, and refused the eighth job at 20 GB. No such cluster was run.

## The blind test

Four jobs ran on four workers, each worker in a network namespace of its own. Eight ranks put 8.4 MB a second in all.
A script drew a job and a worker, and hid them until the tester had given its answer. After 25 s it began one of two faults:

- **Core.** The job took 150 ms of CPU for each block instead of 3 ms. The worker was pinned to one core beside a busy loop, at 7 more steps of `nice`.
- **Link.** The worker's incoming link was cut to 8 Mbit/s. The job had read the whole field from the start, and each other job 1.6% of it.

The status or a screenshot was taken about 10, 18 and 26 s later. Each trial used only one of the two.
In the second round the job took 80 ms and `nice` was 10, so that the other workers could carry the job.

| Commit | View | Fault | What the diagnosis named | The tester's answer |
|---|---|---|---|---|
| `bb251bca` | Status | Link | Nothing | Right, from the tables |
| | Status | Core | The job, and a wrong worker | Right, from the tables |
| | Page | Link | The worker, and a job that only suffered | Right, from the tables |
| | Page | Core | The job, and a wrong worker | Right, from the tables |
| `9bf050c8` | Status | Link | The worker | Right, with the job from the tables |
| | Status | Core | Both | Right |
| | Page | Link | The worker | Right, with the job from the tables |
| | Page | Core | Both | Right |

The slow worker's ranks had always moved before the first look. In the first round the tester found it by looking for a worker with fewer ranks, as the known issues advised.
It had also written the script, and so knew which kinds of fault to expect.

## Release checks

| Check | Commit | Result |
|---|---|---|
| The README's demo in a fresh clone | `b10a8293` | 300 steps and no skip. The page had the phase space, and no script error. The README's other command, the tests, was not run. |
| The demo from a wheel and from `git+file://` | `b10a8293` | 40 steps each, and no skip. |
| 0.6.0's examples, unchanged | `bb251bca` | The eleven analyses were `ok`. The C, C++, Fortran and Python solvers gave 100 steps and the same last peak. CMake built them, `guard.py` ran, and `modes.py` went on through a restart. The Slurm script was not run. |
| Directories that 0.4.0, 0.5.0 and 0.6.0 wrote afresh | `bb251bca` | Each went on from 2 ranks to 4. The average, a scan, a PCA, the alert's rows and the captures matched NumPy. An average of a derivative did too, except from 0.4.0, where it left out one step and said so. |
| A capture that 0.4.0 saved | `9bf050c8` | It opened, with the right values. |
| States of 0.5.0 and 0.6.0 that use `x.coords` | `f6609e85` | They went on after the fix of 3604, and matched NumPy. |

## The last fixes

Each value was compared with NumPy. These ran on `bb251bca`, unless the row says otherwise.

| Bug | Trial | Result |
|---|---|---|
| 3262 | 35 ways to get a number, through four batch jobs: f2py's `INQUIRE`, C, C++, an installed package, optional modules, xarray, h5py, Zarr, pandas, SQLite and Numba's cache. | 33 were right, and the others are 3601 and 3602. No untouched file reset a state. Of 14 ways whose files were written again unchanged or left alone, only `INQUIRE` reset, as the manual says. |
| 3601, 3602 | Those two, and `scandir`, `ftw`, `directory_iterator` and `ifstream`, on `9bf050c8`. | All reset on a change, and only then. |
| 3162 | Six recipes joined a running simulation from an earlier state, with strides of 1, 3 and 7. Three lost a worker as they did. | Five left steps out, and said so. One lacked none. |
| 3224 | A 6 MB average with a checkpoint every second, on `9bf050c8`. | All 60 were saved, and each worker stayed at 224 to 226 MiB. |
| 3401 | A checkpoint every 0.2 s, with one of three analyses about 100 steps behind. Twice, everything was killed just after a save was announced. | All three went on from that checkpoint, on other ranks, and every row was right. |
| 3421, 3422 | A dict, a recipe and a stream of two shards, through five redistributions: with and without a crash, and with and without waiting. | No wrong value. Lags of over 1 MiB that feed no state warmed up again, as the manual says. |
| | Eleven longer expressions, on blocks that do not line up, on `9f7a0ecd`. | One was wrong, which is 3604. |
| 3604 | On `f6609e85`: those eleven, a stream, peeks, a recipe's closure, and windows of float32 products. | All were right. Another 71 expressions gave the same value with a redistribution as without. |

An optional module whose name is in a variable does not reach the workers, so a function with a fallback takes that with no error. The manual now says so.
The first trial missed this, because the workers of a `LocalCluster` also found the modules beside the script that started it.

## Particles, meshes and streams

| Check | Commit | Result |
|---|---|---|
| FBPIC under MPI, through a worker's crash and a restart | `9f7a0ecd` | All 77 steps of the two runs matched its own files. |
| Stock WarpX with a crash and a restart, the replay of its files, and its boxes on four ranks | `9f7a0ecd` | Steps 0 to 60 matched in each. |
| `train.py` on two shards | `bb251bca` | It found the solver's stencil, with a last loss of 8e-24. |
| `apply(concurrent=8)` of a function that sleeps for 0.5 s, on eight workers | `f6609e85` | 15.9 steps a second, against 2.0 without it. The results were right and in order. |
| An average over 100 surfaces of 490,000 cells by `groupby` | `f6609e85` | It took 0.3 s to submit. From `put` to the result, the median was 14 ms and the worst 34 ms. All 30 steps were right. |

## After the fixes

All five finds were fixed, and each was then tried again. On `fabddee8`, other coordinates are refused, whether ranks declare the whole axis or their own part.
FBPIC, WarpX, the trial of 3401 and the eleven expressions passed again there, the last through a scheduler's crash.
A further 27 expressions, most with states or lags, gave the same value with a redistribution as without. The release checks were not repeated.
