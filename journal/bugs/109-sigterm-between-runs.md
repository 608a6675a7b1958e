# 109: Between runs, SIGTERM does not wait for a paused taker

State: fixed. Harm: lost. Found by the core tester.

## How it showed

Between two runs, two workers were retired in favour of a third, which was paused for 4 s just then. They left at once, and the recipe's state was gone.

## Cause

The scheduler waited for a silent worker only while a job was unfinished. But finished jobs have results and captures, and a waiting recipe has states.
It also looked only at the first serving worker, so it let leaving workers go if they served because those that stayed could not load a job.

## Fix

The placement is `closing` only if every worker is leaving, and none is silent or the cluster has no job or recipe at all. [107](107-sigterm-cut-short.md) has the design, its cost and what was rejected.

## Test

`test_it_waits_for_a_taker_that_is_paused_between_runs` in `tests/simulated/recovery/test_leaving.py`.
