# 1405: Thinning empties a stretch in which one analysis has no states

State: fixed. Harm: lost. Found by the tester of the campaigns' fixes.

## How it showed

One analysis covered only the first 20 steps, or was left out of the recipe for a link. With the room in use, the others lost every checkpoint from 20 to 150. Version 0.5.0 left gaps of 45 at most.

## Cause

The first fix of [1245](1245-slow-analysis-thins-the-others.md) dropped every checkpoint that lacked an analysis' state before any other.

## Fix

That rule is gone. The checkpoint that goes is the one whose loss leaves the shortest gap, judged for each analysis that has a state there. That serves 1245 too.

## Test

`test_the_checkpoints_stay_even_where_one_analysis_has_none` in `tests/unit/campaign/test_campaign_states.py`.

## Cost

None that was measured.

## What did not work

The gaps alone failed 1245's test: the checkpoints that a slow analysis had yet to reach went, so its latest states stood alone. The next one before it now goes last, unless the latest states take a third of the places.
Sparing one or two in any room left gaps of 70 to 90 steps in 1245's case, whose room is for ten.
