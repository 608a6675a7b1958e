# 902: A refused replacement ends the recipe

State: fixed. Harm: lost. Found by the core tester.

## How it showed

A dict job with `replace=True` was refused as it loaded, for want of a module. The recipe of that name had been retired by then, and the next run was not analysed.

## Cause

A recipe was retired, and its states dropped, as soon as its replacement was taken on.

## Fix

A replaced recipe keeps its document and its states until its replacement has started (`Campaign.may_return`). If that is refused, at compiling, for room or at loading, the old recipe is active again.
The same holds for a recipe that replaces a recipe, unless the old one is refused for this run too. Between two runs nothing can be judged, so a replacement is final at once.

## Test

`test_a_refused_replacement_leaves_the_recipe_whole` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

A replacement that does not fit the open run, but is meant for the next, has to be submitted between the two.

## What did not work

Nothing else was tried.
