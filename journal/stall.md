# What put costs beyond its copy

A survey inside the copy's loop, which lost here, has [since won](copy-and-survey.md).

## Problem

At the baseline the slowest rank's `put(wait=False)` took 1.6 times as long as bare copies on shape L, and 2.3 times on S.
Its own Python code takes only 0.1 ms with cold caches, so the rest had to come from elsewhere.

## Options

One run each on a quiet 32-core EPYC, medians in ms. Bare copies are in brackets, because they vary from run to run.

| Option | S | L | Alert on L |
|---|---|---|---|
| Send at once | 0.79 (0.61) | 66 (50) | 201 |
| Hold the send back for as long as the copy took | 0.76 (0.65) | 54 (50) | 258 |

And in an earlier set of runs, all sending at once:

| Option | S | L |
|---|---|---|
| `memcpy` | 0.91 (0.59) | 68 (57) |
| Our own non-temporal stores | | 84 (60) |
| Sending thread at nice 19 (on L, with those stores) | 1.96 (0.61) | 62 (47) |

The first ranks to finish began to send, and took cores and memory bandwidth from those still copying. Holding back wins
the stall and loses 57 ms of alert delay. The stall matters most, so it stays. A rank that waits for `accepted` sends at
once. The delay is a kernel timer, so `put` wakes no thread.

## Wrong guesses

- **That the copy could not be faster.** Streaming stores gained nothing in the run above, and left the tree. They
  [came back](#past-the-cache-after-all).
- **That a lower priority would keep the sender out of the way.** On S it doubled the stall, probably because a thread that
  is kept off its core may be holding the GIL.

## Why the copy is native all the same

NumPy releases the GIL while it copies, and the background thread may then keep it for 5 ms. With 32 ranks in one process a
4 KiB put stalled for 6 ms, which we put down to this. The native copy keeps the GIL. It also keeps the array's own order, so a Fortran array is never
transposed.

A solver that holds the GIL for a whole step had 21 of 40 steps skipped on an idle cluster. `put` now sees that the thread
has missed its ticks, and gives it 5 ms. All 40 were then accepted.

## When waiting is hopeless

A waiting `put` should not wait if the acknowledgement cannot come in time. At first each rank judged that by its own
recent deliveries. Once workers took pieces three at a time, the ranks at the front of the queue were on time, and went on
waiting, though the step as a whole was never accepted inside the bound. The default stall on L rose from 64 ms at the
baseline to 177 ms, and we noticed only in the comparison with the baseline, because we had been tuning `wait=False`.

A worker's heartbeat now carries its slowest recent intake, and all of its ranks stop waiting together. On a busy Xeon that
took the stall from 142 and 171 ms to 36 and 34 ms. With 4 ranks a worker, which it can take in time, every put still
returns `accepted`.

That left the first step, which waited in vain for 180 ms and was the whole of a large run's 99th percentile. Until a worker has timed a
piece, it now assumes 4 GB/s for its ranks' sizes (074a92d). Never waiting on the first step would have been simpler, but a small run's first
`put` should say `accepted`.

A waiting `put` used to give up at nine tenths of its bound. Under faults on busy machines two ended at 201 and 203 ms, after up to 29 ms
without a core. It now gives up at three quarters. No margin can cover every delay of the operating system, and a wider one only turns a few
more late `accepted`s into `pending`.

The least hold-back is 2 ms. On S, in one run each, 1 ms gave 0.76 ms (bare copies 0.65) and 2 ms gave 0.65 (0.54).

## Past the cache, after all

An ordinary store reads its line from memory before it writes it. That is a third of the copy's traffic, and a node's ranks all
copy at the same moment. We had tried streaming stores once, on contiguous pieces and while ranks still sent at once, and assumed
that glibc already did as well. A C probe with 13 threads on a Zen 5 said otherwise, in ms for 48 MB each:

| Runs of | `memcpy` | SSE2 streaming | The same, prefetching 2 KiB ahead | AVX2 streaming |
|---|---|---|---|---|
| 48 MB | 7.4 | 5.4 | 5.2 | 5.1 |
| 96 kB, as between ghost planes | 7.1 | 5.7 | 5.1 | 4.9 |
| 256 B, as between ghost cells | 7.6 | 5.6 | 5.3 | 5.4 |

With one thread the gain was only 1.05 to 1.3 times, so a probe of one rank would have hidden it. SSE2 with prefetching stays, since
it needs no choice of instruction set. In the product, in three alternating runs on a quiet machine, medians in ms:

| Stall, `wait=False` | `memcpy` (38425f6) | Streaming (19336e2) |
|---|---|---|
| L | 57, 48, 58 | **34, 32, 35** |
| L with ghost cells | 46, 59, 58 | **38, 34, 31** |
| S | 0.79, 0.95, 0.82 | 1.06, 0.97, 0.61 |
| S with ghost cells | 1.0, 1.86, 1.25 | 0.96, 0.61, 0.98 |

We never found out why the first try lost. Plain S is within its noise. Pieces under 256 KiB keep ordinary stores.

Strided reads are collected in 512 bytes of cache and streamed from there (a61b50c). For `x[..., ::2]` on 13 ranks at once that
took 8.2 and 9.2 ms to 5.0 and 3.7 ms, in two runs each on a busy machine.

## The slowest of 64 ranks

On S a typical put took 0.31 ms on a Zen 3: 0.13 for the copy, and most of the rest for Python with cold caches. But the slowest rank had
mostly lost its core inside `put`, since the 64 puts are spread over 3.5 ms and the first ranks send after 2.

| Option | Result |
|---|---|
| Leave the messages to the background thread, and check the arguments more cheaply | A cold put of 1 KiB took 105, 113 and 61 µs against 136, 132 and 86. The slowest rank gained nothing, so it left with [the resting clock](transport.md#why-neither-stayed). |
| Huge pages for buffers of 1 MiB | No gain. |
| Hold back for 3 or 5 ms | The alert came 1 to 3 ms later. Dropped. |
| Yield the core once before sending (commit c3074f6) | 1.25, 1.04 and 0.79 ms, against 0.76, 0.67 and 0.58 at cc94e76. Dropped. |

The yield had looked like a gain in a probe that changed the option from step to step. Probably its harm fell on the following step.
Without it, three alternating runs gave 0.65, 0.75 and 1.23 ms, against 0.55, 0.93 and 1.07 at cc94e76. That shows no gain, and the target is
still missed. The alert took 20.4, 19.4 and 22.2 ms against 17.6, 17.6 and 19.0. Those two commits differ in the workers too, and we have
not found the cause.

## No copy at all

`put` could write-protect the caller's array and return, and copy in the background. We did not build it. A network card's writes
pass page protection, so a halo exchange could silently change a step. And the cost would only move into the solver's page faults,
where our measure of the stall would not see it.

## Beside the release

Three runs in turn with 0.3.0 and SST on the same cores, all on default settings (`a9477c2`). Each figure is a run's median, in ms.

| | 0.3.0 | Now | SST |
|---|---|---|---|
| S, stall | 15.1, 14.8, 14.7 | 0.55, 0.60, 1.0 | 1.5, 0.8, 0.9 |
| S, last put to alert | 2.7, 3.5, 3.5 | 20.9, 19.8, 18.2 | 18.5, 16.8, 18.1 |
| L, stall | 39, 35, 32 | 33, 35, 33 | 109, 102, 110 |
| L, last put to alert | 281, 261, 287 | 214, 224, 222 | 992, 935, 937 |
| L, GB/s a core | 1.08, 1.17, 1.15 | 1.21, 1.18, 1.23 | |

On S the transfer has left the stall, and now counts towards the alert: the two together took 18 ms, and take 19 to 21.
The target of half of SST's stall on S was met in one run of the three. SST's own was within twice a bare copy in the other two.

## A tenth of a millisecond, found

After ranks began to [summarise](summaries.md), S stalled 1.1 to 1.2 times as long as in 0.4.0. We had suspected the eight more Python calls in `put`.
Timing each rank's put showed 88 µs of Python against 86, and 128 µs in the pass against 113. So it was the survey after all, though turning it off had not shown that.
The slowest rank had lost its core in half of the steps, which makes its median jump between 0.4 and 0.8 ms from run to run.

One thread copying and surveying a MiB that is in no cache, on a busy Zen 4, in µs. A plain copy into small pages takes 89 to 99.

| Option | Time |
|---|---|
| The survey prefetches each stretch in one burst, as before | 109 to 117 |
| **It leaves that to the copy, which prefetches line by line** | 99 to 112 |
| The copy's stores inside the survey's loop | 125 to 139. Dropped. |
| One more prefetch far ahead, to have the page looked up early | 102 to 115. Dropped. |
| **The piece in huge pages** | 80 to 88 |

We had expected the single loop to hide the arithmetic behind the memory. And we had [dropped huge pages](#the-slowest-of-64-ranks) once, judging by the slowest
rank, which is too noisy to show 20 µs. Four buffers now lie side by side, so that none is rounded up to 2 MiB.

With the caches swept before each put, and both versions in one run, the prefetching and less Python took a put from 315 to 262 µs. Huge pages took off another 12%.
What is left around the copy is spread thinly: 27 µs to set the timer, 21 to check the arguments, and 10 to 14 for each of five other things.

The background thread now wakes after 3 ms and not 2, when most of a node's small puts are over. That left the slowest rank's median about the same, and took its upper quartile
from 0.68 to 0.71 ms to 0.60 to 0.75. On a busy machine it went from 0.66 to 0.47. It costs the alert 1 ms.

Runs in turn cannot settle a difference of a tenth, since even the bare copies differ by half between runs. So we ran both versions at once, on the same cores,
with their steps half a period apart. These are the runs' medians on an idle Zen 3, in ms.

| | 0.4.0 | Without huge pages (5c64c54), six runs | 0.4.0 | With them (237cd60), four runs |
|---|---|---|---|---|
| Slowest rank | 0.53 (0.50-0.59) | 0.55 (0.53-0.60) | 0.51 (0.49-0.55) | 0.54 (0.50-0.57) |
| Typical rank | 0.25 (0.24-0.26) | 0.30 (0.28-0.32) | 0.25 (0.23-0.28) | 0.29 (0.26-0.34) |
| Alert | 19 | 8.9 (8.5-9.6) | 19 | 8.4 (8.3-9.1) |
| Last of the three results | 30 | 32 | 29 | 32 |

So the stall is 1.04 to 1.06 times that of 0.4.0. A typical rank still takes 1.17 times as long. On the Zen 3 one thread's survey adds 13 to 16 µs to a copy of 80, and huge pages
gain only 1 to 7 µs, so that does not explain all of the 40.

On L the alert took 25, 25, 28 and 17 ms at 237cd60, against 16, 15 and a disturbed 42 at e9c3403. The [quickest ranks' elements](summaries.md#the-quickest-ranks-elements) were in its way.

**The first step.** With `buffer` it had been reserved before the bridge knew of the loan. So it had a summary, whose pass the first `put` waited for. The first loan now cuts it anew, which took that stall on L from 15 ms to 2.1 in one run.
That `put` still gives the thread up to 5 ms. We did not have it send by itself: only the loop may write to the control link, and static arrays need the thread anyway. Not waiting
would make the first result a whole step late for a solver that holds the GIL.

## What a `put` that does not wait waits for

One run of 0.4.0, with 4,096 ranks and 256 workers on 32 cores, had 1,208 of 98,304 puts over the bound of 200 ms. With `wait=False`, `put` can wait for these, in 0.4.0 as today:

| For | When | Bounded |
|---|---|---|
| A core | Whenever the kernel takes it away. | No |
| The GIL | The background thread gets it after asking for 5 ms. It is a batch thread, and keeps the GIL while it waits for a core. | No |
| The bridge's lock | That thread holds it while it handles a message. | Only as the GIL is |
| The garbage collector | Either thread can start it. | No |
| The background thread, on purpose | If that thread was late for over half of the step, `put` takes the solver for one that holds the GIL, and lets the thread catch up. | 25 ms and then 50 ms, but waking needs the lock, the GIL and a core |

Since 0.4.0 such a starved `put` may also wait for a failover, up to 150 ms in all. Nothing else is new, and the ordinary hand-over only sets a timer.

We ran a sixteenth of that case (`benchmarks.live --ranks 256 --workers 16 --processes 4 --chunk 4 4 64 --no-wait`), and read each thread's CPU time, its
time in the kernel's run queue and the collector's time around every `put`. These are single runs of 6,144 puts on a busy machine. The times are means over the puts of over 20 ms.

| Version, cores | Slowest rank, median step | Puts over 20 ms | Of those, caught up | `put` | Its own CPU | Waiting for a core: it, and the thread | Collector |
|---|---|---|---|---|---|---|---|
| Today, all 32 | 1.1 ms | 0 | | | | | |
| 0.4.0, all 32, at a busier time | 18 ms | 10 | 0 | 46 ms | 0.2 ms | 25 and 3 ms | 0.02 ms |
| 0.4.0, two, as in that run | 65 ms | 20 | 0 | 54 ms | 0.2 ms | 32 and 13 ms | 0.03 ms |
| Today, two | 94 ms | 35 | 0 | 61 ms | 0.4 ms | 34 and 20 ms | 0 |
| 0.4.0, one | 164 ms | 179 | 148 | 87 ms | 0.3 ms | 27 and 71 ms | 0.4 ms |
| Today, one | 131 ms | 53 | 20 | 90 ms | 0.2 ms | 34 and 42 ms | 0 |

So `put` waits for a core: for its own, or for that of the background thread, which has the GIL. The lock was taken at the start of only 7 puts in a run at most. The longest collection within a put took
49 ms, on one core, and under 1 ms in the other runs. On one core the thread is late enough to look starved, and the catching up makes more puts slow.

The 1,208 are 0.8 for each process and step. That fits a machine on which the one slow put of each process took over 200 ms, where later runs had 120 to 130 ms for the slowest. We have no trace of that run, so this is an inference.
We changed nothing. Telling a thread that lacks a core from one that lacks the GIL would spare the catching up, but only ranks that have no core of their own would gain.
