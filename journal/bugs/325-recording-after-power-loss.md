# 325: A recording does not survive a loss of power

State: fixed. Harm: lost. Found by the operator tester.

## How it showed

On a copy of a mounted disk, taken as a batch job ended, the recording had truncated files. Its rows were gone, and the next recorder could not start.

## Cause

Nothing in a recording was synced. An append replaces the last chunk, so it also put committed rows at risk.

## Fix

Each file is synced before it takes its place, the changed folders before the commit, and the commit before the recorder goes on. Captures are synced too.
A store that is damaged all the same is named and left out by readers. The next recorder that needs its name renames it to `NAME.zarr.damaged-ID`, and begins another. A damaged `recording.json` is made again from the runs in `states.json`.

## Test

`test_no_file_takes_its_place_or_is_committed_before_it_is_on_disk` and `test_a_damaged_file_is_named_and_stops_no_later_recorder` in `tests/unit/campaign/test_recording.py`.

## Cost

Recording takes up to twice as long. These are milliseconds a row, from two runs each on ext4, on a machine of 32 cores with a load of about 35:

| Rows | 0.5.0 | Now |
|---|---|---|
| One number, one row an append | 75, 85 | 119, 127 |
| One number, 4,096 rows an append | 0.071, 0.065 | 0.135, 0.125 |
| 1 MB, 16 rows an append | 7.4, 5.4 | 9.3, 11.5 |

## What did not work

The first draft renamed every store that it could not open. That would move a user's own `.zarr` in the directory, so it waits until an analysis needs the name.
