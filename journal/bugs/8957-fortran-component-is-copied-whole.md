# 8957: gfortran copies a component of an array of a derived type whole

State: open. Harm: stops. Found by the tester of the remaining interfaces, a model.

## How it showed

`tailrace_put(b, t, "e/x", p(1:n)%x, ...)` took 1 s for six columns of 12 million particles, whatever the jobs read. Built with `-Ofast`, under a stack of 8 MB, the program died of SIGSEGV.

## Cause

gfortran 12 packs such a section into a temporary in the caller, before any of Tailrace's code runs. `-Ofast` implies `-fstack-arrays`, which puts that temporary on the stack.

## Test

`tests/cluster/bridge/test_fortran_components.py` is an expected failure with `-Ofast`, and passes with `-fno-stack-arrays` added. Its program also checks that the particles stay as they were.

## What did not work

Only the dummy argument's declaration can change what the caller does. We tried the two forms for which gfortran 12.2 makes no temporary, and printed the descriptors of thirteen kinds of argument.

| Dummy argument | Outcome |
|---|---|
| `type(*), dimension(..)` under `bind(c)` | Sections arrive in place. But for a whole array's component, as in `p%y`, **the compiler moves the caller's own array** by the component's offset. After `call put(p%y)`, `p(1)%x` had the value of `p(1)%y`. That would corrupt the simulation silently. |
| `class(*), dimension(..)` | The address lacks the component's offset, so `p%u` and `p%id` both arrive at `p%x`. The library cannot recover the offset, and would send wrong values. |
| A `pointer` | Not built. It would refuse expressions and every array without `target`, which programs put today. |

A generic interface cannot choose between these, since it does not see whether an argument is a component. Other compilers and later releases of gfortran were not tried.

Until then, add `-fno-stack-arrays` to avoid the crash. To avoid the copy, keep the particles in the rows of a real array, which are read in place.
