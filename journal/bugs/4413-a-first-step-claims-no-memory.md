# 4413: A first step claims no memory

State: partly fixed. Harm: stops. Found by the suite.

## How it showed

Four analyses that each move a whole field took a worker past the limit that their refusal had named, in 7 of 24 runs. It is the same bug as [3585](3585-a-worker-passes-its-least-limit.md).

## Cause

A peak that was not yet known counted as 0. So in their first step the analyses took turns and each kept its values, while the plan has room for only the largest. The test's sampler added up readings of different moments, and was off by up to 109 MB either way.

## Fix

A first step has a claim, and the largest peak keeps its room beside what executors take without asking. The tuned margin of 3585 is gone.

What remains: about 39 MB of a worker's own processes is in no plan, and values from peers need no loan.

## Test

`test_analyses_that_each_move_a_whole_field_keep_to_the_limit_that_their_refusal_names` in `tests/cluster/worker/test_large_results.py`, with a new sampler, and `tests/unit/worker/test_scratch.py`.

## Cost

The first steps of large analyses wait for each other. That was not timed.
