# A failover while the solver holds the GIL

## Problem

A rank whose solver holds the GIL runs its background thread only inside `put`. With 25 s steps and one killed worker, results stopped for 72, 73 and 73 s
in our three runs of 0.4.0. The first guess was the 20 s limit on a handshake. A trace of one rank's events, with 4 s steps, showed that the limit is not needed:
results stopped for two steps or more there too.

| Cause | Cost | Now |
|---|---|---|
| The thread's turn ended once the links were open. The primary's `Want` for the lost piece came a moment later. | One step | The turn lasts until the offer is answered, and both lifelines are open. |
| After one late verdict, `put` waits again only once several steps in a row were prompt. This rank reads a verdict only while it waits, so none ever was. | A small run's last step was never on two workers when `put` returned. | If its steps take 4 s or more, such a rank waits until three steps in a row were late, and then in every sixteenth. |
| A turn waits only for a dial of the last two ticks, and a shell that ends its rest runs five ticks at once. The handshake is then left half done, the worker gives it up after 20 s, and the next dial waits for every fourth tick. | Up to four steps, by reading the code | The rest ends before the dial, and each turn dials what is missing. |

The simulator had missed the first because it never judged how soon results came back. A scripted test now does, and fails on 0.4.0 for three ranks of four.

## Options

| Option | Outcome |
|---|---|
| A longer limit on handshakes | It would cure only part of the third cause. |
| Send the lost pieces without offering them first | Not built at first, since every epoch would resend every pending piece. It is [now done](bugs/128-gil-failover-late.md) for a new primary alone. |
| Do the failover in the native sender | Not built. It would need the handshake and the routes in C. |
| **Prolong the one turn that finds a new route** | That `put` may take three quarters of `put_timeout`. The others are unchanged. |

## Result

The longest gap between results was 25.0 s in four runs of four, on a busy machine. That run is small, so its steps are forwarded before `put` returns. In a large run, a
piece that dies with its worker is sent again in the next `put`, so that step's result comes one step late.

## What the first cure cost

We had measured only the failover. The slowest of two ranks with 64 kB each then showed two lasting costs, in ms on a busy machine.

| Case | 0.4.0 | First cure (11f2f1b) | Now |
|---|---|---|---|
| The workers' links carry 30 Mbit/s, so every verdict is late: the median | 1.0 | 9.3, because such a rank always waited | 1.6 |
| The ranks cannot reach a standby: the worst step after the first three | 4 | 150, at each new dial | 11 |

A turn now waits for a holder only until one dial has timed out. All ranks try waiting again in the same step, since the slowest of them sets the stall.

That still left four ranks with 0.3 s steps at 4.9 and 7.3 ms, against 3.8 and 2.3 in 0.4.0, where one late step ends the waiting for good. The wait only spares
a lost piece the delay of one step, so short steps now keep the old rule. With steps of 4 s or more, a small run may still pay up to 9 ms where 0.4.0 did not.

## A window of one step

Such a rank reads an offer in one `put`, and used to read its verdict only in the next. The piece then left a step late, and with room for one step the next could not be offered.
We had listed that as a limit of the least memory. But the window is also one step for two analyses with room for two, and beside a suspended analysis, where it broke the sixth promise.

| Option | Outcome |
|---|---|
| Wait in `put` for the verdict | Not built. It takes the slowest rank's vote, so every rank would stall for the spread between them. |
| Refuse a job without room for two steps | Not built. The scheduler cannot know whether a solver will hold the GIL, and a suspension would still shrink the window. |
| Let every rank send before the verdict | Not built. Under a flood, the links would carry steps that are then skipped. |
| **Let a rank that is about to lose its thread send before the verdict** (`407c7a2`) | The offer has already reserved the room. |

| Steps analysed | Before | After |
|---|---|---|
| Real processes: 4 ranks of 16 MB each second, room for one step, one run each on a busy machine | 5 of 24 | 23 of 24 |
| Simulated, room for one step | 10 of 33 | All |

The one that is still skipped is the second, probably because a run's first `put` waits only briefly for the thread.
A piece on a worker used to prove to a new scheduler that its step was admitted. Now only a replicated one does, and nothing is replicated before its verdict.

A closing rank hands its steps over one at a time, newest first. A piece that was still without its verdict took that turn and could not use it, so with the scheduler away
the admitted steps before it were never made safe. Only admitted steps now count.

## A primary that needs no dial

On a crowded machine, results still came one step late in 2 runs of 40. A trace of one showed a rank whose two holders had changed places.
It had links to both, so it dialled nothing, and its turn ended after the route but before the new primary's assignment. A change of primary now prolongs the turn as a dial does.
With that assignment held back for 20 or 60 ms, 6 runs of 18 were a step late before, and none of 18 after.

## Why the simulator's failover is sometimes a step late

The story in which results resume with the next `put` misses that put for about one seed in eight. That comes from the simulator. Its turn lasts 20 ms where a real `put` waits up to 150 ms,
and its rank can get two ticks within a millisecond, which ends the wait for a dial. With a turn of 150 ms and ticks 0.1 s apart, all of 60 seeds resumed in time, for each of four victims.
We left the simulator as it is, since the harsher rank finds more.
