# 8954: `give-up` discards steps that only the ranks held

State: partly fixed. Harm: lost. Found by the tester of the remaining features, a model.

Twenty steps were put after both workers had gone silent. After `give-up` the ranks delivered them and were told `accepted`, but the state lacked them and their rows said `missed`.
[8407](8407-a-lost-state-is-found-out-by-losing-a-step.md) has the cause, the fix and the cost. The test is `test_the_steps_that_only_the_ranks_held_are_analysed` in `tests/simulated/recovery/test_recall.py`.

The state now has those steps. Their own rows still say `missed` if the last save is older than the lost state, because the silent workers may have published them. [9501](9501-a-step-is-published-again-with-another-value.md) shows that no rule can do better, and the same test demands it.
`test_the_held_steps_have_results_too_after_silent_workers_are_given_up`, beside it, is an expected failure.
