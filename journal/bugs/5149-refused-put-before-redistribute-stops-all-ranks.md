# 5149: A refused put just before `redistribute` raises on every rank

State: fixed. Harm: stops. Found by the tester `connectors`, a model.

[A put states its step](../stated-steps.md) supersedes what this entry says of times.

## How it showed

Rank 1's put of step 1 is refused, and it goes on with the next time, as api.md allows. All ranks redistribute before step 2. `wait_for_analysis` then raises on both: "the ranks disagree on the step before which they call redistribute". No later step has a result. 4706 leaves this. It showed in every run, and the control passes.

## Cause

The refused step is given up only in the next `put`, so `redistribute` still sees the old position.

## Fix

`redistribute` gives a refused step up, unless its arrays fit the new blocks and not the old ones. Such a put came too early, and could be tried again until [5235](5235-early-put-on-some-ranks-stops-all.md). If the next put has the time of the step that was given up, it raises, since it would otherwise be joined with the other ranks' next step.

## Test

`test_ranks_agree_on_a_redistribution_after_a_refused_put` and the two tests after it in `tests/cluster/bridge/test_refused_puts.py`.

## Cost

A put that was refused for another mistake can no longer be tried again after `redistribute`. Nor can one from C that named an array of the new blocks. If the refused put had no time, or none later than the step before, the ranks still disagree and raise (see 5148).

## What did not work

Two ways were rejected on paper. Always giving the step up would break a program that learns from the error that its blocks have changed. Putting the redistribution off until the next put would hold up every rank in `wait_for_analysis`.
