# 8954: `give-up` discards steps that only the ranks held

State: partly fixed. Harm: lost. Found by the tester of the remaining features, a model.

Twenty steps were put after both workers had gone silent. After `give-up` the ranks delivered them and were told `accepted`, but the state lacked them and their rows said `missed`.
[8407](8407-a-lost-state-is-found-out-by-losing-a-step.md) has the cause, the fix and the cost. The test is `test_the_steps_that_only_the_ranks_held_are_analysed` in `tests/simulated/recovery/test_recall.py`.

The state now has those steps. Their own rows still say `missed` if the last save is older than the lost state, because the silent workers may have published them. [9501](9501-a-step-is-published-again-with-another-value.md) shows that no rule can do better, and the same test demands it.
`test_the_held_steps_have_results_too_after_silent_workers_are_given_up`, beside it, is an expected failure.

## A second fix

Far more rows were missed than that argument calls for. While an analysis waits for its silent coordinators, the ranks go on with other workers. The scheduler knew from which step on, but forgot it with each epoch, so `give-up` wrote off the rows of every step up to that moment.
`Pipeline.left_at` now keeps that step. Only the steps that a rank has sent towards the silent workers still have no row.
The test is `test_the_steps_that_are_put_once_the_ranks_have_left_the_silent_workers_have_results`, in the same file. It costs one field, which is sent only during such a wait.

## What did not work

A rank could make the evidence itself, by sending no new step once its primary has been silent for 1.5 s. [That was built](../withholding-in-a-silence.patch), before the second fix, without which it gained nothing.
In the simulator, a rank that was heard but heard nothing for 6 s then cost 22 of the 28 results of that time. That is a single fault, and it would delay alerts for the sake of rows after a double one. The steps of the first 1.5 s would still be missed.
