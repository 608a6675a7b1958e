# 6321: Simulations that inherit one launcher's id are spliced

State: partly fixed. Harm: wrong. Found by the tester of launches, a model.

## How it showed

`mpiexec -n 2` started two programs, and each started a simulation of two ranks by `multiprocessing`. Rank 0 of one and rank 1 of the other were 3 s late. The two runs were `ok` with [2, 1] and [1, 2].
The same happened with `mpiexec.gforker` as the inner launcher.

## Cause

The ranks inherit the outer launcher's id, and that launch has exactly as many processes as a simulation has ranks. A larger one is refused, and a smaller one gives no id.

## Fix

A child of `multiprocessing` knows that no launcher has started it. Such ranks no longer take an inherited id as proof: they form no run until they have a name or a launch id, and are told so (`bridge/launch.py`).

## Test

`test_ranks_of_simulations_that_the_tasks_of_one_launch_have_started_do_not_mix` in `tests/cluster/bridge/test_launch.py`. It passes for `multiprocessing`, and is an expected failure for `subprocess`.

## Cost

A launcher's ranks that each hand their bridge to a child of `multiprocessing` now need `TAILRACE_LAUNCH`.

## What did not work

Ranks that `subprocess`, a shell or an unknown launcher starts are still spliced. Take task 0 with a child that is rank 0, and task 1 with a child that is rank 1. That is one simulation behind wrapper scripts, which the manual allows.
It is also two simulations whose other children have not started yet. Up to then the processes, their ancestors and their variables are the same, so no rule can serve one and refuse the other.

Refusing every rank that is not the launcher's direct child would stop wrapper scripts, `uv run` and containers. Refusing a rank whose number is not its launcher's would stop C codes that reorder their communicator, and would miss the splice above.
