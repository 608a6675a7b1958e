# How does a code get in without a change of source?

What the engine does about errors has since changed: see [engine-errors.md](engine-errors.md).

Every code had to be edited. WarpX and many others choose their ADIOS2 engine in a settings file, so an engine reaches them as they are.
A relay that reads SST needs no build, but every byte then leaves the ranks, and neither the bound on `put` nor the promises cover that hop.

## Where the logic lies

| Option | Why, or why not |
|---|---|
| All in C++, on `tailrace_open` and `tailrace_put` | Rejected on paper. openPMD's names, units and grids, and the table of launchers, would each be written twice, and `replay` must agree with the engine exactly. |
| C++ describes each call in JSON to one private function of the C library (chosen) | The plugin has 224 lines. The engine and `replay` share `datasets/openpmd_standard.py`. The price is Python's time for each `Put`, which the C library's `put` also pays for each block. |

## What a plugin is not told

| Missing | What the engine does |
|---|---|
| A communicator. The interface has one under `ADIOS2_USE_MPI`, but its caller is compiled into the serial library. | It takes the rank from the launcher. Ranks cannot agree that boxes have moved, so `RedistributeInterval` tells them. |
| Ghost cells. A variable has no getter for its memory selection. | It calls `core::InferSelection`, which is in an installed header, on the pointer inside the handle. |
| Fortran's order. Version 2.12 has a getter only in GPU builds. | It reads the start of `core::IO`, after checking the name that lies there. A later ADIOS2 may break this. |
| The file's name | Engines with one `Address` share a run, which outlives an engine that had only one step. |
| Memory for a span | It refuses. openPMD uses no spans with a plugin. |
| Which step a restart begins at | `Interval`. Counting from 0 would reset every state, and taking the iteration would count steps twice. So output that begins late, with no parameter, is refused. |

## Cost

`python -m benchmarks.engine.cost --rounds 1`, three times, on a busy 32-core AMD EPYC virtual machine. Each cell is the range of the medians, in ms. The last row has two runs, since the third was cut off.

| Step | Bare copy | C `put` | Deferred `Put` | Sync `Put` | Sync, and no job reads it |
|---|---|---|---|---|---|
| 4 KiB | 0.003 | 0.40 to 0.53 | 1.1 to 1.5 | 1.0 to 1.4 | 1.4 to 1.7 |
| 1 MiB | 0.18 to 0.29 | 0.55 to 0.60 | 2.0 to 2.2 | 1.8 to 2.5 | 1.5 to 1.6 |
| 48 MiB | 18 to 40 | 11 to 19 | 9.7 to 11 | 22 to 24 | 1.6 to 1.7 |
| 48 MiB in 192 blocks | 16 to 17 | 15 to 16 | 34 to 35 | 32 to 33 | 12 to 13 |

A large deferred block is copied once. Any other is staged first, and so copied twice. That includes deferred blocks under 4 MiB: BP5 copies those at once,
so a program that frees them too early works with files, and would give us wrong values.

The first version staged every block. Asking `wants` first took the unread 48 MiB from 23 ms to 1.4, in one run each (`4859d940`).
Copying straight into `bridge.buffer` would save the second copy, but alerts would then wait for the transfer ([summaries](summaries.md)). It was not built.

WarpX with 128 boxes of 16 by 16 cells is the bad case, with several hundred to over a thousand small puts a step. By its own profiler an output took 59, 76 and 81 ms through the engine,
and 32, 48 and 41 ms into BP5 files on a local disk, in alternating runs. Collecting the puts in C++ and sending them once is the next thing to try.

## The check on WarpX

`benchmarks/engine/warpx.py` runs conda-forge's WarpX 26.10, with a laser, a moving window and from none to 131,000 particles. A worker is killed, and WarpX restarts from its checkpoint.
The spectrum, phase space, fastest particles, fields, coordinates and two time averages match NumPy on WarpX's own files on all 61 steps. So does a replay of those files.

**That WarpX has one rank.** All twelve builds that we found on conda-forge lack MPI, and neither Debian nor PyPI has WarpX. Two other checks stand in:

- The script has four ranks of `mpiexec` share out the boxes of WarpX's BP5 files and put them through the engine, again with a crash and a restart.
- Once, by hand, openPMD 0.17.1 was built with MPI against conda-forge's MPICH build of ADIOS2 2.12.1. Its own `openpmd-pipe` played those files on four ranks, and all results matched.

So WarpX's own load balancing has never been run. Also by hand: a Fortran program with ghost cells gave the right values on 2.12.1, a variable with its own layout matched its BP5 file on 2.13,
and WarpX ran in cylindrical geometry and with an ignored refined level, though those values were not compared. No GPU build, PIConGPU or XGC was tried.

## Wrong guesses

- Two diagnostics of one WarpX step were expected to be equal. In two sets of files, 18% of the momenta differ in the last bit.
- A moving window's spacing was expected to be constant. Its last bits change as it moves, and coordinates are part of a state's definition. So a moving axis' spacing is declared with 30 bits.
- A first round of crashes looked like ours. ADIOS2 2.13 crashes by itself if `HOME` is not set.
- PyPI's openPMD was to drive the tests, but it has a private, static ADIOS2. The engine refuses that, and the tests repeat the calls that wrote its files.

## PDI

The manual's recipe has still not been run. PDI is not on conda-forge, in Debian 12 or on PyPI, as far as we could search them.
