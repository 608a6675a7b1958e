# Moving 48 MB

## Problem

At the baseline a waiting put on shape L never got its acknowledgement inside 0.2 s, and sending took more of a rank's core
than copying did.

## Sending

One sender and one receiver over loopback, on a quiet EPYC. CPU time in ms for 48 MB, in two runs.

| Call | BBR: sender | BBR: receiver | Reno: sender | Reno: receiver |
|---|---|---|---|---|
| `send` | 17.7, 24.7 | 9.8, 11.6 | 10.0, 16.9 | 7.2, 9.2 |
| `sendfile` from a memory file | 28.1, 14.5 | 13.9, 9.7 | 6.5, 9.3 | 7.2, 8.8 |
| `vmsplice` | 18.9, 20.3 | 11.4, 13.3 | 6.0, 9.8 | 7.0, 10.1 |

We set out to test zero-copy sends, and found that the congestion control mattered as much. These machines default to BBR,
which paces a burst with timers. Every socket now asks for Reno, which any user may. It has to ask [before it connects](small-steps.md#the-links-were-still-paced).

Zero-copy seemed to save only another 4 to 7 ms of a 5 s step, and we left it. The kernel would read a rank's buffer after the call has
returned, so a paused worker could wake up to a piece that had been overwritten.

## Lending, built and set aside

A compute-bound rank lost 0.92% of its time, against a target of 0.5%, and the bridge's thread took 28 ms of each step. With pieces of
16 kB it still took 7.6 ms on a Zen 5, where 48 MB took 15. So there were two costs: the send, and [waking up](#resting).

The probe above had one sender, whose copy stays in the cache. A node's ranks all send at once. Twelve senders and two receivers in C,
on a quiet Zen 3, in ms of CPU for 48 MB, in three runs:

| Call | Sender | Receiver |
|---|---|---|
| `send` | 18.3, 21.4, 18.1 | 9.3, 8.4, 8.8 |
| With `TCP_NOTSENT_LOWAT` at 128 KiB, to keep the socket's pages in the cache | 17.0, 17.0, 16.2 | 9.4, 9.7, 9.5 |
| With `SO_RCVLOWAT` at 1 MiB, to wake the receiver less often | 19.5, 16.5, 16.1 | 9.9, 9.0, 10.2 |
| `vmsplice` | **5.4, 6.1, 6.0** | 7.4, 7.5, 8.3 |

Two thirds are the kernel's copy. The rest is mostly TCP, which on loopback includes the receiving side. So 92f7160 lends a piece of 8 MiB or more
to the kernel, under one rule: its buffer is barred from the pool first, and only the receiver's answer to that very frame lifts the bar.

- `Got` would not do as the answer. After a failover it comes from another worker, while the paused one's socket still has the pages.
- A buffer whose link closes is never written again. It is a mapping of its own, because `malloc` would hand its memory to the next caller.
  That commit's `test_lending.py` pauses a receiver. Without the bar, or without the mapping, it wakes up to the wrong bytes.
- A short-lived thread in C does the sending. From the event loop, each refill of the socket would need the solver's GIL.
- A memory file with `sendfile` would be shared with a forked child. `MSG_ZEROCOPY` copies on loopback, so we could not have measured it.

The price is one more way to write to a socket, and a round trip after each large piece. We measured it on loopback only.

## Resting

A rank woke 50 times a step for its ticks and 12 times for its primary's beats, each time with cold caches. In de5c548 it runs its
ticks four at a time, when a beat wakes it anyway. Any other event, or a beat that is one tick late, puts it back on its clock, so a dead primary
is noticed as soon as before. With pieces of 16 kB the thread went from 7.6 to 4.5 ms a step, in one run each on a busy Zen 5.

At first a put restarted the clock. With steps of 0.5 s, up to 10 of 40 ranks then ticked during the next put. In 02d0895 the clock keeps its phase.

Both changes, in three alternating runs of `benchmarks.slowdown --pin --rounds 1 --steps 3 --warm 1` on a quiet Zen 3:

| | Before (cc94e76) | After |
|---|---|---|
| Taken from the worst rank in the second and third timed steps, % | 0.80, 0.75; 0.76, 0.78; 0.71, 0.62 | 0.60, 0.45; 0.54, 0.52; 0.52, 0.44 |
| The thread's CPU time in those steps, ms | 25 to 28 | 15 to 17 |
| Taken in the first timed step, % | 0.92, 0.81, 0.89 | 0.97, 0.65, 0.81 |
| Stall without waiting on L, ms | 37, 34, 35 | 30, 34, 27 |
| Alert on L, ms | 245, 242, 293 | 286, 221, 243 |

That is at the target, and not safely under it. The first timed step also touches one more buffer's pages, once in a run. In the first run
after the change the host was busy, and took up to 0.62% from steps with no bridge.

### Why neither stayed

Both are whole and tested at 9d53b01. They buy a simulation 0.2 to 0.3% of its time, and nothing of its stall. Against that:

- The alert on S came 2 to 3 ms later in all three pairs of runs, and we did not find which change did it.
- They add over 300 lines to the rank, where a mistake costs the most: a second way to write to a socket, a thread in C, a fallback for
  containers that forbid `vmsplice`, and a second clock.
- The test of *Contracted* traces writes, and cannot see lent pages.
- Lending holds later frames back for a round trip, and was never measured on a real network.

Both [came back](rank-costs.md) in a smaller form, once the rank had a native sender.

## Receiving

Pieces go straight into shared memory that is used again. A buffer returns to its pool when its last view dies, so nothing
has to know whether a queued write still needs it. A fresh page costs 0.55 ms a MiB against 0.13 ms, so a store touches its
buffers when it learns of a job.

| Option | Result |
|---|---|
| Read all 16 ranks at once | All pieces are complete at the last moment. On L, waiting: alert after 153 ms, all results after 336. |
| Three at a time | 111 and 270 ms. No change without waiting. Chosen. |
| Huge pages for the shared memory | In a probe, reading takes 0.065 ms a MiB against 0.092, and writing 0.105 against 0.135. In the product (commit 727b2c1) the kernel granted only part of them, and a step of L took 1,224 and 1,396 ms of CPU against 1,240 and 1,262. Dropped. |
| Receive large pieces in two or three threads (commit f4ced54) | On L, waiting, 103 to 115 of 160 puts stayed `pending`, against 125 and 131. Too little for a second way of reading a socket. Dropped. |
| Hand small pieces to executors in groups of 4, 8 or 16 | 121 to 138 ms of CPU a step on S, against 129 to 134. No gain, so it was dropped. |

## The miss

Waiting puts on L are still mostly `pending`. A worker has to take 768 MB in the 130 ms that the copy leaves, and it manages
about half that. We blamed its single receiving thread, but more threads changed little: its two cores are shared with the
analyses. Holding those back until a step has arrived is what we would try next, at the price of a later alert.

## A write of 2 GiB

At a quarter of Halden, with the links overloaded, the ranks closed and the cluster went into a storm: about 30 epochs a second,
and some 690 evictions in 45 s. Two accepted steps had no result when the run was stopped.

We had just made a peer's silence outlive an epoch, and blamed that. But the simulator would not storm, and the log did not fit: the
same primary and standby fell out again within 33 ms of meeting, which is too quick for any timeout. So their link was closing. At
`close` every rank hands its steps over at once, and three steps of sixteen pieces are 2.3 GB. On loopback, 40 pieces in one write
arrived, and 48 closed the link with no message. Each new epoch then tried the same write.

A connection now gives the transport 256 MiB at a time. The flaw was there from the start. It needs a backlog of full-size pieces,
which neither the simulator nor the runs at a sixteenth of Halden had.
