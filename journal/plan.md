# Planning a run without a cluster

## The problem

Before a run there were only the manual's formulas, and a refusal came after the allocation had begun. Whether an edit would reset a state showed only after the restart.
A second model of the cluster would soon disagree with the first: the ledger had just doubled Halden's limit.

## The decision

`tailrace plan` is a submit with no network. A worker's `HelperTask` compiles the recipe, and a real `JobRegistry` and `Campaigns` take it or refuse it. Neither touches a socket,
so that needs a dozen lines each. The refusal and each state's verdict are then the scheduler's own words.
The compiler runs in a process from the workers' fork server, since reads are observed only there, and sets have the workers' order only there.

## Finding the least memory limit

| Option | Result |
|---|---|
| Print the figure of a refusal | It depends on the limit that was tried. For a time average of 160 MB it is 1,905 MB at limits of 1.0 to 1.8 GB, and 3,505 MB at 3.2 GB. Where the executors are short of memory, there is none. |
| Bisect over whole submits | Not built. One rehearsal takes 4.4 s at 65,536 ranks, and 13 are needed. The compiler's result depends on the limit too, and that takes 43 s. |
| **Bisect over the scheduler's memory plan** | 1.1 s. The placement of equal workers and the demand by rank do not depend on the limit, so they are made once. |

The search repeats only what the registry asks: the recipe's size, and room for each job and its captures beside the earlier ones.
We compared it with whole rehearsals for 40 random mixes of one to three jobs, on up to 16 workers. Each was refused one step below the named limit, and taken at 1, 1.05, 1.3 and 2 times it.
On real processes, `tests/cluster/cli/test_plan.py` has jobs taken at the limit, and refused 1 MB below it in the same words.

More memory can get a job refused, since an earlier one then keeps more checkpoints, which a plain bisection would miss ([2531](bugs/2531-more-memory-is-refused.md)). Three of the 40 mixes were also taken at 0.8 times the limit.
So the search comes from above, and names the limit from which on all will do.

## Time

Halden's three analyses, with 48 MB on each rank and 256 workers. These are single runs in seconds, on 32 cores at a load of 30 to 75.

| Ranks | Running the file | Compiler | Scheduler | Contracts and search | All, with imports |
|---|---|---|---|---|---|
| 4,096 | 3.0 | 1.6 | 0.25 | 0.18 | 10 |
| 16,384 | 3.2 | 7.1 | 0.70 | 0.53 | 18 |
| 65,536 | 3.1 | 42.8 | 4.4 | 2.4 | 57 |

The aim was seconds at 65,536 ranks, and it is missed. The command's own part is 4%. Most of the rest goes only once programs are templates.

## Arrays from a directory

A kept directory had only a digest of the arrays. A state's identity includes its coordinates and units, which nobody can type, and real blocks are uneven.
So the recorder writes the latest run's layouts to `arrays.json`. It is a file of its own, since it grows with the ranks, and `recording.json` is rewritten often.

## Under Slurm

The arrays in the directory are those of the last run, and the simulation may have changed since. A job that has queued for days must not end on that guess.
So the script ends a job for a refusal only if the user has set `PLAN`. It also runs on a login node, where a refusal costs nothing.

## Ten recipes in seconds

With templates, ten recipes for 16,384 ranks still took 63 CPU seconds. We suspected the compiler, which turned out to be a tenth of the samples. Imports were 78%.

| Cause | Change |
|---|---|
| Each file had an interpreter of its own, which imported Dask and waited for a new second. | One process forks the runs of all files, and waits at most once. |
| Each compiling process imported the scheduler again, and they ran in turn. | The fork server imports it, and five run at once. |
| The digest of the blocks made an object for each, even for a job without state. | It formats the same text from an array, and only where there is a state. |
| OpenBLAS started a thread for each core in three processes, and those spun. | The command has one thread, as a worker does. |

Side by side on a busy machine, the first three and a quicker compiler took it from 35 to 13 CPU seconds. They were not timed apart.
A busy machine hid the last cause. On 32 idle cores, it alone took the command from 27 to 6.4 CPU seconds, with the same wall time of 5 to 6 s.
Ten recipes for 65,536 ranks now take 8.7 s. These figures are for ten recipes of our own, and with cached bytecode, which the profile was without.
