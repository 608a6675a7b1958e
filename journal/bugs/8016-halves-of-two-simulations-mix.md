# 8016: Halves of two simulations mix in one process, or behind containers

State: partly fixed. Harm: wrong. Found by the reviewer of the changed tests, a model.

## How it showed

Rank 0 of one unnamed simulation and rank 1 of another form a run if they lie in one process. So could the ranks of two `srun` steps within one MPI launch, if containers hid Slurm's tasks from them.

## Cause

A process counts as one launch. And a Slurm step was left out of the launch id unless its task showed that it was the inner launcher, so a hidden task counted as a carrier of daemons.

## Fix

A step now counts unless its task shows that it only carries daemons (`bridge/launch.py`). The usual MPI launch under Slurm stays whole: either one step has all its daemons, or each step has fewer tasks than the simulation has ranks. That was tested with imitated variables only.

## Test

In `tests/cluster/bridge/test_launch.py`: `test_slurm_steps_within_an_mpi_launch_stay_apart_in_containers`, and the expected failure `test_halves_of_two_unnamed_simulations_in_one_process_form_no_run`.

## Cost

In containers that hide Slurm's task, an MPI launch is split if its ranks lie in different steps, one of which has at least as many tasks as the simulation has ranks. It then forms no run until it has a `TAILRACE_LAUNCH`.

## What did not work

No rule can part the halves in one process. A program opens `Bridge(rank=0, size=2)` and `Bridge(rank=1, size=2)` without names, and puts on both. That is the tutorial's whole simulation, and also the halves of two whose other halves come later or never.
The calls, the arguments and the environment are the same, so any rule that serves the first serves the second. The one way out is to refuse every unnamed simulation of several ranks in one process, which the tutorial, notebooks and most tests are.
