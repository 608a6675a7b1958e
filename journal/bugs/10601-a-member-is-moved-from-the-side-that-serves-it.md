# 10601: A pool moves a member away from the side of a cut that serves it

State: open. Harm: stops. Found by [the second tester of pools](../testers/0.9-second-pool.md), a model.

## How it showed

A member's ranks were cut off together with one of three machines, whose worker went on alone. The pool then moved the member. From about 20 s into the cut, every step was skipped until it healed. No accepted step was lost.
Before the fix of [8505](8505-cut-off-machine-is-given-members.md), whose entry names this as a cost, the steps were accepted. They are in a pool of two machines too.

It also showed, in one run of two, while the ranks reached all three machines, and only the way between those was cut.

## Cause

The planner moves every member from a machine that is cut off, whichever side its cluster goes on at. The retiring worker has the only copies, and takes no more steps. The new workers cannot reach it.

## Fix

None was tried. A member could stay as long as its scheduler on that machine hears its ranks.

## Test

`tests/known/cases/cut_off_pool_machine.py ranks` is expected to fail.
