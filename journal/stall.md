# What put costs beyond its copy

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

- **That the copy could be faster.** Hand-written streaming stores gained nothing over glibc's, and left the tree.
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

The least hold-back is 2 ms. On S, in one run each, 1 ms gave 0.76 ms (bare copies 0.65) and 2 ms gave 0.65 (0.54).

## Still open

In the last fault run, four puts of the rank with the largest piece took 0.23 to 0.52 s, all just after a job was submitted. A new
contract replaces the rank's buffers and cuts its static arrays under the lock, so `put` is exposed to slow first touches of
memory. We have not confirmed this. The cure would be to take a contract up only once its buffers exist.
