# What a recording costs in files, and how it survives its disk

## Large rows are appended to shards

Format 1 gave each large row a chunk of its own, and Zarr's default keys put a folder around each axis. A 256 x 256 picture
cost three files and folders a step: 52,000 a day at Halden's pace, for one analysis, against quotas of a few hundred thousand.

Four layouts recorded 128 such pictures of random doubles, one append for each. CPU times are from a busy machine. The two losers were
changes of a few lines to `archive.py`, measured and not committed.

| Layout | Entries for the variable | Written for each step | CPU for each step |
|---|---|---|---|
| Format 1 | 386 | 0.5 MB | 58 ms |
| Chunks of 8 MiB | 9 | 4.2 MB | 85 ms |
| Shards of 64 rows, by Zarr's writer | 3 | 16.0 MB | 87 ms |
| Shards of 1,024 rows, appended in place | 2 | 0.5 MB | 52 ms |

Zarr replaces a whole file to change part of it, so with its writer fewer files always mean more bytes. The format does not demand
that: a shard may have its index first, with no checksum, and its chunks anywhere. So `shards.py` appends the row and then fills in its entry,
and any Zarr reader opens the result. Rows up to 8 KiB stay in plain chunks, since a reader pays for each chunk of a shard.

## One variable for all definitions

A recipe that changed from `mean` to `max` went on in one variable with no sign. A new variable for each definition would make mixing
impossible. But every edit of an alert's threshold would then move its rows to `fired#2`, a script that reads `fired` would see it
fall silent, and the seventeenth edit would end the recording. So each row has its definition, the first of a new one has a reason, and
`open_results` warns.

## Not seeing is no evidence

From Python 3.14 on, `Path.exists` returns False for any error. One failing `stat` made the manifest look absent, every folder
unnamed, and the sweep removed them all. The same shape was in two more places. Zarr's consolidation commits what a listing shows, and the
recorder removed what was not committed, which is how the coordinates of `r/a` were lost. And a manifest that could not be seen made `--keep` start afresh.

Now the recorder removes nothing from a store, and writes the commit from the arrays that it knows. The manifest of states is made before
any folder, so folders without one are an error, and the sweep acts only on a manifest that it has read.

## A lease in place of `flock`

Cray DVS and some Lustre mounts refuse `flock`, and Lustre's `localflock` grants it to one process on every node. Going on without a lock
where it fails would let two savers sweep away each other's folders. `filelock.SoftFileLease` needs only an exclusive create, and breaks a dead
holder's lease at once on its own machine. The price is that a second recorder learns of the first only after 12 s, and that a paused
writer can lose its lease. The library times a lease on the contender's own monotonic clock, so the machines' clocks need not agree.

At first a writer only asked for its lease before each batch. We stopped a recorder at one file-system call after another, let a second
take over, and woke the first. It damaged the recording at 25 of 29 points, by cutting off a shard, restoring an old chunk or committing an old length. Ctrl-Z
and `fg` are enough for that. Asking more often would only narrow the gap, so the file system now does the fencing. Every change is a rename out of
or into the writer's own folder of drafts, and a successor first takes that folder away. A shard is changed through an open file, which no rename can stop. So the
writer leaves a note while one is open, and a successor that finds the note puts a copy in the shard's place.

Killing a recorder at each call found one more fault. The library never breaks an empty lease, which is what a death between making the file and
writing it leaves. We remove one ourselves after a lease's time.

A link from the directory to itself, one for each writer, would have fenced Zarr's own writes with no wrapper. We did not build it, because `scp -r` and `shutil.copytree`
follow such a link for ever.

## A full disk is a restart

The recorder could already start again from its last commit, so it does that after a disk's error too, and has no second way to recover. The
cluster's retained results are its buffer. Its messages go through `logging`, because `print` raises when the log is on the same full disk.
