# 6981: After five faults, the simulator says that workers dropped the last copies of a forfeited state

State: open. Harm: promise. Found by the slow seeds of the simulator.

## How it showed

`python -m tests.simulated basic 109` reports that three workers "dropped the last copy" of the state after step 3. Before that, two schedulers had crashed and a third was paused, links were cut, and two workers crashed 10 ms apart.
The seed passes at `51f14d5c` and fails from `5707e1ab` on. The commits between them change only the executor and a benchmark, so they probably just changed the draws.

## Cause

Not fully traced. The last scheduler resumed the pipeline at step 4 with its state forfeited, and that step was published as `lost`. The workers then dropped what was left of the state.
`tests/simulated/last_copies.py` still takes the earlier watermark of the same step for the current one. Whether the scheduler had to forfeit the state is not known. If so, only the check is wrong.

## Test

Seed 109 of `test_the_promises_hold` in `tests/simulated/recovery/test_seeds.py`, which is slow, fails.
