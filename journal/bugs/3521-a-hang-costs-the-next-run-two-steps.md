# 3521: A hang in one run costs the next run two quick steps

State: fixed. Harm: promise. Found by the case of bug 305. It came in after 0.6.0.

## How it showed

One analysis of a recipe hung in the first run. The second run put a step every 20 ms, and the recipe's healthy analysis skipped the ninth and tenth, because the one that had hung was "behind".
That happened in 4 of 4 tries, and in none of 3 on 0.6.0 at the same time. It did not happen without the hang, or with steps of 0.5 s.

## Cause

Stack samples showed the scheduler blocked for 0.2 s. It priced each of the hung pipeline's 64 steps again for each of 56 new offers (`scheduler/flow/books.py`).
Our first guess, that the analysis was waiting for a new executor, was wrong.

## Fix

Steps that are alike share a price, and the quick test for ample memory allows for halted pipelines.

## Test

`test_an_old_backlog_is_priced_for_each_offer_only_if_memory_is_short`. The case of bug 305 passes unchanged.
