# 5301: `states.json`, the log's folder and the placement grow with the legs

State: partly fixed. Harm: promise. Found by the fixer `legs`, a model.

## How it showed

One run on real processes had two workers, a recorded recipe with one time average, a live reader and a dashboard that no browser visited.
One rank put 2,001 steps with a redistribution between each two, in 906 s. The reader got every step as `ok`, with the right value and `since=0`. The recording has 2,001 `ok` rows.

| After so many legs | 100 | 500 | 1,000 | 1,500 | 2,000 |
|---|---|---|---|---|---|
| `states.json`, kB | 56 | 269 | 534 | 803 | 1,073 |
| Files under the contact file's folder, always 22 kB in all | 106 | 506 | 1,006 | 1,506 | 2,006 |
| The placement, kB | 73 | 116 | 118 | 176 | 382 |
| The recorder, MiB | 111 | 117 | 124 | 126 | 132 |
| The scheduler, MiB | 72 | 73 | 74 | 77 | 85 |
| The larger worker, MiB | 64 | 65 | 66 | 68 | 72 |
| The dashboard, MiB | 75 | 77 | 77 | 79 | 85 |
| The rank and the reader, MiB | 62 | 63 | 63 | 64 | 66 |

The numbers of processes, threads and open files stayed about level. The placement was level from leg 300 to leg 1,200, and then grew ever faster.
The earlier run in the simulator had ended at 1,000 legs, and had no recorder.

## Cause

The file gains 535 bytes for each leg. From reading, `lineage.merged_segments` keeps every leg in it.

Each leg is an epoch, and so an entry of the leadership log. The log empties old files but keeps their names on purpose: a scheduler that wakes from a pause could otherwise take one again.

The placement's cause is not known. It keeps each leg until that is recorded, so the recorder may have fallen behind. Its `manifest.with_segments` took 2 ms with 300 legs, and 41 ms with 2,000.

## Fix

`states.json` and the placement [drop old legs](../serving-and-proposed.md#old-legs) that have no checkpoint and no state. Over 1,000 legs they stayed at 32 and 34 kB, and the pause stayed level.

That held only until the ranks marked a checkpoint, as the tester `jobs`, a model, found: each timestamp carries their last marks, so every later leg seemed to have one.
An old leg now stays only if it is the first to have something that the clock of a run without legs would hold: one of the last two checkpoints, or one of a few times. So a run keeps about ten legs beside those in use, however many checkpoints it marks.
Dropping legs once caused [6740](6740-dropped-legs-make-a-second-candidate.md), so a unit test compares each restart's parent with and without them, over random runs.

**Still open:** the log's folder gains an empty file for each leg, and a recording's manifest an entry, since its rows name their legs.

We weighed keeping the log's files in subfolders, and removing the old ones whole. A scheduler that wakes from a pause could make such a folder again, just as it could a file. Ruling that out takes a new format of the log, so it was not built.

## Test

`test_the_logs_folder_does_not_gain_a_file_for_each_leg` in `tests/cluster/client/test_legs.py`, as an expected failure. `test_neither_the_placement_nor_the_saved_history_grows_with_the_legs` in `tests/simulated/jobs/test_records.py` passes with and without a checkpoint.
