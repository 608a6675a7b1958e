# 4410: Pod passes the limit at a redistribution

State: open. Harm: lost. Found by the tester `stress`, a model.

## How it showed, and its likely cause

This is the tester's report. The cause comes from reading, and the lines are those of the tested commit.

No fault. One redistribution of 48 ranks from slabs to 6 x 8 pencils takes a built-in full POD (`spare=60`) to 1,948 to 2,039 MB, on workers with the 1,630 MB that `plan` names (the larger of the two cuts' limits). Without it they peak at 1,175. In 1 of 3 runs the executor was killed, and an accepted step `failed`. Two longer runs under `--keep` lost 3 and 15 accepted steps, the latter after a slow worker had been relieved. The cause is from reading only: the helper builds a worker's whole new state at once (campaign/rechunk.py:42,91), and the plan counts only what a step renews and two partitions (scheduler/placement/memory_plan.py:214). 0.6.0 has no `redistribute`.

## Fix

None has landed.

## Test

`tests/known/cases/stress/pod_passes_the_limit_at_a_redistribution.py`, as an expected failure.
