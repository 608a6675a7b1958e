# 119: Two simulations are spliced into one run

State: fixed. Harm: wrong. Found by the clients' tester.

[Ranks belong together by a launch id](../launch-ids.md) ends what remained, and supersedes the rules below. The table of launchers still shows what each was tried with.

[4508](4508-ensemble-members-are-spliced.md) has since narrowed the limit below: unnamed ranks are refused once a number comes twice.

## How it showed

Two simulations of two ranks started together. Rank 0 of one and rank 1 of the other formed a run, with `ok` results from both.

## Cause

A rank's `Join` did not say which simulation it belongs to.

## Fix

Only ranks with the same name form a run (`bridge/launch.py`). Whole simulations are served in the order of their first rank's arrival.

| Launcher | The name | Tried with |
|---|---|---|
| Open MPI | `PMIX_NAMESPACE` | 4.1.6 and 5.0.11: two launches at once, with staggered ranks under two daemons each |
| Intel MPI | `I_MPI_HYDRA_UUID` | 2021.17, in the same way |
| PMIx's `prterun` | `PMIX_NAMESPACE` | The same, under one daemon |
| MPICH | The control address of `mpiexec`, from the command line of the rank's proxy | The same, and on several nodes, also under Slurm |
| MPICH, in a container with its own PID namespace | The port of that address, from a socket that the rank inherits | 4.0.2 and 5.0.2 under `unshare`. 5.0.2 also with `-pmi-port`, and with a stand-in for ssh |
| Flux | `FLUX_JOB_ID` and `FLUX_JOB_ID_PATH` | Not run. From flux-environment(7) |
| PALS | `PALS_APID` | Not run. From flux-shell-cray-pals(1), and the sources of Slurm's and PRRTE's support for it |
| `jsrun` | `LSB_JOBID` and `PMIX_NAMESPACE` | Not run. IBM's overview says that it serves PMIx, and the `JSM_` variables are from programs that use them |
| LSF, PBS | The batch job | Not run. From IBM's list of a job's variables, and qsub(1) |
| `srun` | The job and the step | Two nodes |
| Any | `TAILRACE_SIMULATION`, which overrides the others | The tests |

A launch with fewer processes than the simulation has ranks gives no name, so a simulation of several launches is not split. `prterun` does not give that number, so its name always counts.
With an mpi4py `comm`, ranks must also agree on the place of its rank 0 in the launch. That tells apart the members of an ensemble that has split `COMM_WORLD`.

The first fix knew neither Intel MPI nor `prterun`. Under each of them the two simulations gave `[1, 2]` and `[2, 1]`, and they now give `[1, 1]` and `[2, 2]`.

**A stated limit, since it cannot be detected:** ranks that are started by hand, and two simulations within one launch that give only `rank` and `size`. No run forms while two of them claim one rank.
But take two processes that one shell has started, as rank 0 and rank 1 of 2. They may be one simulation, which the manual says must run. They may be halves of two, whose other halves start an hour later.
Their arguments, environments, parents and messages are the same in both cases, so no program can tell. The tester's case starts its ranks by hand, so it needs the variable.

Worlds that one MPICH launch has spawned are still spliced, even with `comm`: two members gave `[1, 2]` and `[2, 1]`. Their launcher's variables name no world, and their proxy's `--pgid` was 0 for both.

In containers only the port names an MPICH launch, since nodes see `mpiexec` under different addresses. Two on different nodes draw the same port about once in ten thousand times, by the size of Linux's range of ports.
A wrapper that both hides the proxy and closes the inherited descriptors leaves no name. Two `pbsdsh` or `blaunch` commands in one batch job share theirs.

## Test

`tests/cluster/bridge/test_launch.py`. Under MPICH and under Open MPI, the case's two simulations were analysed one after the other, with no mixed result.

## Cost

A simulation made of several launches, each with at least as many processes as there are ranks, now waits until it is given `TAILRACE_SIMULATION`. The status says so.

## What did not work

- MPICH puts no id in the environment. We looked at two versions.
- Asking MPICH's proxy for the launch's name over `PMI_FD` gives a perfect one, without `MPI_Init`. But the proxy then takes the process for an MPI program. When it exited without finalizing, the other rank was killed, under 4.0.2 and 5.0.2.
- A broadcast over `comm` was not built. It would make `Bridge()` collective, and the bridge promises to send no MPI message.
- The parent's process id differs between nodes, and would split a simulation.
