# 4408: A lower job gets the top one killed

State: fixed. Harm: lost. Found by the tester `stress`, a model.

## How it showed

On workers of 1 GB, a check of priority 1 took 240 MB in a function of its own, and ran well. Once a job of priority -1 with a long lag was taken on, every step of the check ran out of memory.

## Cause

The lower job's reservation cut the executors' share from 30% to 15%. A worker can kill only executors, so the higher job paid.

## Fix

No plan knows what an analyst's code allocates, so it counts as the most. While a job above the lowest priority calls such code, reservations leave the executors their whole share.
A job that then does not fit is refused, with the limit that it would need.

## Test

`test_no_lower_priority_may_cut_the_share_of_an_analysts_own_code` in `tests/unit/scheduler/test_sizing.py`. Its case with equal priorities shows that the same jobs fit without the rule. With `_keeps_task_share` made false by hand, the other case fails.

## Cost

Such jobs have 65% of the limit for data, in place of 80% or more. Alerts and other analyses without functions of the analyst's own cost nothing.

## What did not work

Going by the measured peaks was rejected on paper. A check that first runs after the lower job has come would still be killed.
As it first landed, the rule saw `apply` but missed `map_blocks` and scans. `test_an_analysis_says_whether_it_calls_code_whose_memory_is_unknown` covers those now. An elementwise function runs on small tiles, and does not count.
