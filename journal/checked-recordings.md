# Checked recordings

States and captures had checksums, and recordings had none. Zarr reads a missing chunk as its fill value, so a purge, a truncated file and a copy that was taken during a run all gave rows that were `ok` and NaN. Recordings now have format 4.

## The rule

Every cell, which is what one variable has in one row, has a checksum that is on disk before the row is committed. No cell is read without it. One class does that for readers, the dashboard and the recorder (`recording/store/checked.py`).

- A `missed` row is filled in with its status last. So only its step and run are checked, and a reader or a kill between two writes finds no damage.
- Damage that is found as a store is opened makes its rows `missed`. Opening checks the labels, small variables and every variable's last rows. Large variables stay lazy, so damage amid one raises when it is read.
- A recorder leaves a damaged row as it is, and takes its step for unrecorded. The cluster may still have the result.
- Rows may lie out of order, and readers sort them. That gave late results a place too.
- `recording.json` decides which rows are superseded. The stored flags are for plain Zarr.

## What was considered

| Idea | Why not |
|---|---|
| Only a checksum in each chunk | It misses a chunk that is gone or stale. Zstd's is switched on as well, for plain Zarr. |
| A list of files with checksums, as in a capture | The last chunk changes with each append, so a live copy would lose up to 1,024 whole rows. |
| An array of checksums for each variable | It would show in plain xarray, and double an append's files. |
| Setting a damaged store aside whole | It hides the whole rows too. That is now done only for a damaged `zarr.json`. |

## Cost

An append syncs one more file. Opening a store reads its labels and small variables. Reading a part of a row hashes all of it. None of this was timed. Rows of earlier formats get no checksums, since that would mean reading them all.
