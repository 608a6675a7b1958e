# What a rank pays, once `put` no longer waits

## Problem

The default `put` was 98% waiting: 14 ms on S, where SST takes 1 to 4. With the waiting gone, three costs are left: the copy, the
Python around it, and the background threads. Together they took 1.0% of a compute-bound rank. [stall.md](stall.md) and
[transport.md](transport.md) have the earlier attempts.

## A lent block that is cut into tiles

`buffer` is a view into the step's piece, which works only while the block lies there as one part. A job of higher priority that
reads a part splits it, and `put` then copied all of it.

| Option | Outcome |
|---|---|
| Keep the block whole, and send the urgent part as a second copy | Not built. It can double the traffic, and the workers' budgets would have to know who uses `buffer`. |
| Send a tile as a list of runs from the block | Not built. A strided part has millions of runs. |
| **Lend scratch memory, and cut it in the background** | Chosen. The array is the bridge's after `put`, so nothing has to be waited for. It moves the copy and does not remove it, which the manual says. |

The first version lent one scratch array again and again, and made its views with `np.ndarray(buffer=...)`, which does not keep the
pool's lease alive. So in `new = buffer(); new[:] = f(old)` the two could be the same memory. Scratch arrays now come from a pool too.

## Python in `put`

With cold caches, on a busy machine, a put of 1 MiB took 260 µs, of which the copy was about 90. Checking the arguments took 35,
making the receipt 28, and describing the tiles and filling the outbox about 35. The receipt is now made with the vote, and the tiles in the
background. That also left one path for lent and copied arrays. The stall on S in ms, in three alternating runs on a quiet machine:

| Option | Stall | Alert |
|---|---|---|
| Before (305bf45) | 0.65, 0.71, 1.37 | 21, 18, 20 |
| **After** (6489a5f) | 0.59, 0.55, 0.94 | 20, 20, 19 |
| After, holding the send back for 5 ms and not 2 | 0.73, 0.43, 0.68 | 23, 25, 24 |
| After, with `buffer` | 0.40, 0.24, 0.24 | 21, 23, 21 |
| SST | 1.3, 2.4, 1.3 | 18, 18, 18 |

The gain is within the noise, and the longer hold-back costs the alert 4 ms for no clear gain. The slowest bare copy takes 0.5 to 0.8 ms,
and SST's stall was 0.8 and 1.0 in two other runs. So half of SST's, in every run, needs `buffer`. We did not build a `put` in C:
it could save about 0.1 ms, and would be a second way into the rank's state machine.

## Sending

We took up `vmsplice` again (444f055), which had been set aside for needing a thread and a second way to write. The native sender is
that thread now, so it adds one function there and the rule in `net/pages.py`. Sending 48 MB takes 5 to 10 ms of CPU on a busy machine,
against 18 ms measured earlier with the kernel's copy. A fifth of that is waking the receiver, and most of the rest is TCP.

The receiver answers each borrowed frame on the same link. `Got` cannot serve, since after a failover it comes from another worker.
Later frames no longer wait for the answer. Pieces under 4 MiB are copied as before, so the test of *Contracted* still sees their writes.
It cannot see borrowed pages, for which a test of the link compares every byte. All of this is measured on loopback only.

## Waking up

The loop thread's CPU time in a 5 s step of one rank, on a busy machine:

| Option | Wakings | ms |
|---|---|---|
| Ticks run four at a time when the primary's heartbeat comes (8f73e28) | 23 | 8.3 to 9.5 |
| **The same, without advancing the rank, and with a timerfd** (305bf45) | 22 | 7.2 to 7.6 |

A rank used to wake 50 times more, for its ticks. We expected the second step to halve the time, but a waking costs 0.3 ms almost whatever
it does, since the solver has emptied the caches. Fewer heartbeats would save up to 4 ms more, and would delay a failover.

Missed ticks used to show that the solver holds the GIL. With ticks in batches they no longer do, so `Punctuality` adds up how late the
thread's timers ring.

## Result

A step costs a compute-bound rank 26 to 32 ms, or 12 to 15 with `buffer`. Of 5 s that is just over the target of 0.5%, and just within that of 0.3%.
