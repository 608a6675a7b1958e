# Less Python for each rank, and more in the scan

It goes on from [one-scan.md](one-scan.md) and [compiled-kernels.md](compiled-kernels.md).

## The problem

With 64 small ranks of `benchmarks.wide`, `perf` put 67% of an engine's time in the interpreter, and 15% in kernels. Twenty new diagnostics in `benchmarks.micro.diagnostics` then showed what had gained nothing on 0.7.0:
`exp`, `log` and powers, `argmax`, gradients of gradients, a stencil's variance, and an analyst's full-size weight on Fortran fields.

All figures are CPU ms on a Zen 5 on which 30 to 75 other threads were runnable. A run can be twice as slow as the next. No quiet host was free.

## The countdown

| Option | Result |
|---|---|
| A table of native calls for groups of ranks, with no task for a piece | Not built. It fits only tasks that read nothing but pieces, and failovers and lags would need a second path. |
| **The same tasks, with their counts, views and rims in C** | The tables are Python's lists and bytes, so the C code keeps no state. Any surprise still sends a task down the ordinary path. |
| The batch of a scan in C too | Not built. It is 4% of the engine. |

Stencils now wait for the scan, and so do passes over small values. A step waits for each kind of arrival once, and not for each rank's. An engine looks for cycles after 50,000 new objects in place of 700, which had been 8% of its time.
These are the executors' ms a step with `--ranks 64 --cells 8 8 64 --workers 1 --processes 2`, in turns. The later commit has all the changes of this entry.

| `63e49681` | `37e68fa3` |
|---|---|
| 71, 62, 64 | 42, 42, 34 |

The ranks' CPU time fell by a third between those commits too, through other changes or through the load, so some of this may be noise. The native tables alone gave 66 against 79, in one run each.
I had expected a third of the time. What is left is spread over decoding each tile's parts, a few Python calls for each tile and job, and the first touch of each rim.

## The kernels

This is one step of 16 ranks in one runner, or of 64 small ones. Each pair of figures is from just before and after its change, unless it names 0.7.0.

| Change | Diagnostic | Before | After |
|---|---|---|---|
| `exp`, `log` and powers in the terms of sums. Before is 0.7.0 in the same run, which was as quick as the tiles. | `boltzmann` | 15, 17 | 4.4, 4.3 |
| | `entropy` | 21, 26 | 13, 12 |
| | `collisions` | 14, 14 | 8.4, 8.6 |
| A constant takes its pieces' order, and never decides the walk's | A weight times one field | 14 | 2.1 |
| | Times two fields | 27 | 3.8 |
| | `shells` | 11 | 4.3 |
| Gradients are bound once | `vorticity`, small | 15 | 8.4 |
| Thin rims are walked along a longer axis | `kinetic`, small | 5.0 | 3.5 |
| | `kinetic`, large | 6.6 | 6.1 |
| A small stencil's variance stores its values | `shear`, small | 6.3 | 3.1 |
| `argmax` in two passes | `hottest`, large | 9.4 | 6.2 |
| | `hottest`, small | 3.7 | 6.3, in a run that was slower by half throughout |

`x ** 1.5` later got a square root in place of a logarithm, which was not timed alone.

**Whose `exp`?** Calling NumPy's loops from a program would keep their bits, but also their time, which is most of the whole, and their bits depend on the processor. Ours are within one unit in the last place for `exp` and `log`, and four for powers up to 8.
They serve only under a sum or a variance, since `r == r.max()` must stay true somewhere. For the same reason a difference under a root or a logarithm keeps NumPy's functions: `(r - r.min()) ** 1.5` would else be NaN. [7100](bugs/7100-two-roundings-of-one-function.md) has the whole rule.

## What failed

- Waiting by kind of arrival first unpacked all of a step's packed pieces before their lags, and doubled the scratch. A test of the footprint caught it. Ready tasks are now sorted when a step begins.
- A shorter chain of dependent operations for the polynomials gained nothing that the noise did not hide.
- With rare collections, a program's constants would have stayed behind, since opening its pages left a cycle. That cycle is gone.

## What is left

- On the target, the kernels are 70% of the engine, and mostly wait for memory: the time average moves 24 bytes for each element of 4. Nothing here changes that.
- An extreme of `hypot`, and any `sin` or `arctan2`, costs what NumPy's function does.
- A large constant that several passes read stays in C order.
- `time_statistics` of a large field spent most of its first steps copying its state, which [it no longer does](time-statistics.md#cost).
