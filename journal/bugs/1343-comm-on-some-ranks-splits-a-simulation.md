# 1343: A simulation forms no run if only some ranks give `comm`

State: fixed. Harm: stops. Found by the tester of the fixes to membership.

## How it showed

One simulation ran on processes 1 and 2 of a launch of three. One rank gave `comm`, and the other `rank` and `size`, as a rank in C or Fortran must.
No run formed, and the status asked for `TAILRACE_SIMULATION`. The case passes if both give `comm`, and in 0.5.0.

## Cause

The second fix of [119](119-two-simulations-in-one-run.md) adds the place of the communicator's rank 0 to the simulation's name, unless that place is 0 (`bridge/launch.py`). A rank without `comm` cannot add it.

## Fix

A rank with `comm` lists the processes of that communicator, and one without says which process of the launch it is (`protocol/wire/places.py`). The scheduler puts the second kind with the communicator that lists it.
Ranks that no communicator lists go with each other. A communicator of all the launch's processes counts as none.

## Test

`tests/cluster/bridge/test_communicators.py` gives the scheduler's rendezvous the `Join` messages of four processes under MPICH. It replaces a test that compared names, which no longer decide alone. The tester's case passes.

## Cost

`Join` has one more field. Mixing both kinds of rank in part of a launch relies on the launcher's variable for the process's number, which was tried only with MPICH.
If MPI numbers its processes otherwise, such a simulation waits for `TAILRACE_SIMULATION`.

## What did not work

Letting a rank without `comm` go with any rank of its launch was rejected. It would splice a member in C with a member in Python, which were kept apart.

The first version listed no processes for a communicator that begins at process 0. The new test showed that it then took in a rank of the other member.
