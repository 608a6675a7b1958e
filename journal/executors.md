# A process for each analysis

For analyses without any code of an analyst's, [engines.md](engines.md) supersedes this.

## Problem

An analysis may hold the GIL, segfault or take all the memory, and neither the ranks nor the other analyses may notice. A
trial before this project showed the first danger: a 1 MiB push was acknowledged in 0.6 ms with the analysis in another
process, and in 850 ms with it in the same one.

## Options

| Option | Outcome |
|---|---|
| One executor for each worker, with a thread for each lane | Not built. One GIL or one segfault stops every analysis, and nobody can tell which was to blame. |
| A process for each analysis, forked from one that has Dask loaded | Chosen. Blame is exact, and the kernel provides the lanes. Each costs about 6 MiB. |

The cost is that each analysis reads each piece from memory by itself. A peer's hand-fused kernel reads it once. On shape S
the three kernels take 55 to 70% of the executors' time, and each process has its own Python to run for every piece. So the
top rate is near SST's and not twice it. [small-pieces.md](small-pieces.md) has the split.

The store gives the costlier lanes a lower priority once it has seen three steps' CPU times. On shape S the alert came
after 13.9 ms against 15.7 ms, in one run each.

## State that is updated in place

An executor saves its state as a parcel, and the next step's arrays are views of that parcel. The POD overwrites them, yet saving
copied them into a new one. A parcel whose arrays are all still in their places is now used again. For an 81 MB field on a Zen 5 the
workers' CPU fell from 2,198, 2,298 and 2,192 ms a step to 1,878, 1,888 and 1,850, in alternate runs.

This is safe because the store has its own copy before the next step can start, and after a failed step it sends that copy back.

## What failed

- We reserved memory for one step's intermediate values, but let workers run the whole backlog ahead. Values piled up at
  a slow gathering task, its executor died between tasks, and the replay killed the next: 96 forks in 15 s. Each lane now
  has a limit on steps under way, and deaths between tasks count too.
- A closed socket was the only sign of death, but an analysis' own child process keeps it open.
- Stopping all of a worker's processes also stops the one that executors are forked from, so none could be replaced. The
  store now wakes it.
- glibc gave each 1 MiB temporary back to the kernel. Ordinary Dask code took 13.8 ms a step, and 5.8 ms once it stopped.
