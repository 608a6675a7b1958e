# 119: Two simulations are spliced into one run

State: partly fixed. Harm: wrong. Found by the clients' tester.

## How it showed

Two simulations of two ranks started together. Rank 0 of one and rank 1 of the other formed a run, with `ok` results from both.

## Cause

A rank's `Join` did not say which simulation it belongs to.

## Fix

Only ranks with the same name form a run (`bridge/launch.py`). Whole simulations are served in the order of their first rank's arrival.

| Launcher | The name | Tried with |
|---|---|---|
| Open MPI | `PMIX_NAMESPACE` | Two launches at once, with staggered ranks |
| MPICH | The control address of `mpiexec`, from the command line of the rank's proxy | The same, and on several nodes, also under Slurm |
| `srun` | The job and the step | Two nodes |
| Any | `TAILRACE_SIMULATION`, which overrides the others | The tests |

A launch with fewer processes than the simulation has ranks gives no name, so a simulation of several launches is not split.

**What cannot be detected:** ranks that are started by hand or by another launcher, and two simulations within one launch. No run forms while two of them claim one rank. But rank 0 of one and rank 1 of the other, arriving first, send exactly what one simulation would. The tester's case starts its ranks by hand, so it needs the variable.

## Test

`tests/cluster/bridge/test_launch.py`. Under MPICH and under Open MPI, the case's two simulations were analysed one after the other, with no mixed result.

For what remains, `test_ranks_of_two_simulations_that_were_started_by_hand_form_no_run_together` in `tests/cluster/bridge/test_launch.py` is expected to fail.

## Cost

A simulation made of several launches, each with at least as many processes as there are ranks, now waits until it is given `TAILRACE_SIMULATION`. The status says so.

## What did not work

- MPICH puts no id in the environment. We looked at two versions.
- A broadcast over `comm` was not built. It would make `Bridge()` collective, and the bridge promises to make no MPI call.
- The parent's process id differs between nodes, and would split a simulation.
