# Fortran arrays

A Fortran code passes sections such as `phi(1:nx, 1:ny, :)`. Given to a C pointer argument, a section is
first packed into a temporary, which is a second copy inside the stall.

## Descriptors

The module takes `type(*), dimension(..)` and hands the standard C descriptor to a few lines of C, which
read its type, shape and strides. One procedure serves every type and rank. Putting a 64 MB section
through an assumed-shape argument, with no cluster, raised the peak resident memory by 0 KiB with
gfortran 12 and with Flang 22.

The descriptor's layout belongs to the compiler. Flang 22's descriptors, read with GCC's header, fail the
check of version and rank, and the error says to set `CC`. With `CC=clang-22` the test of sections
passes. Flang 19 cannot compile assumed-rank procedures at all. Working out the strides in Fortran would
need no header, but needs a branch for each rank and type, and was not built.

## One call for a step

Registering each array's address and then committing the step reads well, and has no limit on the number
of arrays. But the value of `2 * phi`, or a temporary that the compiler chooses to make, is freed when its
call returns, and the commit would send whatever lay there next. So `tailrace_put` takes up to eight
arrays itself, and `tailrace_stage`, for any more, copies.

## Axes

Reversing the axes, as HDF5 does, makes every array row-major, and makes the analyst write `phi[t, k, j, i]`
for the author's `phi(i, j, k)`. The bridge copies a piece in its own memory order, so reversing would save
nothing. The axes stay, and the four `drift` examples give the analyst the same 96 by 64 array. `start`
counts from 0 in Fortran too, since that is what such codes already compute for MPI subarrays.
