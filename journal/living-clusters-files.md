# A living cluster and its files

## Problem

The contact file and the log were believed over the cluster itself. A cleaner, a restored backup or a copy of the folder could therefore end or take a healthy cluster (4501, 4502, 4506, 4512).
And nobody knew that the log could not be written until an epoch had been sealed for an append (4505, 4520, 4525).

## Rules

- **Epochs alone order entries, across clusters too.** A new cluster's first epoch is the time in microseconds. It used to be random, so any other cluster's entry had to count as later.
- **The leader puts its files back,** every 2 s: the contact file, and the log's latest entry. If older entries lie at the end of the log, appends go behind them, still by `link()`.
- **A new scheduler that finds no contact file waits up to 6 s for it,** if the log's leader still listens. It has no token with which to ask that leader.
- **A claim in a copy of the log begins another cluster.** The contact file names the place where it was written.
- **Each read of the log also asks whether its folder is writable and has room.** If not, a stand-in stops saying that it could lead.
- **A planned change first tries a write of one byte,** since only that shows a quota, and waits while it fails. A cluster in which nothing changes writes nothing.

## Limits

Clocks now matter in one case: the whole folder is removed while its leader is paused, and the new scheduler's clock is behind by more than the old cluster's age. The old cluster then wins.
A copy cannot be recognised on a machine that does not see the original, if the scheduler that it names no longer answers.
If the disk fills between the trial write and the append, the sealed epoch waits for room.

## The model

`tests/model/failing_log.py` has one cluster, whose log may fill up or be cut back to any earlier length. With two machines, two schedulers and up to three new epochs, it shows:

- A restored backup changes no published result if the leader mends the log before a scheduler that lacks its entry appends. Nor does it if every worker answers each seal.
- **With neither, both sides of a cut can publish.** The log is then just as if the other side had never appended, so no rule for reading it helps. The window is the 2 s until the leader mends it, or for as long as the leader cannot reach the folder.
- On a log that is already full, no planned change stops results. Without the trial write one does.

It has no copied folders, and no second cluster.
