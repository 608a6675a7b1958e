# 4409: Concurrent apply fails at the planned limit

State: open. Harm: lost. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

`apply(f, concurrent=4)` of a 31 MB step, where `f` allocates nothing, at the 261 MB that `plan` names: a worker reaches 349 to 380 MB, executors are killed, and 1 or 2 of 8 accepted steps are `failed` (5 of 5 with `concurrent=6` on six workers). A join of up to 32 MiB counts as no memory at all (graph/compile/uses.py:57), so nothing is reserved for it, and nothing limits the steps at once (scheduler/placement/memory_plan.py:193). A step of 100 MB holds at its planned limit.

## Fix

None has landed.

## Test

`tests/known/cases/stress/concurrent_apply_fails_at_the_planned_limit.py`, as an expected failure.
