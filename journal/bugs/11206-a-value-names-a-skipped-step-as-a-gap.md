# 11206: After a restart and a quick redistribution, a value names a skipped step as a gap

State: fixed. Harm: promise. Found by seed 1101020 of [the generator](../one-generator.md), with `--on legs slow-starts visitors priorities restarts`, at `8d3913c7`.

## How it showed

An analysis skipped the steps 34 to 36, at the end of a run. The next run began at step 35, skipped that step too, and redistributed. From then on every value said "the value lacks step 35", and the first one said that the analysis had no state after that step.
The values were right, and they did lack that step. But a skipped step has a result of its own, and is no gap. From the code, a lag would also have warmed up again for it.

## Cause

The history lists one state once for each run that it is exact for. The state after step 33 had the parent's entry, up to step 37, and the first leg's, up to step 36.
`side_states.worth_keeping` kept only the furthest of the two. But the parent's entry counts only up to the restart, so the second leg found none for step 36.

## Fix

The entry that the latest run would go on from stays too. Both name one state, so that takes no memory of the workers.

Keeping only that entry was considered. The parent's is needed if the simulation returns to that run's end.

## Test

`test_a_state_stays_exact_for_steps_that_both_a_restart_and_its_parent_have_skipped` in `tests/unit/campaign/test_side_states.py`. The seed passes too.
