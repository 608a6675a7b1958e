# 8009: An analysis that stalls and catches up leaves a marked checkpoint unsaved

State: partly fixed. Harm: lost. Found by the tester of memory, a model.

## How it showed

One of two recorded sums stalled for 8 s, and then passed four checkpoints in a moment. The directory had those for the other sum alone, and a restart from the first of them lacked ten steps.

## Cause

An analysis keeps its last two checkpoints. The scheduler pinned a save's one goal only if a progress report happened to find it among those. A save that failed also let go of it.

## Fix

The scheduler now says beforehand which checkpoints are wanted (`Cursor.wanted`): those that a save has found, and that the analysis has yet to reach. The coordinator keeps these in its watermark, however fast it passes them. They are let go when a save has ended with them.

The memory plan does not have these states. So up to 16 are wanted as long as they take 4 MiB together, and otherwise one, as before. The others are passed over for a later whole checkpoint. So are those of a job that ends before the next save, and those that every analysis passes at once.

## Test

`test_an_analysis_that_catches_up_at_once_keeps_the_checkpoints_that_the_others_have_saved` in `tests/simulated/jobs/test_recorders.py`.
Its case with no room and six whole checkpoints shows what is left, and is an expected failure.

## Cost

While saves keep failing, an analysis that is behind may hold twice that many states.

## What did not work

Making the analysis wait for the save, as it does for its results, was rejected on paper. A slow disk or an absent recorder would then cost steps.
