# 6321: Simulations that inherit one launcher's id are spliced

State: no fix possible. Harm: wrong. Found by the tester of launches.

## How it showed

`mpiexec -n 2` started two programs, and each started a simulation of two ranks by `multiprocessing`. Rank 0 of one and rank 1 of the other were 3 s late. The two runs were `ok` with [2, 1] and [1, 2].
The same happened with `mpiexec.gforker` as the inner launcher. With MPICH's own `mpiexec` there, or with `launch=` and no outer launcher, nothing was mixed.
The manual said that ranks which `multiprocessing` starts form no run without `TAILRACE_LAUNCH`.

## Cause

The ranks inherit the outer launcher's id, and that launch has exactly as many processes as a simulation has ranks. A larger one is refused, and a smaller one gives no id.

## Fix

None in the code. One simulation whose ranks run under wrapper scripts, or hand their bridges to child processes, makes the very same calls. So [the rule](../launch-ids.md) believes the id, and the manual now says when to give another.

## What did not work

Two rules were rejected on paper. Refusing every child of `multiprocessing` would stop ranks that a launcher has started, and would miss all other ways to start a process.
Refusing a rank whose number is not its launcher's would stop C codes that reorder their communicator, and would miss the splice in which the numbers happen to agree.
