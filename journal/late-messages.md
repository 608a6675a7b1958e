# What may come late on an old link?

## The problem

A link delivers in order, and the state machines took that to mean that a peer's messages come in order. But a process that has heard nothing for a while dials again, since TCP may wait minutes before it
retries an old connection. For a time there are then two links, and the old one may wake last. That lost accepted steps ([6001](bugs/6001-stale-contract-after-a-cut.md)).
The simulator had missed it, because all of its links woke together when a cut healed.

## The options

| Option | Why, or why not |
|---|---|
| Compare the assignment's revision. | It cures the case. But an old assignment of the same revision still makes the dead link the primary one, and `Want`, `Split`, `NoRoom`, `Got` and `Beat` have no number to compare. Each new message would need its own thought. Not built. |
| Close the old link when the new one is dialled. | A holder takes a close for the rank's death. The holder may also go on using the old link until the new one's `Attach` has come. Not built. |
| Number every message between two processes. | It needs memory for every peer, beyond the life of its links. Not built. |
| **Only the newest link that has spoken counts.** | A sender uses one link at a time, and never goes back. So the first message on a newer link proves that all on the older ones is out of date. It needs no new field, and covers messages that do not exist yet. |

## Every link

| Link | What could come late | What stops it |
|---|---|---|
| A holder to a rank | Contracts, routes, answers and heartbeats | New: `Links.let_go_of_older`. The rank sends `Detach` and does not close, since the old link's `Attach` may be late too. |
| A rank to a holder, control | Votes, offers and summaries | The worker already kept only the newest. |
| A rank to its primary, bulk | An offer of tiles, which the primary would then ask for on a dead link | The worker hung up only on older links that had attached first. It now keeps the newest in either order. |
| A rank and a lobby | Directions, or a question | The rank hangs up whenever its question changes. A late question is followed by its close, and no run forms without a roll call. |
| Between workers | Anything | A link belongs to one epoch, and is never dialled twice in it. |
| A worker to the scheduler | `Register`, which displaced the living link and ended the epoch, and `Drained` behind it | New: the scheduler keeps the newer link, and the worker resets one that it gives up. `Reach` has its own link, and already carried its time. |
| The scheduler to a worker | Anything | The worker has one link, and has hung up on the old one. |
| An analyst to the scheduler or a worker | Any request | New: the link is reset when it is given up ([6280](bugs/6280-abandoned-request-comes-late.md)). |

Analysts needed another rule, since a client keeps several links at once and a newer one proves nothing. A reset empties the kernel's queue, which leaves only the packets that are on the wire.
A proxy that buffers each connection by itself could still hold a request back. An SSH tunnel cannot reorder them, since it has one stream.

## A wrong guess

The first test of a late steering value passed without the fix. The cut had stopped the question that `steer` asks first, so the request itself had never been sent.
