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
which paces a burst with timers. Every socket now asks for Reno, which any user may.

Zero-copy would save another 4 to 7 ms of a 5 s step. We left it. The kernel would read a rank's buffer after the call has
returned, so a paused worker could wake up to a piece that had been overwritten. It also needs our own socket loop.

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
