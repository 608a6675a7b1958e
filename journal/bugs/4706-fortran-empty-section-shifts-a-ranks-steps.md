# 4706: An empty Fortran section puts a rank one step behind

State: fixed. Harm: wrong. Found by the tester `clients`, a model.

[A put states its step](../stated-steps.md) supersedes what this entry says of times.

## How it showed

Fortran: an empty section of particles whose bounds differ by more than one, such as `x(2:n)` with n = 0, is refused ("needs a layout with one axis") and uses no step. A solver that passes no `stat`, as in the manual, is then one step behind on that rank for good: steps 1 to 3 are `ok` but mix two time steps (2, 3, 4 for 1, 2, 3), and the last is `lost`. gfortran 12 gives such a section a negative extent, which is passed on unclamped. 0.6.0 has no particles. The tester `outside` found it too.

## Cause

There were two. gfortran 12 gives `x(2:0)` the extent -1, which was refused. And any refused put used up no step, so a rank that went on regardless gave its next time step the number of the others' last one. A Python rank that caught the error did the same.

## Fix

A negative extent counts as 0.

The time tells a second try from the next step (`bridge/refusals.py`). If one of several ranks follows a refused put with another time, it first gives the refused step up, as an interrupted put does. If that step was to bring the static arrays, the next one must.
A program that gives no time, or always the same, tells nothing. Its next put is another try, as the manual has always said.

## Test

`beam.f90` now puts such sections. `tests/cluster/bridge/test_refused_puts.py` has refused puts in Python and C, with and without a second try.

## Cost

One more call in each put, which was not timed.

## What did not work

Letting every refused put use up its step was rejected on paper. A program that corrects its put, as the manual allows, would then be one step ahead.

The first version gave a step up after a refusal with any other time. `beam.c` makes its deliberate mistakes with the time 0, and so lost steps. Now the refused time must lie between those of its neighbours.
That test also showed that `tailrace_wait_for_receipt` counted on steps without a gap. It had not been run before the first version landed.
