# 6981: After five faults, the simulator says that workers dropped the last copies of a forfeited state

State: fixed. Harm: promise. Found by the slow seeds of the simulator. Only the check was wrong.

## How it showed

`python -m tests.simulated basic 109` reported that three workers "dropped the last copy" of the state after step 3. Before that, two schedulers had crashed and a third was paused, links were cut, and two workers crashed 10 ms apart.
The seed passed at `51f14d5c` and failed from `5707e1ab` on, which changed only the draws.

## Cause

The cuts had left the second scheduler with one worker, and both then crashed. Nobody can know what those two had published, so the next scheduler had to forfeit the state. The guarantees name this case.
A forfeit changes a watermark's state and not its step, and `tests/simulated/last_copies.py` took a new watermark only for a later step.
That usually went unseen, since the lost step's record is committed before the others hear of it. Here `NextState` came first.

## Fix

The check accepts a forfeit if all the workers are dead that were the pipeline's coordinators in the last epoch in which it had its state. It finds that out by itself, and does not take the scheduler's word.

## Test

Seed 109 of `test_the_promises_hold`. `test_dropping_a_committed_state_is_caught_while_one_coordinator_lives` shows that a needless forfeit is still caught.
