# 8002: A recorder that gets SIGTERM before the workers leaves too early

State: fixed. Harm: lost. Found by the tester of the feed and of SIGTERM, a model.

## How it showed

The recorder had SIGTERM 2 s before the workers. It saved and ended, and the next cluster's sum lacked 19 accepted steps.

## Cause

It guessed from the root worker's flag whether the allocation was ending. It also took a reader that had been idle for 5 s for finished, although a last result might be on its way to it.

## Fix

After SIGTERM it saves whenever a state has moved. It leaves once no run is open or all workers retire, and every committed row, capture and state is on disk. See [the decision](../sigterm.md).

## Test

`test_a_recorder_that_is_told_first_saves_every_step_until_no_more_can_come` in `tests/cluster/campaign/test_sigterm.py`, and `tests/unit/campaign/test_termination.py`.

## Cost

SIGTERM alone no longer ends a recorder during a run, and it says so. SIGINT does. Until it leaves, it writes every state that it has time for.
