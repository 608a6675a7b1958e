# 5065: Steps vanish if a kept directory is moved by a copy while its recorder runs

State: fixed. Harm: lost. Found by the tester `operator`, a model.

## How it showed

During a run: `cp -a kept large`, and ten steps later `mv kept old; ln -s large kept`. The recorder went on in the copy, said nothing, called later checkpoints saved and exited 0. Steps 10 to 19 have no row, not even `missed` (K1, K3). Readers only warn that `step/c.0` is damaged. Putting a backup back over the directory, or over one store, does the same. It repeated in 4 of 4 variants. The control runs the recorder again after the move, and gets all 30 rows from the cluster.

## Cause

The copy has the recorder's lease and its folder of drafts, so `WriterLock.is_held` stays true (storage.py). The `Archive` appends after the count of rows that it has in memory, and never compares that with the store's commit (recording/store/archive.py, `append`).

## Fix

Before each append the recorder compares the store's commit with the one that it made. If they differ it opens the stores again, and each reader whose last row has gone starts over at the first step that the disk lacks.

## Test

`test_a_recorder_fetches_the_rows_that_an_older_copy_of_its_directory_lacks` in `tests/unit/campaign/test_damaged_recordings.py`.

## Cost

Three more small reads for each append. Rows that the cluster no longer retains, or whose job has already been recorded to its end, become `missed`.

## What else was tried or weighed

Comparing the directory's inode would have missed a backup that is unpacked over it.
