# 11005: After a redistribution, `wait_for_analysis` waits for a lower job's backlog

State: intended. Harm: promise. Found by the tester of the record, a model. The fixer of the seeds, who did not write that rule, agrees that it is right.

## How it showed

The rank redistributed while a lower job worked on a step of 8 s. The alert above it was ready in 0.5 s, but `wait_for_analysis` took 15 s. This is also the 33 s that [an earlier tester](../testers/0.9-record.md) saw on slow links.

## Why it is right

A simulation calls `wait_for_analysis` there so that the redistribution costs no job a step, and a job with a state cannot start in the new leg before it has finished the old one (`verdicts.is_on_its_way`).
The wait holds back no job: the alert has its offers, and gets whatever is put meanwhile. It ends after 30 s, or at the caller's own `timeout`.
At a restart the same wait is only 2 s, and the manual named only that one. It now says how a redistribution differs.

Half of the 15 s is a bug, though. The step was computed twice, for the reason of [11004](11004-legs-starve-a-long-step.md).

## Test

`test_a_partial_state_keeps_its_steps_through_legs_that_begin_while_it_is_behind` in `tests/simulated/jobs/test_redistribution.py` has ranks that wait for a job with a backlog.
