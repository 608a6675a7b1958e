# 8009: An analysis that stalls and catches up leaves a marked checkpoint unsaved

State: partly fixed. Harm: lost. Found by the tester of memory, a model.

## How it showed

One of two recorded sums stalled for 8 s, and then passed four checkpoints in a moment. The directory had those for the other sum alone, and a restart from the first of them lacked ten steps.

## Cause

An analysis keeps its last two checkpoints. The scheduler pinned a save's one goal only if a progress report happened to find it among those. A save that failed also let go of it.

## Fix

The scheduler now says beforehand which checkpoints are wanted (`Cursor.wanted`): those that a save has found, and that the analysis has yet to reach. The coordinator keeps these in its watermark, however fast it passes them. They are let go when a save has ended with them.

They also outlast a job that ends before that save. While saves fail, only one ended program keeps them, or each leg would add to them.

The memory plan does not have these states. So an analysis keeps up to 32 as long as they take 8 MiB together, and otherwise two. Each save makes its latest checkpoint wanted whatever the room.
An analysis that has no room for another waits for the save, as it does for the recording of its results.

If checkpoints come faster than saves, one save finds two of them for the quick analyses, and a slow one with a large state keeps only the later. A checkpoint is also passed over if a save has not come after 20 s. A new scheduler does not know which were wanted.

## Test

`test_an_analysis_that_catches_up_at_once_keeps_the_checkpoints_that_the_others_have_saved`, and the four tests of "those checkpoints", in `tests/simulated/jobs/test_recorders.py`.
The expected failure demanded six states in the room for one, with no save until the analysis had passed them all. Its successor lets the recorder save meanwhile, and also demands that the room is kept.
It passes with a step every 0.5 s. At the first test's 0.2 s the checkpoints come faster than the simulated saves, and two of six are passed over. That case is an expected failure.

## Cost

An analysis with a large state catches up by only about four checkpoints for each save. If the recorder is killed or its disk fails meanwhile, it stands still for up to 20 s, once, which can cost steps.

## What did not work

Waiting for every checkpoint that a save has found was rejected on paper. With saves that are slower than checkpoints, an analysis that is always behind would be held to the disk's pace.
Wanting only the latest of each save avoids that. In the simulator, an analysis with a large state was kept 20 steps behind for 200 steps, with a checkpoint every 0.8 s:

| Pause between saves | Whole checkpoints before | After | Share of looks at which it waited | Skipped steps |
|---|---|---|---|---|
| 0.1 s | 23 of 50 | 27 of 50 | 4 of 22 | 0 |
| 3 s | 10 of 54 | 10 of 54 | 0 | 0 |
| 8 s | 4 of 61 | 4 of 61 | 0 | 0 |
