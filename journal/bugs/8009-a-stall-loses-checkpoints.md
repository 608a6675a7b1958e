# 8009: An analysis that stalls and catches up leaves a marked checkpoint unsaved

State: partly fixed. Harm: lost. Found by the tester of memory, a model.

## How it showed

One of two recorded sums stalled for 8 s, and then passed four checkpoints in a moment. The directory had those for the other sum alone, and a restart from the first of them lacked ten steps.

## Cause

An analysis keeps its last two checkpoints. The scheduler pinned a save's one goal only if a progress report happened to find it among those. A save that failed also let go of it.

## Fix

The scheduler now says beforehand which checkpoints are wanted (`Cursor.wanted`): those that a save has found, and that the analysis has yet to reach. The coordinator keeps these in its watermark, however fast it passes them. They are let go when a save has ended with them.

They also outlast a job that ends before that save. While saves fail, only one ended program keeps them, or each leg would add to them.

The memory plan does not have these states. So an analysis keeps up to 32 as long as they take 8 MiB together, and otherwise two. Each save makes every checkpoint that it has found wanted, whatever the room.
An analysis that has no room for another waits for the save, as it does for the recording of its results.

A new scheduler takes the wanted checkpoints from the run state that the workers give it. At first it forgot them, and all six of the test were lost.

## What is left

A checkpoint is still passed over, for a later whole one, in three cases. The recorder never calls such a checkpoint saved.

- No save has come for 20 s, and the analysis has no room for another state. With finite memory it can then only drop a state or stand still. Standing still for a recorder that is gone would leave ever more steps out of the state, for a checkpoint that nobody saves.
- The analysis is over 32 wanted checkpoints behind. The list travels in every run state, so it needs some bound. A larger one was not tried.
- The scheduler is lost between the end of a program and the next save, since only running analyses are in the run state. That is from reading, and no fix was tried.

These have no expected failure. The first has a test that demands the choice above.

## Test

`test_an_analysis_that_catches_up_at_once_keeps_the_checkpoints_that_the_others_have_saved`, and the four tests of "those checkpoints", in `tests/simulated/jobs/test_recorders.py`.
The expected failure demanded six states in the room for one, with no save until the analysis had passed them all. Its successor lets the recorder save meanwhile, and also demands that the room is kept.
It passes with a step every 0.5 s. It passes at the first test's 0.2 s too, where the checkpoints come faster than the simulated saves. `test_a_new_scheduler_still_wants_those_checkpoints` has the failover.

## Cost

An analysis with a large state catches up by only about four saved checkpoints for each save, as the last table shows. If the recorder is killed or its disk fails meanwhile, it stands still for up to 20 s, once, which can cost steps.

A tester measured that on real processes, with a state of 64 MiB, a checkpoint on every step of 0.15 s, and one stall of 3 s. Of 130 steps, 27, 20 and 30 were skipped, against 8, 0 and 0 before.

## What did not work

The first fix wanted only the latest checkpoint of each save from an analysis with a large state. Wanting them all was rejected on paper, since an analysis that is always behind would be held to the disk's pace. In the simulator, an analysis with a large state was kept 20 steps behind for 200 steps, with a checkpoint every 0.8 s:

| Pause between saves | Whole checkpoints before | After | Share of looks at which it waited | Skipped steps |
|---|---|---|---|---|
| 0.1 s | 23 of 50 | 27 of 50 | 4 of 22 | 0 |
| 3 s | 10 of 54 | 10 of 54 | 0 | 0 |
| 8 s | 4 of 61 | 4 of 61 | 0 | 0 |

That left up to half of the checkpoints saved for the quick analyses alone, so the rejected rule was built after all. The guess had been wrong: a save finds two checkpoints and writes up to four, so the analysis does catch up, though more slowly. Only in the last row had it not done so when the run ended.
In this table the analysis was kept behind until step 200, and then let go. Each cell has the first fix, and then the present rule, from one simulated run each. No step was skipped, but the ranks had room for 64. With less, the longer waits would cost steps.

| Steps behind | Pause between saves | Checkpoints that it lacks | Seconds of waiting | Caught up at step |
|---|---|---|---|---|
| 20 | 0.1 s | 11 of 43, 0 of 45 | 6, 18 | 202, 223 |
| 20 | 1 s | 10 of 32, 0 of 35 | 1, 13 | 219, 235 |
| 20 | 3 s | 9 of 18, 0 of 19 | 0, 7 | 214, 214 |
| 20 | 8 s | 5 of 10, 0 of 10 | 0, 29 | 247, 348 |
| 50 | 0.1 s | 13 of 48, 0 of 47 | 13, 32 | 247, 313 |
| 50 | 1 s | 12 of 33, 0 of 35 | 5, 15 | 225, 276 |
| 50 | 3 s | 5 of 17, 0 of 17 | 6, 11 | 214, 240 |
| 50 | 8 s | 4 of 9, 0 of 10 | 0, 53 | 244, not by 500 |
