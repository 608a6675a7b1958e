# 4308: Quick checkpoints are never whole

State: fixed. Harm: lost. Found by the tester of the part `leads`, a model.

## How it showed

With a checkpoint every 0.1 s, three sums some steps apart and a slow fsync, none of 400 checkpoints was whole on disk.

## Cause

That of [3401](3401-no-checkpoint-becomes-whole.md), which had been fixed on a later commit than the tester had.

## Fix

See that entry. With its fix the case had a whole checkpoint at least every 58 steps.

## Test

`test_rare_saves_get_whole_checkpoints_though_one_analysis_is_far_behind` in `tests/simulated/jobs/test_recorders.py`.

## Cost

None.

## What did not work

Nothing else was tried.

## It came back

The lead's run of all cases found it again on `09eccf78`: "a gap of 287: only [113]". On `194d68c4` the gap had been 56.
At loads of 35 to 60 the case failed 6 of 6 times on `597f1087` (gaps of 152 to 288), and 6 of 6 times on `f548b603` (149 to 286).

**Cause.** Since the fix of [5123](5123-moved-directory-loses-a-capture.md), each save ends by asking, for each analysis, whether the directory has lost rows. Each question took the recorder's mutex, and so queued behind the other threads' appends with their slow fsyncs. A save then took 11 to 25 s in place of 3.5 s. Saves still gave whole checkpoints, but there were only two or three in the run.

**Fix.** That check only reads, and takes no turn as long as the lock, the manifest and the store's committed rows are as the recorder left them (`Recorder._is_intact`). If anything is amiss, it waits for its turn and mends as before. The case then passed 6 of 6 times, with gaps of 44 to 76.

**Test.** `test_the_check_for_lost_rows_does_not_wait_for_an_append` in `tests/unit/campaign/test_recording.py` asks during each fsync of an append. It times out without the fix.

**Cost.** None was seen.

**What did not work.** The first guess was the fix of [5695](5695-frequent-saves-fill-the-workers.md), and its lead that a slow analysis passes the recorder's goal within one report. But `f548b603` is older than that fix, and a trace in the scheduler showed no missed goal in those 12 runs.
Before the trace was in, a cure for that lead was built. The goal became the first checkpoint among the steps that no analysis had been given, each cursor named it, and the coordinator kept it in the watermark beside the last two. The case still failed 6 of 6 times (145 to 253). It also failed `test_rare_saves_get_whole_checkpoints_though_one_analysis_is_far_behind` and its own new test, for reasons that were not traced, so it was dropped.

**What is left.** That lead is real in the simulator: an analysis that hung, and then caught up at once, was first reported past the goal of 12 at step 23, and the next save had no whole checkpoint. The next goal takes its place, as 3401 says. By the code, a save that has to try again also loses the states that were kept for it.
