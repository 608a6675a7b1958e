# 1245: Beside a slow analysis, thinning leaves few whole checkpoints

State: fixed. Harm: lost. Found by the operations tester.

## How it showed

With the room in use and one analysis a checkpoint behind, new checkpoints kept only the slow one's state. The whole ones were 5, 15, 25, 85 and 230.

## Cause

The slow analysis' latest states had to stay, but the others' beside them could go. What was left then counted as one of the evenly spread checkpoints.

## Fix

The checkpoints that have a running analysis' latest states stay whole. The gap that a checkpoint would leave is judged for each analysis, and the longest counts. So one that lacks a state goes before the whole ones beside it.
In the tester's case, with room for ten, the widest gap was 145 steps. In three runs it is now 50, 70 and 70, where the case asks for 60, and 50 without the slow analysis. That one's latest checkpoints take some of the room.

## Test

`test_beside_a_slow_analysis_whole_checkpoints_stay_and_are_spread_evenly` in `tests/unit/campaign/test_campaign_states.py`.

## Cost

Where the room is too small even for those, the directory exceeds it by the other analyses' states at up to three places for each analysis that is behind.

## What did not work

Dropping every checkpoint that lacks a state first caused [1405](1405-thinning-empties-a-stretch.md).
Keeping every checkpoint that a slow analysis has yet to reach was rejected on paper. Beside one that hangs, the directory would grow without limit.
