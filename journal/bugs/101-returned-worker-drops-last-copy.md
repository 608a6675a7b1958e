# 101: A returned worker drops the last copy

State: fixed. Harm: lost. Found by the record tester.

## How it showed

An analysis was six steps behind. One of two workers was paused for 8 s and came back, and every step was `accepted`. When the other worker
was then replaced by SIGTERM, all six steps were `lost`, although no process had crashed.

## Cause

Each item has a flag, `shared`, which is false while its second copy is still in the rank's buffer. A worker that stopped being a rank's primary
simply dropped such pieces, since the rank would send them again. But the flag recorded only what had happened on this worker.
While it was paused, its peer had got the same pieces from the rank and told the rank that it could let them go. When the peer later offered
them, the returned worker answered `Got`, so the peer dropped its copies. The returned worker's flags stayed false, so it gave no
standby a copy, and dropped its own at the next move.

There was a second way to the same state. If a rank and a peer both offered a piece, and the rank's copy was the one that came, the peer
was told `Got` and the piece was stored as unshared.

## Fix

Two rules in `worker/storage/replicas.py`, either of which would have saved these steps:

- **To answer `Got` is to take on the duty.** A piece that a peer offers as shared becomes shared here, whether it was here already or came from the rank.
- **No flag lets a copy go.** A former primary keeps an unshared piece, and offers it to the new primary as a *spare*. It drops it once that
  worker has it, or the lease has ended. A spare stays unshared, so it takes no room on the standby and does not count as evidence of a verdict.

The new primary asks for a spare only if the rank has not offered the piece within a second. Ranks are often moved because their primary's link
is slow, and fetching from there would undo the gain. The timer chooses a source, and never drops anything.

## Test

`tests/unit/worker/test_replicas.py`. The simulator now checks after every event that no last copy goes (see [704](704-simulator-excuses.md)).

## Cost

After a move, the old primary holds its pieces until the rank has sent them again, and the epoch is `complete` only then.

## What did not work

Two designs were rejected before they were written. Marking every piece shared at a move doubles the memory of a lean budget, and makes a piece
that came before its verdict look like proof of admission. Delaying the old primary's offer, instead of the new one's request, lets the new
primary report a piece as lost while a benched worker is about to offer it.
