# A `put` without a lock

## The problem

On a loaded machine a `put` now and then overran its bound by more than its own wait for a core. One took 0.45 s, of which it lacked a core for 0.23 s.
[An earlier look](stall.md#what-a-put-that-does-not-wait-waits-for) had blamed the GIL, and had cleared the bridge's lock because few puts found it taken.

We timed each put's wait for the lock, its deliberate waits, the garbage collector, and both threads' time in the kernel's run queue. There were three causes.

1. **The lock is unfair.** Releasing it wakes the waiter, but hands nothing over. By the time that `put` had a core, the background thread had taken the lock for its next message.
   One put went back to sleep 235 times in 1.69 s, of which it was queued for only 0.46 s. `Condition.wait` takes the lock again before it returns, so no timeout in `put` held either.
2. **A thread without a core passed for one without the GIL.** `put` then waited for it on purpose, and gave it more work, which made it later still.
   Such a wait gives the GIL away, and the GIL is as unfair as the lock: waits of 75 to 150 ms ended after up to 0.74 s.
3. **A garbage collection** could start in `put` ([1661](bugs/1661-full-collection-in-put.md)).

Our guess had been that the background thread takes the GIL in the middle of a put, and then loses its core. That explained none of the 674 puts that were over 5 ms too slow.
The test that took 0.45 s left no trace, so we cannot say which cause it met.

## What each change gained

Puts of 64 kB with `wait=False`, for 25 to 30 s, in one run each on a busy machine. A cell has the puts that took over 50 ms beyond their own wait for a core, and the longest such excess.

| | 8 bridges at nice 10, with 8 busy processes on two cores | 8 bridges, with 12 on one core | 128 bridges in a process |
|---|---|---|---|
| Before | 182 of 296, 448 ms | 130 of 1,688, 1,231 ms | 111 of 6,784, 78 ms |
| No lock, and no collector | 129 of 256, 360 ms | 112 of 2,112, 127 ms | 196 of 4,352, 65 ms |
| And no wait for a thread that only lacks a core | 7 of 3,104, 92 ms | 8 of 3,144, 137 ms | 154 of 6,656, 111 ms |
| The same, by the longest sleep and not the sum | Not run | Not run | 52 of 10,624, 55 ms |

In the first column a third of the steps are now skipped, and none was before. The waiting had slowed the simulation tenfold, to a pace that its thread could follow.

The stall on S was 0.52, 0.52 and 0.51 ms before, and 0.56, 0.54 and 0.57 after, in turn on an idle machine and with other changes between the two commits.
Bare copies took 0.50 to 0.64 ms. A put of 1 KiB with cold caches showed no difference: 233 and 228 µs of CPU before, and 219 and 223 after, on a busy machine.

## The design

`put` takes its step's buffer from a `Handoff`, and touches nothing else that the background thread iterates over. The two can only disagree about one thing:
whether a vote came before the put. So each appends what it has seen to the step's list of claims, and the first claim counts. The state machine takes note of the put before it next acts.
The tests put a step before every line that the other thread runs.

A thread that lacks the GIL sleeps, and wakes every 5 ms to ask again. One that lacks a core stays in the run queue. So `put` waits for a late thread only if that slept for 20 ms of one delay.
We had [rejected the run queue](bugs/512-put-on-a-busy-core.md) as evidence, because both kinds of thread queue on a busy core. That is true, but only one of them also sleeps.

| Other option | Why not |
|---|---|
| A fair lock | Not built. It would end the 235 rounds, but `put` would still wait once for a holder that lacks a core. |
| A longer switch interval during `put`, or all of `put` in C | Not built. Both only guard against the cause that we had guessed, and the solver would pay in its next line. |

## What is left

These puts still give the GIL away, and Python sets no bound on getting it back: a run's first, one that waits for its verdict, and those of a solver that holds the GIL.
A C or Fortran rank takes the GIL as it enters `put`. `wants`, `buffer` and `statistics` still take the lock.
