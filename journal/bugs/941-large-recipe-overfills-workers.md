# 941: A recipe with a large constant overfills every worker

State: fixed. Harm: stops. Found by the operator's tester.

## How it showed

A recipe with a constant of 300 MB took a worker with a limit of 500 MB to over 1,000 MB. The scheduler and every worker then kept the 300 MB.

## Cause

The scheduler took a recipe of any size. Every worker keeps it, outside the memory plan, and compiling it makes several copies.

## Fix

The active recipes together get as much as the results: 5% of the smallest worker's limit. A larger one is refused before any worker sees it, and the refusal says to load the constant inside the recipe, as the manual already did. A recipe of up to 1 MiB is always taken.

## Test

`test_recipes_that_together_outgrow_their_room_on_the_workers_are_refused` in `tests/unit/scheduler/test_documents.py`. In the case the workers now peak at 101 MB.

## Cost

A recipe that used to be taken may be refused. The scheduler still receives it whole before it refuses: it peaked at 300 MB in the case, and fell back to 30 MB.
A smaller worker that joins later is not checked against the recipes that are there.

## What did not work

A fixed limit was considered and dropped, since it would refuse recipes that large workers run well.
