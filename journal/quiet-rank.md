# A quiet rank

[Standing votes](standing-votes.md) and [a put in C](put-in-c.md) have since been built on this.

## The problem

A rank's background threads took 2.3 ms for a small step, and [a solver with an allreduce](allreduce.md) lost 1.1%. The goals were 0.5 ms on S, 10 ms on L, and 0.5%.
Python woke about four times in a step of 0.5 s: to send the piece, for the segment's confirmation, for the schedule, and for heartbeats. Each waking finds the caches cold.

## The design

**The native thread runs both directions of a rank's links** (`net/channel.h`). It numbers the segments, keeps them until they are confirmed, sends them again after damage, and obeys grants.
So a confirmation wakes no Python, and all of this goes on while the solver holds the GIL.

**Python rests between wakings** (`bridge/rest.py`). Before it does, it gives the thread the bytes of the last heartbeat and of its answer, and the frames of the next admitted steps.
`put` hands those frames over without a lock, and sets a timer, as it did before. The first rank writes the step's time into its frame.

One rule keeps the protocol as it was: *a rest ends before the state machine takes any event*. So a launched step is exactly one that `send_ahead` would have sent at the moment of the put,
and no message, vote or timeout has changed. Any doubt takes the old way through Python: another order in memory, a checkpoint, a shift, lent arrays, particles, or a waiting `put`.

The thread answers no heartbeat while a message waits for Python, and none for a solver that has been seen to hold the GIL. So a rank that is behind still falls silent, and does not hold a new job up.
It answers at most 15 in one rest, so that a rank that hangs with the GIL [still falls silent](bugs/6700-a-rank-that-hangs-with-the-gil-is-never-silent.md).

A `Got` used to go with the next heartbeat, which then woke Python just before the schedule did. One heartbeat now goes without it, unless a vote, a close, static arrays or particles wait.

## What it gained

One rank had a core to itself, and swept 48 MB between puts. It had one worker, and four other ranks on S or one on L. The job was the main one without its PCA, and its answers were not checked in these runs.
0.7.0 and the new code, with [cheap tags](cheap-tags.md), ran in turn on a Zen 5 whose 32 cores had a load of 45 to 50. Times are ms for a step, by the kernel's count for each thread.

| | 0.7.0 | Now |
|---|---|---|
| S, every 0.5 s: Python | 2.35, 2.41, 2.22 | 1.01, 1.05, 0.84 |
| Its wakings | 4.3, 4.3, 4.3 | 1.1, 1.1, 1.0 |
| The native thread | 0.60, 0.58, 0.47 | 0.81, 0.76, 0.64 |
| The median `put` | 0.234, 0.293, 0.245 | 0.230, 0.235, 0.228 |
| L, every 1.2 s: Python | 3.7, 3.6, 4.2 | 2.5, 2.0, 2.6 |
| The native thread | 18.0, 19.3, 20.0 | 16.1, 8.7, 15.9 |
| The median `put`, which another change has also touched | 3.3, 3.3, 3.8 | 3.6, 2.5, 2.6 |

`benchmarks.live --shape S --ranks 8 --workers 1`, which checks every answer, gave 2.78 and 1.63 in one pair of runs before the change to `Got`.
**S falls by about two fifths, and misses its goal.** The parts were not timed one by one. The allreduce needs more cores than these runs had, and C and Fortran ranks were tested but not timed.

## What stops it, and what was not built

One waking is left, for the schedule that commits a step and offers another. The native thread now wakes five times: for the summary, the elements, their confirmation, a heartbeat and the schedule.

| Idea | Why it was not built |
|---|---|
| The worker holds routine schedules back for some steps | It is safe, and would divide Python's share by the run's length. But votes would come that much later. Either the steps that outlast a scheduler's replacement get fewer, or offers reach further and a job's replacement waits longer. |
| A standing vote: "yes to any offer for these readers up to step N" | This has no such cost, and is the way on. But a rank must take it back when no offer comes, or it copies steps that are skipped. That races with a worker that is counting it, and so needs two phases and a model. It also needs spare buffers, which only small pieces have. |
| A watermark in place of `Got` | A `Got` now nearly always shares the schedule's waking, so it would save only its decoding. |
| Empty segments as heartbeats | They would spare the worker's Python. But the worker finds a dead bulk link by counting a rank's own heartbeats. |
| Dialling, the handshake and routes in C, for bugs 127, 128 and 2964 | Those are decisions of the protocol. The three bugs are as they were. |

## What went wrong

At first a caller with the GIL simply waited for the thread's mutex, which the thread now holds while it reads. On four cores with four clusters, a `put` then took 0.29 s once.
Our explanation, which we did not prove, is that the thread had lost its core with the mutex, and `put` waited for the GIL behind it. A caller now gives the GIL up while it waits.
