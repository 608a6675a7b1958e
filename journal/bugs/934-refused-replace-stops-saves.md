# 934: After a refused replacement no state is saved

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

A replacement with a typo was refused. The old job went on and was recorded, but nothing was saved, while the recorder said that it was.

## Cause

The old recipe was retired, and saving a retired recipe silently did nothing.

## Fix

The recorder saves whichever recipe has inherited the directory (see [302](302-replace-ends-recording.md)), and the old recipe comes back (see [902](902-refused-replacement-ends-the-recipe.md)).

## Test

`test_a_refused_replacement_leaves_the_recipe_whole` and `test_the_recording_goes_on_through_replacements_even_a_refused_one` in `tests/cluster/campaign/test_batch_jobs.py`.

## Cost

None that was measured.

## What did not work

Nothing else was tried.
