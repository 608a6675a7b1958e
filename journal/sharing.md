# Work that analyses have in common

## Problem

Each analysis had its own tasks and its own process, so ten analyses of one FFT cost 8.1 times one. An expression that was written
twice was also computed twice, even within one analysis. But the separate processes are what keeps an alert from waiting for a
PCA, or dying with it.

## Options

Only the last was built.

| Option | Why, or why not |
|---|---|
| A lane that computes the FFT, and gives it to the others as if it were a rank's piece | The transform would cross the store, need a lease and a second copy, and add a dependency between lanes to every recovery. |
| A lane for each analysis, and one executor for them all | Credits, suspension, crashes and keepers all assume that a lane has its own executor. |
| One graph and one process for the whole job | The alert waits for the PCA. |
| **One lane for each group, whose record holds every member's outcome** | The scheduler and the stores do not know that it is shared. The compiler groups, and the client picks its member out of each record. |

An exception becomes a value that passes on to whatever is computed from it, so the runner did not change either. State is named and
committed by lane, and a failed step must leave it as it was. Rather than commit it member by member, an analysis with state never
shares. So a PCA of a spectrum still makes its own transform. A reader of one member is sent all of them, hence the limit of 8 MiB.

A crash or a hang cannot be turned into a value. Analyses that run a function of the analyst's beyond what they all have in common
therefore form a group of their own, and the transform is computed twice at most.

## Twins

Each of the compiler's own fields says what its values depend on, and equal ones are computed once. We first meant to record every
constructor's arguments, but a loop that refills one NumPy buffer would then have made different constants look equal. Traced code
and the analyst's functions have no twins, because they may draw random numbers.

A reduction does its elementwise maths itself, tile by tile. Ten reductions of `abs(fft) ** 2` would each take the magnitudes again,
so a slow operation that several of them need is stored.

## Result

`python -m benchmarks.features.sharing --steps 4` on a quiet Zen 3, in one run. The CPU of four workers for one step of 81 MB, in ms:

| Ten analyses that each | One | Ten | Ratio |
|---|---|---|---|
| Take a band of the spectrum | 430 | 440 | 1.02 |
| Reduce all of it | 438 | 630 | 1.44 |

The FFT runs along an axis that the ranks divide, so the cost of one includes the exchange.
